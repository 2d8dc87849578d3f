package io.ltq.engine.rdf;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.apicatalog.jsonld.JsonLdOptions;
import com.apicatalog.jsonld.document.JsonDocument;
import com.apicatalog.jsonld.loader.DocumentLoader;
import io.ltq.engine.rdf.jsonld.JsonLdContexts;
import io.ltq.engine.rdf.jsonld.JsonLdContexts.RemoteContext;
import java.io.StringReader;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.logging.Level;
import java.util.logging.Logger;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.jena.graph.Graph;
import org.apache.jena.riot.Lang;
import org.apache.jena.riot.RDFParser;
import org.apache.jena.riot.lang.LangJSONLD11;
import org.apache.jena.riot.system.ErrorHandlerFactory;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Covers the features and limits of JSON-LD that {@link JsonLdFuzzTest} does not generate. */
class JsonLdTest {
    private static final String MEDIA_TYPE = "application/ld+json";
    private static final List<String> DOCUMENTS = List.of(
            "{'@context': '/context', '@id': '#it', '@type': ['T', '_:t'], 'p': ['a', 'a', 1, 2.5, true, null], 'q': {'p': 'b'}}",
            "{'@context': ['/context', {'r': {'@reverse': 'urn:r'}}], '@id': '_:b0', 'r': [{'@id': 'x'}, {'p': {'@id': '_:b0'}}]}",
            "{'@context': ['/context', null], 'p': 1, 'urn:p': [{'@list': []}, {'@list': [1, {'urn:q': 2}, {'@list': [3]}]}]}",
            "{'@context': '/context', '@graph': [{'@id': 'g', '@graph': {'urn:p': 'a'}}, {'q': 1, '@included': {'urn:p': 'b'}}]}",
            "{'@context': '/context', '_:p': 1, 'urn:p': [{'@id': 'http://h.example/a/../.b#c'}]}",
            "[{'@context': '/context', '@index': 'i', 'urn:p': [{'@value': {'a': [1]}, '@type': '@json'}, {'@value': 'a', '@type': 'urn:t'}]}]");

    /** The field keeps the logger and its level alive. */
    private static final Logger TITANIUM_LOGGER = Logger.getLogger("com.apicatalog.jsonld");

