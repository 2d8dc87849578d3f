package io.ltq.engine.rdf;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.ltq.engine.rdf.jsonld.JsonLdContexts;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.stream.Collectors;
import org.apache.jena.graph.Graph;
import org.apache.jena.irix.IRIException;
import org.apache.jena.riot.Lang;
import org.apache.jena.riot.RDFParser;
import org.apache.jena.riot.RiotException;
import org.apache.jena.riot.system.ErrorHandlerFactory;
import org.junit.jupiter.api.Test;

/** Compares the Turtle parser with Jena's on seeded random documents. */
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
    private static final List<String> SEPARATORS = List.of(" ", " ", "\n", "\r\n", "\t", " # a \"comment\" .\n");

    @Test
    void agreesWithJenaOnValidDocuments() {
        for (int seed = 0; seed < 3_000; seed++) {
            String text = generateDocument(new Random(seed));
            ParsedGraph.parseText("text/turtle", text)
                    .assertIsomorphicTo(ParsedGraph.parseWithJena(text, Lang.TURTLE), "seed=" + seed + "\n" + text);
        }
    }

    /** Jena tolerates some violations of the grammar, so only what both parsers accept can be compared. */
    @Test
    void rejectsMutatedDocumentsOrAgreesWithJena() {
        int comparedCount = 0;
        for (int seed = 0; seed < 8_000; seed++) {
            Random random = new Random(seed);
            byte[] body = generateDocument(random).getBytes(UTF_8);
            body[random.nextInt(body.length)] =
                    random.nextBoolean() ? body[random.nextInt(body.length)] : (byte) random.nextInt();
            byte[] mutated = Arrays.copyOf(body, random.nextInt(4) == 0 ? random.nextInt(body.length) : body.length);
            ParsedGraph parsed = ParsedGraph.parseSource(
                    new SourceDocument(ParsedGraph.BASE, "text/turtle", mutated), JsonLdContexts.EMPTY);
            if (parsed.result() instanceof ParseResult.Malformed) {
                assertThat(parsed.graph().size()).as("seed=" + seed).isZero();
                continue;
            }
            String text = new String(mutated, UTF_8);
            Optional<Graph> expected = parseWithoutWarnings(text);
            if (expected.isPresent()) {
                parsed.assertIsomorphicTo(expected.get(), "seed=" + seed + "\n" + text);
                comparedCount++;
            }
        }
        assertThat(comparedCount).isGreaterThan(1_200);
    }

    private static Optional<Graph> parseWithoutWarnings(String text) {
        try {
            return Optional.of(RDFParser.fromString(text, Lang.TURTLE)
                    .base(ParsedGraph.BASE)
                    .errorHandler(ErrorHandlerFactory.errorHandlerStrictNoLogging)
                    .toGraph());
        } catch (RiotException | IRIException e) {
            return Optional.empty();
        }
    }

    static String generateDocument(Random random) {
        List<String> tokens = new ArrayList<>();
        for (String prefix : List.of("ex", "", "a", "true", "p.q", "base")) {
            tokens.add("@prefix " + prefix + ": <ns" + tokens.size() + "/> .");
        }
        for (int count = 1 + random.nextInt(5); count > 0; count--) {
            if (random.nextInt(4) == 0) {
                tokens.add(pickOne(DIRECTIVES, random));
            }
            addResource(tokens, random, 2);
            addProperties(tokens, random, 2);
            tokens.add(".");
        }
        return tokens.stream()
                .map(token -> token + pickOne(SEPARATORS, random))
                .collect(Collectors.joining())
                .replaceAll(random.nextBoolean() ? " ([.;,])" : "([.])", "$1");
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

    private static String pickOne(List<String> choices, Random random) {
        return choices.get(random.nextInt(choices.size()));
    }
}
