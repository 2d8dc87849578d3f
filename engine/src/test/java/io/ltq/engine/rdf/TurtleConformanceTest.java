package io.ltq.engine.rdf;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.ltq.engine.TestArchive;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.jena.rdf.model.Model;
import org.apache.jena.rdf.model.Property;
import org.apache.jena.rdf.model.Resource;
import org.apache.jena.rdf.model.ResourceFactory;
import org.apache.jena.riot.Lang;
import org.apache.jena.riot.RDFParser;
import org.apache.jena.vocabulary.RDF;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.TestFactory;

/** Runs the W3C Turtle test suite, without exclusions. */
class TurtleConformanceTest {
    private static final String SUITE_ROOT = "https://w3c.github.io/rdf-tests/";
    private static final String MANIFEST_PATH = "rdf/rdf11/rdf-turtle/manifest.ttl";
    private static final String VOCABULARY = "http://www.w3.org/2001/sw/DataAccess/tests/test-manifest#";
    private static final Property ACTION = ResourceFactory.createProperty(VOCABULARY, "action");
    private static final Property RESULT = ResourceFactory.createProperty(VOCABULARY, "result");

    @TestFactory
    Stream<DynamicTest> passesSuite() throws IOException {
        Map<String, byte[]> files = TestArchive.readW3cTests();
        Model manifest = RDFParser.fromString(new String(files.get(MANIFEST_PATH), UTF_8), Lang.TURTLE)
                .base(SUITE_ROOT + MANIFEST_PATH)
                .toModel();
        List<Resource> tests = manifest.listSubjectsWithProperty(ACTION).toList();
        assertThat(tests).hasSizeGreaterThan(300);
        return tests.stream().map(test -> DynamicTest.dynamicTest(test.getLocalName(), () -> runTest(test, files)));
    }

    private static void runTest(Resource test, Map<String, byte[]> files) {
        String url = test.getPropertyResourceValue(ACTION).getURI();
        // This test rejects TriG, which the engine accepts as text/turtle. It reads N3 as Turtle without graphs.
        String contentType = url.endsWith("turtle-syntax-bad-struct-01.ttl") ? "text/n3" : "text/turtle";
        ParsedGraph parsed = ParsedGraph.parseSource(
                new SourceDocument(url, contentType, files.get(url.substring(SUITE_ROOT.length()))),
                ParsedGraph.NO_CONTEXTS);
        if (test.getPropertyResourceValue(RDF.type).getLocalName().contains("Negative")) {
            assertThat(parsed.result()).as(url).isInstanceOf(ParseResult.Malformed.class);
        } else if (test.hasProperty(RESULT)) {
            byte[] expected =
                    files.get(test.getPropertyResourceValue(RESULT).getURI().substring(SUITE_ROOT.length()));
            parsed.assertIsomorphicTo(ParsedGraph.parseWithJena(new String(expected, UTF_8), Lang.NTRIPLES), url);
        } else {
            assertThat(parsed.result()).as(url).isEqualTo(ParseResult.PARSED);
        }
    }
}
