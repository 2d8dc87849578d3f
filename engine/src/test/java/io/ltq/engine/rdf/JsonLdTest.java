package io.ltq.engine.rdf;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.apicatalog.jsonld.JsonLdOptions;
import com.apicatalog.jsonld.document.JsonDocument;
import io.ltq.engine.rdf.jsonld.JsonLdContexts;
import java.io.ByteArrayOutputStream;
import java.io.StringReader;
import java.util.ArrayList;
import java.util.List;
import java.util.logging.Logger;
import java.util.logging.SimpleFormatter;
import java.util.logging.StreamHandler;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.jena.graph.Graph;
import org.apache.jena.riot.Lang;
import org.apache.jena.riot.RDFParser;
import org.apache.jena.riot.lang.LangJSONLD11;
import org.apache.jena.sparql.graph.GraphFactory;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares the JSON-LD reader with Jena's, which uses Titanium's own node map and no context cache. */
class JsonLdTest {
    private static final String MEDIA_TYPE = "application/ld+json";
    private static final List<String> DOCUMENTS = List.of(
            "{'@context': '/context', '@id': '#it', '@type': ['T', '_:t'], 'p': ['a', 'a', 1, 2.5, true, null], 'q': {'p': 'b'}}",
            "{'@context': ['/context', {'r': {'@reverse': 'urn:r'}}], '@id': '_:b0', 'r': [{'@id': 'x'}, {'p': {'@id': '_:b0'}}]}",
            "{'@context': ['/context', null], 'p': 1, 'urn:p': [{'@list': []}, {'@list': [1, {'urn:q': 2}, {'@list': [3]}]}]}",
            "{'@context': '/context', '@graph': [{'@id': 'g', '@graph': {'urn:p': 'a'}}, {'q': 1, '@included': {'urn:p': 'b'}}]}",
            "{'@context': '/context', '_:p': 1, 'urn:p': [{'@id': 'a b'}, {'@id': '@x'}, {'@id': 'http://h.example/a/../.b#c'}]}",
            "[{'@context': '/context', '@index': 'i', 'urn:p': [{'@value': {'a': [1]}, '@type': '@json'}, {'@value': 'a', '@type': 'urn:t'}]}]");

    @ParameterizedTest
    @ValueSource(
            strings = {
                "{'@vocab': 'urn:v:', '@language': 'en-gb', '@direction': 'rtl'}",
                "{'@vocab': '#'}",
                "[{'@vocab': '#', 'p': {'@type': '@id'}}, {'@vocab': 'urn:v:'}]",
                "[{'@vocab': '#', 'p': {'@id': 'urn:p', '@type': 'local'}}, {'@vocab': null}]",
                "[{'@base': 'https://other.example/', '@vocab': 'urn:v:'}]",
                "{'@propagate': false, '@vocab': 'urn:v:'}",
                "{'v': 'urn:v:', 'p': {'@id': 'v:p', '@type': '@id'}, 'q': {'@id': 'v:q', '@container': '@graph'}}",
                "{'T': {'@id': 'urn:T', '@context': {'p': 'urn:p'}}, 'q': {'@id': 'urn:q', '@context': {'@vocab': '#'}}}"
            })
    void agreesWithJena(String context) {
        String contextBody = toJson("{'@context': " + context + "}");
        JsonLdContexts contexts = new JsonLdContexts(url -> contextBody.getBytes(UTF_8));
        for (int index = 0; index < DOCUMENTS.size(); index++) {
            String url = "https://pod.example/" + index + "/document";
            String json = toJson(DOCUMENTS.get(index));
            Graph expected = GraphFactory.createDefaultGraph();
            RDFParser.fromString(json, Lang.JSONLD)
                    .base(url)
                    .checking(false)
                    .set(
                            LangJSONLD11.JSONLD_OPTIONS,
                            new JsonLdOptions((contextUrl, options) -> JsonDocument.of(new StringReader(contextBody))))
                    .toDatasetGraph()
                    .stream()
                    .forEach(quad -> expected.add(quad.asTriple()));

            ParsedGraph.parseSource(new SourceDocument(url, MEDIA_TYPE, json.getBytes(UTF_8)), contexts)
                    .assertIsomorphicTo(expected, json);
        }
    }

    @Test
    void processesSharedContextOnce() {
        List<String> loadedUrls = new ArrayList<>();
        JsonLdContexts contexts = new JsonLdContexts(url -> {
            loadedUrls.add(url);
            return toJson("{'@context': {'p': 'urn:p'}}").getBytes(UTF_8);
        });
        byte[] body = toJson("{'@context': '/context', 'p': 1}").getBytes(UTF_8);
        for (String url : List.of("https://pod.example/1", "https://pod.example/2")) {
            assertThat(ParsedGraph.parseSource(new SourceDocument(url, MEDIA_TYPE, body), contexts)
                            .graph()
                            .size())
                    .isOne();
        }
        assertThat(loadedUrls).containsExactly("https://pod.example/context");
        assertThat(contexts.getRetainedBytes()).isPositive();
    }

    @Test
    void readsPropertyWithManyValues() {
        int valueCount = 100_000;
        String json = IntStream.range(0, valueCount)
                .mapToObj(index -> "{'@id': 'urn:n:" + index + "'}")
                .collect(Collectors.joining(",", "{'urn:p': [", "]}"));
        assertThat(ParsedGraph.parseText(MEDIA_TYPE, toJson(json)).graph().size())
                .isEqualTo(valueCount);
    }

    @Test
    void refusesHugeExponent() {
        assertThat(ParsedGraph.parseText(MEDIA_TYPE, toJson("{'urn:p': 1e-99999999}"))
                        .result())
                .isInstanceOf(ParseResult.Malformed.class);
    }

    @Test
    void logsNothingFromDocuments() {
        ByteArrayOutputStream log = new ByteArrayOutputStream();
        StreamHandler handler = new StreamHandler(log, new SimpleFormatter());
        Logger.getLogger("").addHandler(handler);
        try {
            String json = toJson("{'urn:p': {'@value': 'a', '@language': 'private text'}}");
            assertThat(ParsedGraph.parseText(MEDIA_TYPE, json).result()).isEqualTo(ParseResult.PARSED);
        } finally {
            Logger.getLogger("").removeHandler(handler);
            handler.close();
        }
        assertThat(log.toString(UTF_8)).doesNotContain("private text");
    }

    private static String toJson(String singleQuoted) {
        return singleQuoted.replace('\'', '"');
    }
}
