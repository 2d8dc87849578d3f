package io.ltq.server.sparql;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import io.ltq.api.Completeness;
import io.ltq.api.Json;
import io.ltq.api.LtqException;
import io.ltq.api.QueryEvent;
import io.ltq.api.QueryForm;
import io.ltq.api.RdfTerm;
import io.ltq.api.Reachability;
import io.ltq.engine.rdf.TermEncoding;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.jena.graph.Graph;
import org.apache.jena.graph.Node;
import org.apache.jena.graph.Triple;
import org.apache.jena.riot.RDFParser;
import org.apache.jena.sparql.resultset.ResultsReader;
import org.apache.jena.sparql.sse.SSE;
import org.apache.jena.sys.JenaSystem;
import org.apache.jena.vocabulary.RDF;
import org.apache.jena.vocabulary.XSD;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Reads each format back, to check that text from a pod cannot change the structure of a result. */
class ResultWriterTest {
    private static final RdfTerm PREDICATE = RdfTerm.ofIri("https://pod.example/p");
    private static final List<RdfTerm> OBJECTS = List.of(
            RdfTerm.ofIri("https://pod.example/?a&b"),
            RdfTerm.ofLiteral("<a>\"\n&", null, "en"),
            RdfTerm.ofLiteral("plain", null, null),
            RdfTerm.ofLiteral(" a\r\nb\r\t]]>\u007F\u0085\u2028\uD83D\uDE00 ", null, null),
            RdfTerm.ofLiteral("</j.0:p><j.0:forged>1</j.0:forged><j.0:p>", RDF.uri + "XMLLiteral", null),
            RdfTerm.ofLiteral("{malformed", RDF.uri + "JSON", null),
            RdfTerm.ofLiteral("a", "https://pod.example/type?a&b", null));

    static {
        JenaSystem.init();
    }

    @ParameterizedTest
    @EnumSource(names = {"TURTLE", "N_TRIPLES", "JSON_LD", "RDF_XML"})
    void preservesEveryTermOfGraph(ResultFormat format) {
        Graph graph = writeAndParseGraph(
                format, OBJECTS.stream().map(object -> createRow(RdfTerm.ofBlankNode("b"), PREDICATE, object)));
        assertThat(graph.stream().map(Triple::getObject))
                .containsExactlyInAnyOrderElementsOf(
                        OBJECTS.stream().map(TermEncoding::toNode).toList());
        assertThat(graph.stream().map(Triple::getSubject).distinct()).hasSize(1);
    }

    @ParameterizedTest
    @EnumSource(names = {"JSON", "TSV"})
    void preservesEveryTermOfTable(ResultFormat format) {
        List<RdfTerm> terms = new ArrayList<>(OBJECTS);
        terms.add(RdfTerm.ofLiteral("\0\\\uD83D\uDE00", null, "ar--rtl"));
        InputStream body = writeRows(QueryForm.SELECT, format, terms.stream().map(term -> Map.of("object", term)));
        assertThat(parseColumn(format, body))
                .isEqualTo(terms.stream().map(TermEncoding::toNode).toList());
    }

    @Test
    void preservesEveryTermThatXmlCanRepresent() {
        InputStream body =
                writeRows(QueryForm.SELECT, ResultFormat.XML, OBJECTS.stream().map(term -> Map.of("object", term)));
        assertThat(parseColumn(ResultFormat.XML, body))
                .isEqualTo(OBJECTS.stream().map(TermEncoding::toNode).toList());
    }

