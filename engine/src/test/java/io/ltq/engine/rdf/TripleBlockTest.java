package io.ltq.engine.rdf;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.Random;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** A block must yield exactly the triples that parsing its body yields. */
class TripleBlockTest {
    private static final String URL = "https://pod.test/posts/é";

    private final TermDictionary dictionary = new TermDictionary();
    private final TripleBlockWriter writer = new TripleBlockWriter();

    @Test
    void agreesWithParserOnRandomDocumentsAndChangingPredicates() {
        int tripleCount = 0;
        for (int seed = 0; seed < 2_000; seed++) {
            Random random = new Random(seed);
            // The padding keeps the block smaller than its body.
            SourceDocument document =
                    createTurtle(URL, TurtleFuzzTest.generateDocument(random, true) + " ".repeat(20_000));
            IntArrayList allTriples = parseBody(document, PredicateFilter.ALL);
            for (int query = 0; query < 2; query++) {
                IntArrayList predicates = IntArrayList.toList(IntStream.range(0, allTriples.size() / 3)
                        .map(index -> allTriples.getInt(3 * index + 1))
                        .filter(predicate -> random.nextBoolean()));
                tripleCount += assertBlockAgrees(document, PredicateFilter.of(dictionary, predicates));
            }
        }
        assertThat(tripleCount).isGreaterThan(10_000);
    }

    /** A cut document is followed by its own rest, which is the text most likely to be read by mistake. */
    @Test
    void readsNothingOutsideRange() {
        TripleBlockWriter referenceWriter = new TripleBlockWriter();
        int blockCount = 0;
        for (int seed = 0; seed < 200; seed++) {
            String text = (seed % 5 == 0 ? "\uFEFF" : "") + TurtleFuzzTest.generateDocument(new Random(seed), true);
            IntArrayList triples = parseBody(createTurtle(URL, text), PredicateFilter.ALL);
            PredicateSet predicates = PredicateFilter.of(
                            dictionary,
                            IntArrayList.toList(
                                    IntStream.range(0, triples.size() / 3).map(index -> triples.getInt(3 * index + 1))))
                    .getPredicates();
            byte[] bytes = text.repeat(3).getBytes(UTF_8);
            int start = bytes.length / 3;
            for (int end = 2 * start; end >= start; end--) {
                SourceDocument copy = new SourceDocument(URL, "text/turtle", Arrays.copyOfRange(bytes, start, end));
                byte[] expected = referenceWriter.writeBlock(copy, predicates);
                assertThat(writer.writeBlock(URL.getBytes(UTF_8), "text/turtle", bytes, start, end, predicates))
                        .as("seed %d, length %d", seed, end - start)
                        .isEqualTo(expected);
                blockCount += expected != null && expected.length > 0 ? 1 : 0;
            }
        }
        assertThat(blockCount).isGreaterThan(1000);
    }

    @Test
    void keepsTermsAtTheLimitsOfEachHeaderField() {
        PredicateFilter filter = createFilter(TripleBlock.MAX_PREDICATE_COUNT);
        for (int length = 0; length < TripleBlock.MAX_PREDICATE_COUNT; length++) {
            String name = "n".repeat(length);
            String xsdIri = "http://www.w3.org/2001/XMLSchema#" + name;
            String text = "<> <urn:p%d> <#it>, ''^^<%s>, '%s', <%s>, '%s' ."
                    .formatted(length, xsdIri, xsdIri, xsdIri, name.repeat(200));
            assertThat(assertBlockAgrees(createTurtle(URL + name, text), filter))
                    .isEqualTo(5);
        }
    }