    static {
        TITANIUM_LOGGER.setLevel(Level.OFF);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "{'@vocab': 'urn:v:', '@language': 'en-gb', '@direction': 'rtl'}",
                "{'@vocab': '#'}",
                "[{'@vocab': '#', 'p': {'@type': '@id'}}, {'@vocab': 'urn:v:'}]",
                "[{'@vocab': '#', 'p': {'@id': 'urn:p', '@type': 'local'}}, {'@vocab': null}]",
                "{'@propagate': false, '@vocab': 'urn:v:'}",
                "{'v': 'urn:v:', 'p': {'@id': 'v:p', '@type': '@id'}, 'q': {'@id': 'v:q', '@container': '@graph'}}",
                "{'T': {'@id': 'urn:T', '@context': {'p': 'urn:p'}}, 'q': {'@id': 'urn:q', '@context': {'@vocab': '#'}}}"
            })
    void agreesWithTitanium(String context) {
        String contextBody = toJson("{'@context': " + context + "}");
        JsonLdContexts contexts = ParsedGraph.createContexts(url -> contextBody);
        for (int index = 0; index < DOCUMENTS.size(); index++) {
            String url = "https://pod.example/" + index + "/document";
            String json = toJson(DOCUMENTS.get(index));
            Graph expected = parseWithTitanium(url, json, contextUrl -> contextBody);
            ParsedGraph.parseSource(new SourceDocument(url, MEDIA_TYPE, json.getBytes(UTF_8)), contexts)
                    .assertIsomorphicTo(expected, json);
        }
    }

    @Test
    void processesSharedContextOnce() {
        List<String> loadedUrls = new ArrayList<>();
        JsonLdContexts contexts = ParsedGraph.createContexts(url -> {
            loadedUrls.add(url);
            return toJson("{'@context': {'p': 'urn:p'}}");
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

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
                    {'@context': {'@import': '/c', '@base': null, 'q': 'urn:q2'}, 'p': 1, 'q': 2}|[] <urn:p> 1; <urn:q2> 2 .
                    {'@context': ['/c', {'p': {'@id': 'urn:p'}}], 'p': 1}|[] <urn:p> 1 .
                    {'@context': ['/c', {'s': {'@id': 'urn:s', '@context': {'p': 'urn:p2'}}}], 's': {'p': 1}}|[] <urn:s> [<urn:p2> 1] .
                    {'@context': {'@base': null}, '@id': 'a', 'urn:p': {'@id': 'urn:b', 'urn:q': 1}}|<urn:b> <urn:q> 1 .
                    {'@context': {'a': {'@id': 'urn:a', '@prefix': true}, 'b': {'@id': 'urn:b:'}}, 'a:c': 1, 'b:c': 2}|[] <urn:ac> 1; <b:c> 2 .
                    {'@context': {'l': {'@id': 'urn:l', '@container': '@list'}}, 'l': [[1], []]}|[] <urn:l> ((1) ()) .
                    {'@context': {'@type': {'@container': '@set'}, '@reserved': 'urn:r'}, '@type': 'urn:T'}|[] a <urn:T> .
                    {'@context': '/c', '@id': 'a', 'p': [{'@id': '@reserved'}, {'@id': 'a b'}], 'q': 1}|<a> <urn:q> 1 .
                    {'@context': {'T': {'@id': 'urn:T', '@context': {'@base': 's/'}}}, '@id': 'a', '@type': ['T', 'T']}|<s/s/a> a <urn:T> .
                    {'@id': '_:a b', 'urn:p': [{'@id': '_:a_20b'}, {'@id': '_:a b'}]}|_:a <urn:p> _:b, _:a .
                    {'urn:p': [{'@value': 'a', '@language': 'a b'}, {'@value': 'b', '@language': 'EN-us'}]}|[] <urn:p> 'b'@en-US .
                    {'urn:p': [-0, -1e21, 12345678901234567890]}|[] <urn:p> 0, -1.0E21, 12345678901234567890 .
                    {'@id': 'urn:a b', '@graph': {'urn:p': 1}, '@included': {'urn:q': 2}}|[] <urn:q> 2 .
                    """)
    void readsAsTheSpecificationSays(String json, String turtle) {
        parseWithContext(
                        json,
                        "{'@context': {'p': {'@id': 'urn:p', '@protected': true}, 'q': 'urn:q', '@base': 'urn:ignored'}}")
                .assertIsomorphicTo(ParsedGraph.parseWithJena(turtle, Lang.TURTLE), json);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
                    {'@context': '/c'}|<html>|in the JSON-LD context https://pod.example/c: line 1, column 1: expected a JSON value
                    {'@context': '/c'}|{}|in the JSON-LD context https://pod.example/c: expected an object with @context
                    {'@context': '/c'}|{'@context': '/c'}|remote contexts form a cycle
                    {'@context': ['/c', {'p': 'urn:q'}]}|{'@context': {'@protected': true, 'p': 'urn:p'}}|a protected term cannot be redefined
                    {'@context': ['/c', null]}|{'@context': {'@protected': true, 'p': 'urn:p'}}|would remove protected terms
                    {'@context': {'a': 'b:x', 'b': 'a:x'}}||its definition depends on itself
                    {'@context': {'a': {'@type': '@id'}}}||not mapped to an absolute IRI
                    {'@context': {'a': {'@id': 'urn:a', '@container': ['@list', '@set']}}}||invalid @container
                    {'@context': {'@id': 'urn:a'}}||a keyword cannot be redefined
                    {'@context': {'urn:a': 'urn:b'}}||must be mapped to that IRI
                    {'@context': {'@version': 1.0}}||@version must be
                    {'@context': {'id': '@id'}, 'id': 'a', '@id': 'b'}||two keys for @id
                    {'@id': 1}||@id must be a string
                    {'urn:p': {'@value': 1, 'urn:q': 2}}||@value allows only
                    {'urn:p': {'@value': [1]}}||@value must be a scalar
                    {'@reverse': {'urn:p': 1}}||must be a node
                    {'urn:p': {'@value': 'a', '@type': 'urn:my type'}}||must be an IRI
                    {'@context': {'p': {'@id': 'urn:p', '@type': 'urn:my type'}}, 'p': 1}||must be an IRI
                    {'urn:p': {'@value': 'a', '@direction': 'up'}}||@direction must be
                    {'@context': {'@direction': 'up'}}||@direction must be
                    {'@context': {'p': {'@id': 'urn:p', '@direction': 1}}}||@direction must be
                    {'urn:p': {'@value': 'a', '@index': 1}}||@index must be a string
                    {'@nest': {'@value': 'a'}}||@nest must contain
                    {'@context': {'p': {'@id': 'urn:p', '@nest': '@id'}}}||@nest must be
                    {'@context': {'p': {'@id': 'urn:p', '@context': {'@vocab': 1}}}}||@vocab must be
                    {'@context': {'p': {'@id': 'urn:p', '@context': [null, {'q': {'@type': '@id'}}]}}}||not mapped to an absolute IRI
                    'text'||expected an object or an array
                    """)
    void namesTheCauseOfAnError(String json, String context, String cause) {
        assertThat(parseWithContext(json, String.valueOf(context)).result())
                .isInstanceOfSatisfying(
                        ParseResult.Malformed.class,
                        error -> assertThat(error.detail())
                                .startsWith("line 1, column ")
                                .contains(cause));
    }

    @Test
    void resolvesReferencesOfRedirectedContextAgainstItsFinalUrl() {
        Map<String, RemoteContext> contexts = Map.of(
                "https://pod.example/old",
                new RemoteContext(
                        "https://pod.example/v2/new",
                        toJson("{'@context': 'terms'}").getBytes(UTF_8)));
        SourceDocument source = new SourceDocument(
                ParsedGraph.BASE, MEDIA_TYPE, toJson("{'@context': '/old'}").getBytes(UTF_8));
        assertThat(ParsedGraph.parseSource(source, new JsonLdContexts(contexts::get, null))
                        .result())
                .isEqualTo(new ParseResult.NeedsContext("https://pod.example/v2/terms", "line 1, column 14"));
    }

    @Test
    void findsTermsThroughManyContexts() {
        String contexts = IntStream.range(0, 30)
                .mapToObj(index -> "{'p%d': 'urn:p%d', 'last': 'urn:last%d'}".formatted(index, index, index))
                .collect(Collectors.joining(","));
        parseWithContext("{'@context': [" + contexts + "], 'p0': 1, 'p15': 2, 'last': 3}", "")
                .assertIsomorphicTo(
                        ParsedGraph.parseWithJena("[] <urn:p0> 1; <urn:p15> 2; <urn:last29> 3 .", Lang.TURTLE),
                        contexts);
    }

    @Test
    void refusesDocumentsThatCostFarMoreThanTheirSize() {
        String longPrefix = "{'@context': {'a': 'urn:" + "x".repeat(100_000) + "/'}, 'urn:p': ["
                + "{'a:b': 1},".repeat(10_000) + "1]}";
        String termChain = IntStream.range(0, 10_000)
                .mapToObj(index -> "'t%d': 't%d:/'".formatted(index, index + 1))
                .collect(Collectors.joining(",", "{'@context': {", "}}"));
        String repeatedContext = "{'@context': [" + "'/c',".repeat(10_000) + "null]}";
        String largeContext = IntStream.range(0, 1_000)
                .mapToObj(index -> "'t%d': 'urn:t'".formatted(index))
                .collect(Collectors.joining(",", "{'@context': {", "}}"));
        String longName = "x".repeat(40_000);
        String longBase =
                "{'@context': {'@base': 'urn:/" + longName + "/'}, '@type': [" + "'../a',".repeat(10_000) + "'b']}";
        String longTerm = "{'@context': {'%s': 'urn:p'}, '%s': [%s1]}"
                .formatted(longName, longName, "{'@set': []},".repeat(10_000));
        for (String json : List.of(
                longBase, longTerm, longPrefix, termChain, repeatedContext, "[" + "{},".repeat(7_000_000) + "{}]")) {
            assertThat(parseWithContext(json, largeContext).result()).isInstanceOf(ParseResult.TooLarge.class);
        }
    }

    /** Returns the merge of all graphs. */
    static Graph parseWithTitanium(String url, String json, Function<String, String> contextByUrl) {
        DocumentLoader loader = (contextUrl, options) -> {
            JsonDocument context = JsonDocument.of(new StringReader(contextByUrl.apply(contextUrl.toString())));
            context.setDocumentUrl(contextUrl);
            return context;
        };
        return ParsedGraph.mergeGraphs(RDFParser.fromString(json, Lang.JSONLD)
                .base(url)
                .resolveURIs(false)
                .checking(false)
                .errorHandler(ErrorHandlerFactory.errorHandlerNoLogging)
                .set(LangJSONLD11.JSONLD_OPTIONS, new JsonLdOptions(loader)));
    }

    private static ParsedGraph parseWithContext(String json, String context) {
        return ParsedGraph.parseSource(
                new SourceDocument(ParsedGraph.BASE, MEDIA_TYPE, toJson(json).getBytes(UTF_8)),
                ParsedGraph.createContexts(url -> toJson(context)));
    }

    private static String toJson(String singleQuoted) {
        return singleQuoted.replace('\'', '"');
    }
}
