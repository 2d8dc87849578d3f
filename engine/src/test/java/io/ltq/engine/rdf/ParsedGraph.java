package io.ltq.engine.rdf;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.ltq.engine.rdf.jsonld.JsonLdContexts;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import org.apache.jena.graph.Graph;
import org.apache.jena.riot.Lang;
import org.apache.jena.riot.RDFParser;
import org.apache.jena.riot.system.ErrorHandlerFactory;
import org.apache.jena.sparql.graph.GraphFactory;

/** The output of {@link DocumentParser} as a Jena graph. */
record ParsedGraph(ParseResult result, Graph graph) {
    static final String BASE = "https://pod.example/posts/2027/1?page=2";

    static ParsedGraph parseText(String contentType, String text) {
        return parseSource(new SourceDocument(BASE, contentType, text.getBytes(UTF_8)), JsonLdContexts.EMPTY);
    }

    static ParsedGraph parseSource(SourceDocument source, JsonLdContexts contexts) {
        TermDictionary dictionary = new TermDictionary();
        IntArrayList triples = new IntArrayList();
        ParseResult result =
                new DocumentParser(dictionary, PredicateFilter.ALL).parseDocument(source, contexts, triples);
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
        return RDFParser.fromString(text, language)
                .base(BASE)
                .checking(false)
                .errorHandler(ErrorHandlerFactory.errorHandlerNoLogging)
                .toGraph();
    }

    void assertIsomorphicTo(Graph expected, String description) {
        assertThat(result).as("%s", description).isEqualTo(ParseResult.PARSED);
        assertThat(graph.isIsomorphicWith(expected))
                .as(() -> description + "\nexpected " + expected + "\nactual " + graph)
                .isTrue();
    }
}
