package io.ltq.engine.rdf;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.jena.graph.Graph;
import org.apache.jena.graph.Node;
import org.apache.jena.graph.Triple;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class IndexedDocumentTest {
    private static SourceDocument generateDocument() {
        Random random = new Random(1);
        String text = Stream.generate(() -> "<urn:t:%d> <urn:t:%d> <urn:t:%d>."
                        .formatted(random.nextInt(8), random.nextInt(4), random.nextInt(8)))
                .distinct()
                .limit(120)
                .collect(Collectors.joining());
        return new SourceDocument(ParsedGraph.BASE, "text/turtle", text.getBytes(UTF_8));
    }

    @Test
    void findsSameTriplesAsScanForEveryPattern() {
        IndexedDocument document =
                new IndexedDocument(generateDocument(), ParsedGraph.NO_CONTEXTS, null, Long.MAX_VALUE, () -> false);
        Graph expected = ParsedGraph.parseSource(generateDocument(), ParsedGraph.NO_CONTEXTS)
                .graph();
        TermDictionary dictionary = new TermDictionary();
        List<Node> nodes = new ArrayList<>(List.of(Node.ANY));
        for (int index = 0; index < 9; index++) {
            nodes.add(dictionary.decodeNode(dictionary.internIri("urn:t:" + index)));
        }
        for (int pattern = 0; pattern < 1_000; pattern++) {
            List<Triple> found = new ArrayList<>();
            TripleCursor cursor = document.findTriples(pattern / 100, pattern / 10 % 10, pattern % 10, dictionary);
            while (cursor.moveNext()) {
                found.add(Triple.create(
                        nodes.get(cursor.getSubject()),
                        nodes.get(cursor.getPredicate()),
                        nodes.get(cursor.getObject())));
            }
            assertThat(found)
                    .containsExactlyInAnyOrderElementsOf(expected.find(
                                    nodes.get(pattern / 100), nodes.get(pattern / 10 % 10), nodes.get(pattern % 10))
                            .toList());
        }
    }

    @Test
    void retainsOnlyTheGivenPredicates() {
        SourceDocument source = createLargeDocument(RdfSyntax.TURTLE);
        PredicateSet predicates = PredicateSet.of(List.of("urn:other".getBytes(UTF_8)));
        IndexedDocument document =
                new IndexedDocument(source, ParsedGraph.NO_CONTEXTS, predicates, 1 << 20, () -> false);
        assertThat(document.getParseResult()).isEqualTo(ParseResult.PARSED);
        assertThat(document.getRetainedBytes()).isLessThan(4096);
    }

    @ParameterizedTest
    @EnumSource(names = {"TURTLE", "JSON_LD", "RDF_XML"})
    void stopsAtItsMemoryLimit(RdfSyntax syntax) {
        IndexedDocument document =
                new IndexedDocument(createLargeDocument(syntax), ParsedGraph.NO_CONTEXTS, null, 1 << 20, () -> false);
        assertThat(document.getParseResult()).isEqualTo(ParseResult.OVER_BUDGET);
        assertThat(document.getRetainedBytes()).isLessThan(4096);
    }

    @ParameterizedTest
    @EnumSource(names = {"TURTLE", "JSON_LD", "RDF_XML"})
    void stopsWhenCancelledWhileParsing(RdfSyntax syntax) {
        AtomicInteger checkCount = new AtomicInteger();
        IndexedDocument document = new IndexedDocument(
                createLargeDocument(syntax),
                ParsedGraph.NO_CONTEXTS,
                null,
                Long.MAX_VALUE,
                () -> checkCount.incrementAndGet() == 20);
        assertThat(document.getParseResult()).isEqualTo(ParseResult.OVER_BUDGET);
        assertThat(checkCount).hasValue(20);
    }

    private static SourceDocument createLargeDocument(RdfSyntax syntax) {
        String text = switch (syntax) {
            case JSON_LD -> "[" + "{\"urn:p\": {}},".repeat(50_000) + "{}]";
            case RDF_XML -> "<a xmlns='urn:'>" + "<p><b/></p>".repeat(50_000) + "</a>";
            default -> "[] <urn:p> [] .".repeat(50_000);
        };
        return new SourceDocument(ParsedGraph.BASE, syntax.getMediaType(), text.getBytes(UTF_8));
    }
}
