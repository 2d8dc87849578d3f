package io.ltq.engine.rdf;

import static io.ltq.engine.rdf.Fuzzing.pickOne;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.apache.jena.graph.Graph;
import org.apache.jena.irix.IRIException;
import org.apache.jena.riot.Lang;
import org.apache.jena.riot.RDFParser;
import org.apache.jena.riot.RiotException;
import org.apache.jena.riot.system.ErrorHandlerFactory;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares the Turtle parser with Jena's on seeded random documents, with and without the graphs of TriG. */
class TurtleFuzzTest {
    private static final List<String> DIRECTIVES = List.of(
            "@prefix ex: <other/> .",
            "PREFIX : <#>",
            "@base <../up/> .",
            "bAsE <https://other.example>",
            "prefix a: <urn:a:>");
    private static final List<String> IRIS = List.of(
            "<>",
            "<#it>",
            "<?q=1>",
            "<a>",
            "<../b/./c/..>",
            "</root#x/../y>",
            "<//host.example/a/../b>",
            "<.>",
            "<../../../../d>",
            "<.well-known/x>",
            "<https://pod.example/é>",
            "<caf\\u00E9>",
            "<a%20b>",
            "<mailto:a@pod.example>",
            "ex:",
            "ex:a",
            ":a.b",
            "ex:1",
            "ex:a:b",
            "ex:%41",
            "ex:a\\,b",
            "ex:é",
            "a:a",
            "true:x",
            "p.q:r",
            "base:x");
    private static final List<String> LITERALS = List.of(
            "\"\"",
            "'a\"b'",
            "\"\"\"a\n\"b\"\" c\"\"\"",
            "'''x'y'''",
            "\"\\t\\u00e9\\U0001F600\\\\\"",
            "\"é日😀#\"",
            "\"a\"@en",
            "\"a\"@EN-gb",
            "\"a\"@zh-hant-tw",
            "\"a\"^^ex:type",
            "\"a\"^^<http://www.w3.org/2001/XMLSchema#string>",
            "1",
            "-01",
            "+1.50",
            ".5",
            "1e3",
            "1.E-3",
            "true",
            "false");
    /** The engine treats a path without a leading slash as opaque, while Jena removes its dot segments. */
    private static final Pattern ROOTLESS_BASE = Pattern.compile("(?i)base <[^:>]*:(?!/)");

    private static final List<String> SEPARATORS = List.of(" ", " ", "\n", "\r\n", "\t", " # a \"comment\" .\n");

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void agreesWithJenaOnValidDocuments(boolean hasGraphs) {
        Fuzzing.runSeeds(3_000, (random, seed) -> {
            String text = generateDocument(random, hasGraphs);
            ParsedGraph.parseText("text/turtle", text)
                    .assertIsomorphicTo(
                            ParsedGraph.parseWithJena(text, hasGraphs ? Lang.TRIG : Lang.TURTLE), seed + "\n" + text);
        });
    }

    /** Jena tolerates some violations of the grammar, so only what both parsers accept can be compared. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void rejectsMutatedDocumentsOrAgreesWithJena(boolean hasGraphs) {
        AtomicInteger comparedCount = new AtomicInteger();
        int seedCount = Fuzzing.runSeeds(8_000, (random, seed) -> {
            byte[] body =
                    Fuzzing.mutateBytes(generateDocument(random, hasGraphs).getBytes(UTF_8), random);
            ParsedGraph parsed = ParsedGraph.parseBytes("text/turtle", body);
            if (parsed.result() instanceof ParseResult.Malformed error) {
                assertThat(parsed.graph().size()).as(seed).isZero();
                assertThat(error.detail()).as(seed).matches("line \\d+, column \\d+: .+");
                return;
            }
            String text = new String(body, UTF_8);
            if (ROOTLESS_BASE.matcher(text).find()) {
                return;
            }
            // Unlike RFC 3986, Jena keeps a dot segment before a path that starts with two slashes.
            parseWithoutWarnings(text)
                    .filter(graph -> !graph.toString().contains("/.//"))
                    .ifPresent(expected -> {
                        parsed.assertIsomorphicTo(expected, seed + "\n" + text);
                        comparedCount.incrementAndGet();
                    });
        });
        assertThat(comparedCount).hasValueGreaterThan(seedCount / 8);
    }

    /** The objects of dropped predicates take a shorter path through the parser. */
    @Test
    void givesSameResultWhenAllPredicatesAreDropped() {
        TermDictionary dictionary = new TermDictionary();
        DocumentParser parser = new DocumentParser(dictionary, PredicateFilter.of(dictionary, IntList.of()));
        Fuzzing.runSeeds(20_000, (random, seed) -> {
            byte[] valid = generateDocument(random, true).getBytes(UTF_8);
            byte[] body = random.nextInt(4) == 0 ? valid : Fuzzing.mutateBytes(valid, random);
            SourceDocument source = new SourceDocument(ParsedGraph.BASE, "text/turtle", body);
            assertThat(ParsedGraph.parseInto(parser, source, new IntArrayList()))
                    .as("%s\n%s", seed, new String(body, UTF_8))
                    .isEqualTo(ParsedGraph.parseInto(
                            new DocumentParser(new TermDictionary(), PredicateFilter.ALL), source, new IntArrayList()));
        });
    }

