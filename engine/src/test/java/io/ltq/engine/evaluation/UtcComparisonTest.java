package io.ltq.engine.evaluation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** COALESCE hides an operand from the comparison of bytes, so its result is that of the general comparison. */
class UtcComparisonTest {
    private static final String TERMS = """
            '2026-03-01T12:00:00Z'^^xsd:dateTime '2026-03-01T12:00:00.000Z'^^xsd:dateTime
            '2026-03-01T12:00:00.001Z'^^xsd:dateTime '2026-03-01T11:59:59.999Z'^^xsd:dateTime
            '1969-12-31T23:59:59.500Z'^^xsd:dateTime '1970-01-01T00:00:00Z'^^xsd:dateTime
            '2026-03-01T14:00:00+02:00'^^xsd:dateTime '2026-02-30T12:00:00Z'^^xsd:dateTime
            '2026-03-01T12:00:00Z' 1 UNDEF""";

    @ParameterizedTest
    @ValueSource(strings = {"<", "<=", ">", ">="})
    void agreesWithGeneralComparison(String operator) {
        for (String second : List.of("?y", "'2026-03-01T12:00:00Z'^^xsd:dateTime")) {
            assertThat(compareTerms("?x " + operator + " " + second))
                    .hasSize(121)
                    .isEqualTo(compareTerms("COALESCE(?x) " + operator + " " + second));
        }
    }

    private static List<String> compareTerms(String comparison) {
        return EvaluationDriver.startQuery("SELECT ?x ?y (%s AS ?result) { VALUES ?x { %s } VALUES ?y { %2$s } }"
                        .formatted(comparison, TERMS))
                .finishQuery()
                .formatRows();
    }
}
