package io.ltq.engine.rdf;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.ltq.engine.rdf.jsonld.JsonLdContexts;
import io.ltq.engine.rdf.jsonld.SharedContexts;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Map;
import java.util.function.Function;
import org.apache.jena.graph.Graph;
import org.apache.jena.riot.Lang;
import org.apache.jena.riot.RDFParser;
import org.apache.jena.riot.RDFParserBuilder;
import org.apache.jena.riot.system.ErrorHandlerFactory;
import org.apache.jena.sparql.graph.GraphFactory;
import org.jspecify.annotations.Nullable;

/** The output of {@link DocumentParser} as a Jena graph. */
record ParsedGraph(ParseResult result, Graph graph) {
    static final String BASE = "https://pod.example/posts/2027/1?page=2";
    static final JsonLdContexts NO_CONTEXTS = JsonLdContexts.createWithoutRemoteContexts();

    /** All tests use one cache, as the queries of a node do. */
    private static final SharedContexts SHARED_CONTEXTS = new SharedContexts(16 << 20);

    private static final ParseBudget UNLIMITED = new ParseBudget(Long.MAX_VALUE, Long.MAX_VALUE, () -> 0, () -> false);

    static ParsedGraph parseText(String contentType, String text) {
        return parseBytes(contentType, text.getBytes(UTF_8));
    }

    static ParsedGraph parseBytes(String contentType, byte[] body) {
        Map<String, String> contexts = Map.of("https://www.w3.org/ns/activitystreams", "{\"@context\": {}}");
        return parseSource(new SourceDocument(BASE, contentType, body), createContexts(contexts::get));
    }

    /** Returns contexts whose bodies {@code textByUrl} gives. */
    static JsonLdContexts createContexts(Function<String, @Nullable String> textByUrl) {
        return new JsonLdContexts(
                url -> {
                    String text = textByUrl.apply(url);
                    return text == null ? null : new JsonLdContexts.RemoteContext(url, text.getBytes(UTF_8));
                },
                SHARED_CONTEXTS);
    }

    /** Appends the term ids of {@code source} to {@code triples}. */
    static ParseResult parseInto(DocumentParser parser, SourceDocument source, IntArrayList triples) {
        return parseInto(parser, source, NO_CONTEXTS, triples);
    }

    private static ParseResult parseInto(
            DocumentParser parser, SourceDocument source, JsonLdContexts contexts, IntArrayList triples) {
        ParseResult result = parser.scanDocument(source, contexts, UNLIMITED, triples);
        parser.resolveTerms(triples);
        return result;
    }

    static ParsedGraph parseSource(SourceDocument source, JsonLdContexts contexts) {
        TermDictionary dictionary = new TermDictionary();
        IntArrayList triples = new IntArrayList();
        ParseResult result = parseInto(new DocumentParser(dictionary, PredicateFilter.ALL), source, contexts, triples);
        Graph graph = GraphFactory.createDefaultGraph();
        for (int index = 0; index < triples.size(); index += 3) {
            graph.add(
                    dictionary.decodeNode(triples.getInt(index)),
                    dictionary.decodeNode(triples.getInt(index + 1)),
                    dictionary.decodeNode(triples.getInt(index + 2)));
        }
        for (int term : triples) {
            assertThat(dictionary.internNode(dictionary.decodeNode(term)))
                    .as("id of a query constant equal to the parsed term")
                    .isEqualTo(term);
        }
        return new ParsedGraph(result, graph);
    }

    static Graph parseWithJena(String text, Lang language) {
        return mergeGraphs(RDFParser.fromString(text, language)
                .base(BASE)
                .checking(false)
                .errorHandler(ErrorHandlerFactory.errorHandlerNoLogging));
    }

    static Graph mergeGraphs(RDFParserBuilder parser) {
        Graph graph = GraphFactory.createDefaultGraph();
        parser.toDatasetGraph().stream().forEach(quad -> graph.add(quad.asTriple()));
        return graph;
    }

    void assertIsomorphicTo(Graph expected, String description) {
        assertThat(result).as("%s", description).isEqualTo(ParseResult.PARSED);
        assertThat(graph.isIsomorphicWith(expected))
                .as(() -> description + "\nexpected " + expected + "\nactual " + graph)
                .isTrue();
    }
}