    private static Optional<Graph> parseWithoutWarnings(String text) {
        try {
            return Optional.of(ParsedGraph.mergeGraphs(RDFParser.fromString(text, Lang.TRIG)
                    .base(ParsedGraph.BASE)
                    .errorHandler(ErrorHandlerFactory.errorHandlerStrictNoLogging)));
        } catch (RiotException | IRIException e) {
            return Optional.empty();
        }
    }

    static String generateDocument(Random random, boolean hasGraphs) {
        List<String> tokens = new ArrayList<>();
        for (String prefix : List.of("ex", "", "a", "true", "p.q", "base")) {
            tokens.add("@prefix " + prefix + ": <ns" + tokens.size() + "/> .");
        }
        for (int count = 1 + random.nextInt(5); count > 0; count--) {
            if (random.nextInt(4) == 0) {
                tokens.add(pickOne(DIRECTIVES, random));
            }
            if (hasGraphs && random.nextBoolean()) {
                addGraph(tokens, random);
            } else {
                addTriples(tokens, random);
                tokens.add(".");
            }
        }
        return tokens.stream()
                .map(token -> token + pickOne(SEPARATORS, random))
                .collect(Collectors.joining())
                .replaceAll(random.nextBoolean() ? " ([.;,])" : "([.])", "$1");
    }

    private static void addGraph(List<String> tokens, Random random) {
        if (random.nextBoolean()) {
            tokens.add(pickOne(List.of("", "GRAPH", "graph"), random));
            addResource(tokens, random, 0);
        }
        tokens.add("{");
        for (int count = random.nextInt(3); count > 0; count--) {
            addTriples(tokens, random);
            tokens.add(count > 1 || random.nextBoolean() ? "." : "");
        }
        tokens.add("}");
    }

    private static void addTriples(List<String> tokens, Random random) {
        addResource(tokens, random, 2);
        addProperties(tokens, random, 2);
    }

    private static void addProperties(List<String> tokens, Random random, int depth) {
        for (int count = random.nextInt(3); count >= 0; count--) {
            tokens.add(random.nextInt(5) == 0 ? "a" : pickOne(IRIS, random));
            addObject(tokens, random, depth);
            while (random.nextInt(4) == 0) {
                tokens.add(",");
                addObject(tokens, random, depth);
            }
            if (count > 0 || random.nextBoolean()) {
                tokens.add(";");
            }
        }
    }

    private static void addObject(List<String> tokens, Random random, int depth) {
        if (random.nextBoolean()) {
            tokens.add("\t" + pickOne(LITERALS, random));
        } else {
            addResource(tokens, random, depth);
        }
    }

    private static void addResource(List<String> tokens, Random random, int depth) {
        int choice = random.nextInt(depth == 0 ? 6 : 8);
        if (choice < 5) {
            tokens.add(pickOne(IRIS, random));
        } else if (choice == 5) {
            tokens.add(pickOne(List.of("_:a", "_:0", "_:a.b", "[]", "[ ]"), random));
        } else if (choice == 6) {
            tokens.add("[");
            addProperties(tokens, random, depth - 1);
            tokens.add("]");
        } else {
            tokens.add("(");
            for (int count = random.nextInt(3); count > 0; count--) {
                addObject(tokens, random, depth - 1);
            }
            tokens.add(")");
        }
    }
}
