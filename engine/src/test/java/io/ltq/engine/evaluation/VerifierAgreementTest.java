package io.ltq.engine.evaluation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import org.apache.jena.graph.Node;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The verifier's corrections of ARQ share no code with the engine, and must give the same terms. */
class VerifierAgreementTest {
    private static final String TERMS = """
            007 -0.50 0 3 1e7 1.5e0 -0e0 2.5e-7 "0.1"^^xsd:float "INF"^^xsd:double "NaN"^^xsd:double true "0"^^xsd:boolean
            " 12 " "1.50" "true" "P1D" "2020-02-29" "x" "1"@en :iri "x"^^xsd:integer
            "2020-01-31T23:30:05.250+00:00"^^xsd:dateTime "1999-12-31T24:00:00"^^xsd:dateTime
            "2020-03-01T01:00:00-05:30"^^xsd:dateTime "2020-02-29"^^xsd:date "2019-01-01+02:00"^^xsd:date
            "23:00:00Z"^^xsd:time "01:02:03.5"^^xsd:time "2020"^^xsd:gYear "--02-29"^^xsd:gMonthDay
            "P1Y2DT36H"^^xsd:duration "-P1M"^^xsd:duration "PT0.5S"^^xsd:dayTimeDuration "-P3D"^^xsd:dayTimeDuration
            "P14M"^^xsd:yearMonthDuration "PT0S"^^xsd:duration""";

    @ParameterizedTest
    @ValueSource(
            strings = {
                "string",
                "boolean",
                "integer",
                "int",
                "decimal",
                "double",
                "float",
                "dateTime",
                "date",
                "time",
                "gYear",
                "gMonthDay",
                "duration",
                "dayTimeDuration",
                "yearMonthDuration"
            })
    void agreesOnCast(String datatype) {
        assertSameRows("SELECT ?a (xsd:" + datatype + "(?a) AS ?value) { VALUES ?a { " + TERMS + " } }");
    }

    @ParameterizedTest
    @ValueSource(strings = {"+", "-", "*", "/"})
    void agreesOnArithmetic(String operator) {
        assertSameRows("SELECT ?a ?b (?a " + operator + " ?b AS ?value) { VALUES ?a { " + TERMS + " } VALUES ?b { "
                + TERMS + " } }");
    }

    @ParameterizedTest
    @ValueSource(strings = {"YEAR", "MONTH", "DAY", "HOURS", "MINUTES", "SECONDS", "ROUND", "!"})
    void agreesOnFunction(String name) {
        assertSameRows("SELECT ?a (" + name + "(?a) AS ?value) { VALUES ?a { " + TERMS + " } }");
    }

    private static void assertSameRows(String query) {
        List<List<Node>> expected = new ArqOracle(EvaluationDriver.PREFIXES + query).computeRows(Map.of(), List.of());

        assertThat(EvaluationDriver.startQuery(query).finishQuery().getRows())
                .containsExactlyInAnyOrderElementsOf(expected);
    }
}