    @Test
    void leavesOtherBodiesToTheQuery() {
        String triple = "<#it> <urn:p0> 1 .";
        assertThat(writeBlock(createTurtle(URL, triple), 1)).isNotNull();
        assertThat(writeBlock(createTurtle(URL, triple), TripleBlock.MAX_PREDICATE_COUNT + 1))
                .as("too many predicates")
                .isNull();
        assertThat(writeBlock(createTurtle(URL, triple + " <"), 1))
                .as("malformed")
                .isNull();
        assertThat(writeBlock(createTurtle(URL, triple + " ".repeat(TripleBlockWriter.MAX_BODY_BYTES)), 1))
                .as("large body")
                .isNull();
        assertThat(writeBlock(createTurtle(URL + "n".repeat(TripleBlock.MAX_TERM_BYTES), triple), 1))
                .as("long term")
                .isNull();
        assertThat(writeBlock(createTurtle(URL, "PREFIX : <urn:" + "n".repeat(500) + "> :a <urn:p0> :b, :c ."), 1))
                .as("large block")
                .isNull();
        assertThat(writeBlock(new SourceDocument(URL, "application/rdf+xml", "<a/>".getBytes(UTF_8)), 1))
                .as("RDF/XML")
                .isNull();
        assertThat(writeBlock(createJsonLd("{\"@context\": \"context\", \"urn:p0\": 1}"), 1))
                .as("remote context")
                .isNull();
        assertThat(writeBlock(createJsonLd("{\"urn:p0\": 1, \"@context\": \"context\"}"), 1))
                .as("remote context after a member")
                .isNull();
    }

    @Test
    void projectsJsonLdAndLargeTurtle() {
        String json = "{'@context': {'p': 'urn:p0'}, '@id': '#it', 'p': [1, {'@id': '#other', 'p': 2}, 3], 'urn:q': 4}";
        assertThat(assertBlockAgrees(createJsonLd(json.replace('\'', '"')), createFilter(1)))
                .isEqualTo(4);
        SourceDocument large = createTurtle(URL, "<#it> <urn:p0> 1 ." + "<#it> <urn:dropped> 2 .".repeat(20_000));
        assertThat(assertBlockAgrees(large, createFilter(1))).isOne();
    }

    @Test
    void reusesBlockOfLargeBodyOnlyForSameUrlAndPredicates() {
        SourceDocument document = createTurtle(URL, "<a> <urn:p0> 1; <urn:p1> 2 ." + " ".repeat(20_000));
        PredicateFilter filter = createFilter(1);
        assertThat(writer.writeBlock(document, filter.getPredicates()))
                .isSameAs(writer.writeBlock(document, filter.getPredicates()));
        assertBlockAgrees(new SourceDocument("https://other.test/", "text/turtle", document.body()), filter);
        assertThat(assertBlockAgrees(document, createFilter(2))).isEqualTo(2);
    }

    private static SourceDocument createJsonLd(String text) {
        return new SourceDocument(URL, "application/ld+json", text.getBytes(UTF_8));
    }

    /** Returns the number of triples. */
    private int assertBlockAgrees(SourceDocument document, PredicateFilter filter) {
        DocumentParser parser = new DocumentParser(dictionary, filter);
        IntArrayList actual = new IntArrayList();
        parser.scanBlock(
                dictionary.internIri(document.url()), writer.writeBlock(document, filter.getPredicates()), actual);
        parser.resolveTerms(actual);
        assertThat(actual.toIntArray())
                .as(() -> new String(document.body(), UTF_8).strip())
                .isEqualTo(parseBody(document, filter).toIntArray());
        return actual.size() / 3;
    }

    private IntArrayList parseBody(SourceDocument document, PredicateFilter filter) {
        IntArrayList triples = new IntArrayList();
        ParsedGraph.parseInto(new DocumentParser(dictionary, filter), document, triples);
        return triples;
    }

    private byte @Nullable [] writeBlock(SourceDocument document, int predicateCount) {
        return writer.writeBlock(document, createFilter(predicateCount).getPredicates());
    }

    private PredicateFilter createFilter(int predicateCount) {
        return PredicateFilter.of(
                dictionary,
                IntArrayList.toList(
                        IntStream.range(0, predicateCount).map(index -> dictionary.internIri("urn:p" + index))));
    }

    private static SourceDocument createTurtle(String url, String text) {
        return new SourceDocument(url, "text/turtle", text.getBytes(UTF_8));
    }
}
