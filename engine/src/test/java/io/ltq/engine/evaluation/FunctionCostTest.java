package io.ltq.engine.evaluation;

import static io.ltq.engine.evaluation.EvaluationDriver.startQuery;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.jena.graph.NodeFactory;
import org.apache.jena.graph.Triple;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** No value of a document makes one call slow. Each case takes under a second, and many minutes if a call is not linear. */
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class FunctionCostTest {
    private static final int TEXT_LENGTH = 1_500_000;

    @ParameterizedTest
    @ValueSource(strings = {"?x", "?x < ?y", "?x = ?y", "?x IN (?y)", "NOW() + ?x", "NOW() - ?x < ?y", "?x - ?y < ?x"})
    void computesWithLargeDurationsAndYears(String expression) {
        String values = IntStream.range(0, 20)
                .mapToObj(index ->
                        "'P21474830%02dD'^^xsd:duration, '58%1$03d-01-01T00:00:00Z'^^xsd:dateTime".formatted(index))
                .collect(Collectors.joining(", "));
        EvaluationDriver driver = startQuery("SELECT (" + expression + " AS ?v) { :a :p ?x, ?y } ORDER BY ?v")
                .readDocument(":a :p " + values + " .");

        assertThat(driver.finishQuery().getRows()).hasSize(40 * 40);
    }

    @ParameterizedTest
    @MethodSource("listStringCalls")
    void computesWithLongStrings(String call) {
        for (String unit : List.of("\u03A3", "\u03A3'", "\u0130", "\u00DF", "a/../", "../", "a-", "%41", " ", "9")) {
            EvaluationDriver driver = startQuery("SELECT (isLiteral(" + call + ") AS ?v) { ?s :p ?x }");
            Triple triple = Triple.create(
                    NodeFactory.createBlankNode(),
                    NodeFactory.createURI("http://example.org/p"),
                    NodeFactory.createLiteralString(unit.repeat(TEXT_LENGTH / unit.length())));
            driver.addDocument("http://example.org/d0", List.of(triple));

            assertThat(driver.finishQuery().getRows()).hasSize(1);
        }
    }

    static Stream<String> listStringCalls() {
        return Stream.of(
                        Stream.of(
                                        "LCASE",
                                        "UCASE",
                                        "IRI",
                                        "BNODE",
                                        "STRLEN",
                                        "MD5",
                                        "SHA512",
                                        "xsd:decimal",
                                        "xsd:anyURI")
                                .map(name -> name + "(?x)"),
                        Stream.of("STRLANG", "LANGMATCHES", "STRSTARTS", "STRENDS", "STRAFTER", "CONCAT", "sameTerm")
                                .map(name -> name + "(?x, ?x)"),
                        Stream.of(
                                "SUBSTR(?x, 1000000, 5)",
                                "ENCODE_FOR_URI(SUBSTR(?x, 1000000 + 200000))",
                                "STRDT(?x, xsd:integer) + 1",
                                "IRI(CONCAT('http://a/', ?x))",
                                "?x < ?x"))
                .flatMap(calls -> calls);
    }
}