    @ParameterizedTest
    @EnumSource(names = {"JSON", "TSV"})
    void preservesUnboundVariablesAndIdentityOfBlankNodes(ResultFormat format) {
        Map<String, RdfTerm> first = Map.of("object", RdfTerm.ofBlankNode("first"));
        Map<String, RdfTerm> second = Map.of("object", RdfTerm.ofBlankNode("second"));
        List<Node> nodes =
                parseColumn(format, writeRows(QueryForm.SELECT, format, Stream.of(first, second, first, Map.of())));
        assertThat(nodes.get(0))
                .matches(Node::isBlank)
                .isNotEqualTo(nodes.get(1))
                .isEqualTo(nodes.get(2));
        assertThat(nodes.get(3)).isNull();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            "=1+1"                    | "\\u003D1+1"
            "@SUM(A1)"@en             | "\\u0040SUM(A1)"@en
            " +A1"                    | "\\u0020+A1"
            "\\uFF1D1"                | "\\uFF1D1"
            "-5"^^<urn:type>          | "\\u002D5"^^<urn:type>
            "-e1"^^xsd:double         | "\\u002De1"^^<http://www.w3.org/2001/XMLSchema#double>
            "\\t=1\\"\\t=2\\n=3"      | "\\t=1\\"\\t=2\\n=3"
            "e1"^^xsd:double          | "e1"^^<http://www.w3.org/2001/XMLSchema#double>
            "E+1"^^xsd:double         | "E+1"^^<http://www.w3.org/2001/XMLSchema#double>
            "a=b"                     | "a=b"
            ""@en                     | ""@en
            "-5"                      | "-5"
            -5                        | -5
            """)
    void escapesFormulaInTsvAndPreservesTerm(String turtle, String expectedField) throws IOException {
        Node node = SSE.parseNode(turtle);
        byte[] encoding = TermEncoding.encodeNode(node);
        RdfTerm term = TermEncoding.decodeTerm(encoding, 0, encoding.length);

        byte[] body = writeRows(QueryForm.SELECT, ResultFormat.TSV, Stream.of(Map.of("object", term)))
                .readAllBytes();

        assertThat(body).asString(UTF_8).isEqualTo("?object\n" + expectedField + "\n");
        assertThat(parseColumn(ResultFormat.TSV, new ByteArrayInputStream(body)))
                .containsExactly(node);
    }

    @ParameterizedTest
    @CsvSource({
        "-,integer",
        "+,integer",
        "e1,double",
        "-E+1,double",
        "1,double",
        "1.,decimal",
        "-1.e1,double",
        "+.5,decimal"
    })
    void preservesNumberInTurtleAndTsv(String lexicalForm, String datatypeName) {
        RdfTerm term = RdfTerm.ofLiteral(lexicalForm, XSD.NS + datatypeName, null);
        for (ResultFormat format : List.of(ResultFormat.TURTLE, ResultFormat.TRIG)) {
            assertThat(writeAndParseGraph(format, Stream.of(createRow(PREDICATE, PREDICATE, term))).stream()
                            .map(Triple::getObject))
                    .containsExactly(TermEncoding.toNode(term));
        }
        assertThat(parseColumn(
                        ResultFormat.TSV,
                        writeRows(QueryForm.SELECT, ResultFormat.TSV, Stream.of(Map.of("object", term)))))
                .containsExactly(TermEncoding.toNode(term));
    }

    @Test
    void marksBlankNodeInCsv() throws IOException {
        InputStream body =
                writeRows(QueryForm.SELECT, ResultFormat.CSV, Stream.of(Map.of("object", RdfTerm.ofBlankNode("b7"))));
        assertThat(body.readAllBytes()).asString(UTF_8).isEqualTo("object\r\n_:b7\r\n");
    }

    @Test
    void writesEmptyTsvFieldForUnboundVariable() {
        ByteArrayOutputStream output = new ByteArrayOutputStream();
        TsvTableWriter.writeTable(
                List.of("a", "b", "c"), List.of(Map.of("b", PREDICATE)).iterator(), output);
        assertThat(output.toString(UTF_8)).isEqualTo("?a\t?b\t?c\n\t<https://pod.example/p>\t\n");
    }

    @Test
    void leavesJsonTableUnterminatedAfterFailure() {
        ByteArrayOutputStream output = new ByteArrayOutputStream();
        Stream<Map<String, RdfTerm>> rows = Stream.generate(() -> {
            throw new IllegalStateException("cannot decode the row");
        });
        assertThatThrownBy(() -> JsonTableWriter.writeTable(List.of("object"), rows.iterator(), output))
                .isInstanceOf(IllegalStateException.class);
        assertThat(output.toByteArray()).endsWith('[');
    }

    @ParameterizedTest
    @EnumSource(names = {"JSON", "XML"})
    void preservesDatatypeWithMarkup(ResultFormat format) {
        RdfTerm term = RdfTerm.ofLiteral("a", "urn:a&b\"/></binding></result><result><binding name='x", null);
        InputStream body = writeRows(QueryForm.SELECT, format, Stream.of(Map.of("object", term)));
        assertThat(parseColumn(format, body)).containsExactly(TermEncoding.toNode(term));
    }

    @ParameterizedTest
    @EnumSource(names = {"JSON_LD", "RDF_XML"})
    void writesLongChain(ResultFormat format) {
        int tripleCount = 5_000;
        Stream<Map<String, RdfTerm>> rows = IntStream.range(0, tripleCount)
                .mapToObj(index -> createRow(
                        RdfTerm.ofIri("urn:node:" + index), PREDICATE, RdfTerm.ofIri("urn:node:" + (index + 1))));
        assertThat(writeAndParseGraph(format, rows).size()).isEqualTo(tripleCount);
    }

    @Test
    void preservesPredicatesAndBlankNodesInRdfXml() {
        List<String> iris = List.of(
                RDF.uri + "type",
                RDF.uri + "_1",
                "https://pod.example/?a&b=c",
                "https://pod.example/1a-b.c",
                "https://pod.example/%C3%A9t\u00E9",
                "https://pod.example/xmlns",
                "urn:a:b");
        List<RdfTerm> nodes =
                Stream.of("0", "a:b", "a b").map(RdfTerm::ofBlankNode).toList();

        Graph graph = writeAndParseGraph(
                ResultFormat.RDF_XML,
                iris.stream().flatMap(iri -> nodes.stream().map(node -> createRow(node, RdfTerm.ofIri(iri), node))));

        assertThat(graph.stream())
                .hasSize(iris.size() * nodes.size())
                .allMatch(triple -> triple.getSubject().equals(triple.getObject()));
        assertThat(graph.stream().map(triple -> triple.getPredicate().getURI())).hasSameElementsAs(iris);
    }

    @Test
    void marksPartialJsonLdWithoutAddingTriple() throws IOException {
        JsonNode body = Json.MAPPER.readTree(writeRows(QueryForm.CONSTRUCT, ResultFormat.JSON_LD, Stream.empty()));
        assertThat(body.at("/@context/ltqStatus").asText()).isEqualTo("ltq:partial");
        assertThat(writeAndParseGraph(ResultFormat.JSON_LD, Stream.empty()).size())
                .isZero();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {"https://pod.example/1", RDF.uri + "li", RDF.uri + "about", "http://www.w3.org/2000/xmlns/a"})
    void refusesPredicateThatRdfXmlCannotRepresent(String iri) {
        RdfTerm predicate = RdfTerm.ofIri(iri);
        assertRefusedWithoutOutput(
                QueryForm.CONSTRUCT,
                ResultFormat.RDF_XML,
                createRow(predicate, predicate, predicate),
                iri.replace(RDF.uri, "rdf:"));
    }

    @ParameterizedTest
    @ValueSource(chars = {0, 1, 0x0B, 0x1B, 0xFFFE, 0xFFFF})
    void refusesCharacterThatXmlCannotRepresent(char character) {
        String text = "urn:a" + character;
        String detail = "U+%04X in a value of ?object".formatted((int) character);
        for (RdfTerm term :
                List.of(RdfTerm.ofLiteral(text, null, null), RdfTerm.ofLiteral("a", text, null), RdfTerm.ofIri(text))) {
            Map<String, RdfTerm> row = createRow(PREDICATE, PREDICATE, term);
            assertRefusedWithoutOutput(QueryForm.SELECT, ResultFormat.XML, row, detail);
            assertRefusedWithoutOutput(QueryForm.CONSTRUCT, ResultFormat.RDF_XML, row, detail);
        }
    }

    /** The long first row fills every buffer, so that a writer which fails only at {@code row} has left output. */
    private static void assertRefusedWithoutOutput(
            QueryForm form, ResultFormat format, Map<String, RdfTerm> row, String detail) {
        List<Map<String, RdfTerm>> rows =
                List.of(createRow(PREDICATE, PREDICATE, RdfTerm.ofLiteral("a".repeat(1 << 20), null, null)), row);
        ByteArrayOutputStream output = new ByteArrayOutputStream();
        assertThatThrownBy(() -> writeRows(form, format, rows, output))
                .isInstanceOf(LtqException.class)
                .hasMessageContaining(detail);
        assertThat(output.size()).isZero();
    }

    private static Map<String, RdfTerm> createRow(RdfTerm subject, RdfTerm predicate, RdfTerm object) {
        return Map.of("subject", subject, "predicate", predicate, "object", object);
    }

    private static List<Node> parseColumn(ResultFormat format, InputStream body) {
        return ResultsReader.create().lang(format.getLanguage()).build().readRowSet(body).stream()
                .map(row -> row.get("object"))
                .toList();
    }

    private static Graph writeAndParseGraph(ResultFormat format, Stream<Map<String, RdfTerm>> rows) {
        return RDFParser.source(writeRows(QueryForm.CONSTRUCT, format, rows))
                .lang(format.getLanguage())
                .checking(false)
                .toGraph();
    }

    private static InputStream writeRows(QueryForm form, ResultFormat format, Stream<Map<String, RdfTerm>> rows) {
        ByteArrayOutputStream output = new ByteArrayOutputStream();
        writeRows(form, format, rows.toList(), output);
        return new ByteArrayInputStream(output.toByteArray());
    }

    private static void writeRows(
            QueryForm form, ResultFormat format, List<Map<String, RdfTerm>> rows, ByteArrayOutputStream output) {
        QueryEvent.Accepted accepted = new QueryEvent.Accepted(
                "id", form, List.of("object"), false, List.of(), Reachability.ofRule(Reachability.Rule.NONE));
        ResultWriter.writeResults(accepted, Completeness.PARTIAL, rows::stream, format.getLanguage(), output);
    }
}
