package io.ltq.bench.oracle;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.apache.jena.graph.NodeFactory;
import org.apache.jena.graph.Triple;
import org.apache.jena.riot.RiotException;
import org.apache.jena.sys.JenaSystem;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class BodyParserTest {
    private static final String URL = "http://pod.test/a";

    private final BodyParser parser =
            new BodyParser(url -> "{\"@context\":{\"id\":\"@id\",\"p\":\"http://pod.test/p\"}}".getBytes(UTF_8));

    @BeforeAll
    static void initializeJena() {
        JenaSystem.init();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            text/turtle | \uFEFF<> <http://pod.test/x/../p> "é" .
            Text/Turtle; charset="UTF-8" | <g> { <> <p> "é" }
            text/turtle; charset=utf-8; qs=0.9 | <> <p> "é" .
            text/turtle; charset=iso-8859-1 | <> <p> "é" .
            text/n3 | <> <p> "é" .
            application/activity+json | {"@context":{},"id":"http://pod.test/a","p":"é"}
            application/xml; charset=utf-8 | <?xml version="1.0" encoding="iso-8859-1"?><r:RDF xmlns:r="http://www.w3.org/1999/02/22-rdf-syntax-ns#" xmlns="http://pod.test/"><r:Description r:about=""><p>é</p></r:Description></r:RDF>
            application/activity+json | {"id":"http://pod.test/a","p":"é"}
            application/json | {"@id":"http://pod.test/a","http://pod.test/p":"é"}
            application/xml | <r:RDF xmlns:r="http://www.w3.org/1999/02/22-rdf-syntax-ns#" xmlns="http://pod.test/"><r:Description r:about=""><p>é</p></r:Description></r:RDF>
            """)
    void readsEachMediaType(String contentType, String body) {
        assertThat(parser.parseBody(URL, contentType, body.getBytes(UTF_8), null).stream())
                .containsExactly(Triple.create(
                        NodeFactory.createURI(URL),
                        NodeFactory.createURI("http://pod.test/p"),
                        NodeFactory.createLiteralString("é")));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            text/turtle | <> <p> "é" .
            text/turtle | <> <p> 1 <q> 2 .
            application/ld+json | {"@id":"a","http://pod.test/p":"é"}
            application/json | {"name":"a"}
            text/plain | <> <p> 1 .
            """)
    void rejectsBodyThatIsNotRdfInUtf8(String contentType, String body) {
        assertThatThrownBy(() -> parser.parseBody(URL, contentType, body.getBytes(ISO_8859_1), null))
                .isInstanceOf(RiotException.class);
    }
}
