package io.ltq.engine.evaluation;

import static io.ltq.engine.evaluation.EvaluationDriver.startQuery;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.params.provider.Arguments.arguments;

import io.ltq.api.ErrorCode;
import io.ltq.api.LtqException;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.jena.datatypes.TypeMapper;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Refusals, limits and slicing. */
class UntrustedQueryTest {
    @ParameterizedTest(name = "{index}: {2}")
    @MethodSource("listRefusedQueries")
    void refusesQueryAtCompilation(String query, ErrorCode code, String detail) {
        assertFails(() -> QueryPlan.compile(query), code, detail);
    }

    static Stream<Arguments> listRefusedQueries() {
        ErrorCode invalid = ErrorCode.INVALID_QUERY;
        ErrorCode unsupported = ErrorCode.UNSUPPORTED_QUERY;
        ErrorCode tooLarge = ErrorCode.REQUEST_TOO_LARGE;
        return Stream.of(
                arguments("", invalid, "line 1, column 1: unexpected end of the query"),
                arguments("SELECT *\r\n{ ?s ?p }", invalid, "line 2, column 9: unexpected \"}\""),
                arguments("SELECT *\n{ ?s ex:p ?o }", invalid, "line 2, column 6: Unresolved prefixed name"),
                arguments("SELECT *\n{ ?s ?p 'open }", invalid, "line 2, column 9: the string has no closing quote"),
                arguments(
                        "PREFIX : <a:>\r\n\r\n\tSELCT * {}", invalid, "line 3, column 2: unexpected \"SELCT\", which"),
                arguments("ASKK {}", invalid, "line 1, column 1: unexpected \"ASKK\""),
                arguments("ASK { ?s ?p alice", invalid, "line 1, column 13: unexpected \"alice\""),
                arguments("ASK\n{\u00A0}", invalid, "line 2, column 2: unexpected character U+00A0 (NO-BREAK SPACE)"),
                arguments(
                        "ASK { ?s ?p \u201Ca\u201D }", invalid, "column 13: unexpected character U+201C (LEFT DOUBLE"),
                arguments("ASK { ?s ?p ?o & }", invalid, "line 1, column 16: unexpected \"&\""),
                arguments("ASK { ?s ?p 'a\\d' }", invalid, "column 13: the string has no closing quote, or an invalid"),
                arguments("ASK { <a:b c> ?p ?o }", invalid, "line 1, column 7: the IRI has no closing"),
                arguments("SELECT * { ?s ?p '\\uZZZZ' }", invalid, "line 1, column 19: a Unicode escape needs four"),
                arguments("SELECT * { <me> ?p ?o }", invalid, "line 1, column 12: relative IRI <me> needs a BASE"),
                arguments("SELECT ?o { ?s ?p ?o } GROUP BY ?s", invalid, "Non-group key variable"),
                arguments("ASK { FILTER REGEX('a', '(') }", invalid, "Unclosed group"),
                arguments("INSERT DATA { <a:s> <a:p> 1 }", unsupported, "SPARQL Update"),
                arguments("ASK { SERVICE SILENT <a:s> {} }", unsupported, "SERVICE"),
                arguments("ASK { FILTER EXISTS { SERVICE ?s {} } }", unsupported, "SERVICE"),
                arguments("ASK { FILTER <java:java.lang.Object>() }", unsupported, "<java:java.lang.Object>"),
                arguments("ASK { FILTER <http://jena.apache.org/ARQ/function#wait>(1) }", unsupported, "#wait>"),
                arguments("ASK { FILTER <http://jena.apache.org/ARQ/jsFunction#f>(1) }", unsupported, "jsFunction#f>"),
                arguments("SELECT (<http://jena.apache.org/ARQ/function#stdev>(1) AS ?v) {}", unsupported, "#stdev>"),
                arguments("ASK {}" + " ".repeat(300_000), tooLarge, "the limit is 262144"),
                arguments("ASK " + "{".repeat(100_000), tooLarge, "nested more than 64"),
                arguments("ASK { FILTER(1" + " +1".repeat(50_000) + ") }", tooLarge, "more than 500 operators"),
                arguments("ASK { " + "OPTIONAL {}".repeat(10_000) + " }", tooLarge, "more than 500 operators"),
                arguments("ASK { ?s a" + "/a".repeat(50_000) + " ?o }", tooLarge, "more than 500 operators"),
                arguments("ASK { " + "?s a 1. ".repeat(30_000) + " }", tooLarge, "more than 10000 tokens"),
                arguments("ASK { " + "?s a 1. ".repeat(2_490) + " }", tooLarge, "more than 2000 triple patterns"),
                arguments("ASK { ?s a []" + ",[]".repeat(1_500) + " }", tooLarge, "more than 1000 variables"),
                arguments("ASK { FILTER(" + "9".repeat(200_000) + ") }", tooLarge, "more than 1000 characters"),
                arguments(
                        "ASK { FILTER REGEX('', '" + "a".repeat(200_000) + "') }",
                        tooLarge,
                        "more than 2000 characters"));
    }

    @ParameterizedTest(name = "{index}")
    @MethodSource("listDeepQueries")
    void evaluatesQueryJustWithinLimits(String pattern) {
        assertThat(startQuery("ASK { " + pattern + " }")
                        .readDocument(":a :p :a .")
                        .finishQuery()
                        .getRows())
                .hasSize(1);
    }

    static Stream<String> listDeepQueries() {
        return Stream.of(
                "FILTER(1" + " + 1".repeat(495) + ")",
                "?s :p ?o " + "OPTIONAL { ?s :p ?o }".repeat(495),
                "{}" + " UNION { ?s :p ?o }".repeat(495),
                ":a :p" + "/:p".repeat(495) + " ?o",
                ":a " + "(".repeat(60) + ":p" + ")*".repeat(60) + " ?o",
                "?s :p ?o FILTER EXISTS { ".repeat(60) + "}".repeat(60),
                "?s :p ?o OPTIONAL { FILTER EXISTS { ".repeat(30) + "}}".repeat(30),
                "SELECT * { ".repeat(60) + "?s :p ?o" + "}".repeat(60),
                "VALUES (?n) { " + "(-1) ".repeat(20_000) + "}");
    }

    @ParameterizedTest(name = "{index}: {2}")
    @MethodSource("listRunawayPatterns")
    void stopsRunawayExpression(String pattern, ErrorCode code, String detail) {
        assertFails(startQuery("ASK { " + pattern + " }")::finishQuery, code, detail);
    }

    static Stream<Arguments> listRunawayPatterns() {
        ErrorCode cpu = ErrorCode.CPU_LIMIT_EXCEEDED;
        ErrorCode memory = ErrorCode.MEMORY_LIMIT_EXCEEDED;
        String millionCharacters = chainBindings("'a'", "CONCAT(?v, ?v)", 20);
        return Stream.of(
                arguments("FILTER REGEX('" + "a".repeat(60) + "', '(.*a){20}\\\\1b')", cpu, "character operations"),
                arguments(
                        "FILTER(REPLACE('" + "a".repeat(60) + "', '(.*a){20}\\\\1b', '') || true)",
                        cpu,
                        "character operations"),
                arguments("FILTER REGEX('', '" + "(a?|b?)".repeat(60) + "(?!)')", cpu, "character operations"),
                arguments("FILTER REGEX('', '(^{2000000000}){2000000000}')", cpu, "character operations"),
                arguments(millionCharacters + "FILTER CONTAINS(?v20, CONCAT(?v19, 'b'))", cpu, "character operations"),
                arguments(millionCharacters + "FILTER REGEX(?v20, '(a|b)*\\\\1c')", memory, "repeats a group"),
                arguments(millionCharacters + "FILTER(REPLACE(?v20, 'a', ?v20))", memory, "REPLACE produces"),
                arguments(chainBindings("'a'", "CONCAT(?v, ?v)", 60), memory, "CONCAT produces"));
    }

    @ParameterizedTest
    @CsvSource(delimiterString = "=>", textBlock = """
            REGEX(?text, "(.*)Graz(.*)")                                    => false
            REGEX(CONCAT(?text, "Graz"), "^(\\\\w+ )*Graz")                 => true
            REGEX(?text, "^(\\\\w+ )*Graz")                                 => false
            REGEX(?text, "(.*m){20}x", "i")                                 => false
            REPLACE(CONCAT(?text, "Graz."), "^(\\\\w+ )*(G.*)", "$2$1")     => "Graz.ipsum "
            STRLEN(REPLACE(CONCAT("a1 ", ?text, "b2"), "[a-z ]*x|\\\\d", "")) => 393219
            """)
    void matchesLongTextWithoutBacktracking(String expression, String expected) {
        String bindings = chainBindings("'lorem ipsum '", "CONCAT(?v, ?v)", 15);
        EvaluationDriver driver =
                startQuery("SELECT (" + expression + " AS ?result) { " + bindings + " BIND(?v15 AS ?text) }");

        assertThat(driver.finishQuery().formatRows()).containsExactly(expected);
    }

    @Test
    void evaluatesRunawayPatternsThatHaveNoBackReference() {
        String text = "'" + "a".repeat(60) + "'";
        EvaluationDriver driver = startQuery("SELECT (REGEX(" + text + ", '(.*a){20}b') || REPLACE(" + text
                + ", '(.*a){20}b', '') != " + text + " || REGEX(?v20, '(a|b)*c') AS ?found) { "
                + chainBindings("'a'", "CONCAT(?v, ?v)", 20) + " }");

        assertThat(driver.finishQuery().formatRows()).containsExactly("false");
    }

    @Test
    void searchesTextOfLargestDocument() {
        EvaluationDriver driver =
                startQuery("SELECT (CONTAINS(LCASE(?text), 'graz') || REGEX(?text, 'Graz') AS ?v) { ?s :p ?text }");
        driver.addDocument(
                "http://example.org/d0",
                EvaluationDriver.parseTurtle(":a :p '" + "lorem ipsum ".repeat(2_700_000) + "' ."));

        assertThat(driver.finishQuery().formatRows()).containsExactly("false");
    }

    @Test
    void chargesForLengthOfCharacterClass() {
        String members = IntStream.range(0, 900)
                .mapToObj(index -> Character.toString(0x4E00 + 2 * index))
                .collect(Collectors.joining());
        EvaluationDriver driver =
                startQuery("ASK { FILTER REGEX('" + "\u0416".repeat(10_000) + "', '[" + members + "]') }");

        assertThat(driver.finishQuery().getEvaluator().getStepCount()).isGreaterThan(10_000L * 900 / 64 / 8);
    }

    @Test
    void searchesLongTextWithLeadingWildcard() {
        String bindings = chainBindings("'a'", "CONCAT(?v, ?v)", 18);
        EvaluationDriver driver = startQuery("SELECT (REGEX(?v18, '.*b.*') AS ?found) { " + bindings + " }");
        assertThat(driver.finishQuery().formatRows()).containsExactly("false");
    }

    @Test
    void raisesExpressionErrorOnNumericOverflow() {
        EvaluationDriver driver = startQuery("SELECT ?v2 ?v60 { " + chainBindings("10", "?v * ?v", 60) + " }");
        assertThat(driver.finishQuery().formatRows()).containsExactly("10000 -");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT * { ?a :p ?b . ?c :p ?d . ?e :p ?f }",
                "SELECT * { ?a :p ?b . ?c :p ?d . ?e :p ?f FILTER(?b + ?d + ?f < 0) }",
                "SELECT * { ?a :p ?b OPTIONAL { ?c :p ?d FILTER(?b + ?d < 0) } }",
                "SELECT (COUNT(*) AS ?n) { ?a :p ?b . ?c :p ?d }",
                "SELECT * { ?a (:p|^:p)+ ?b }"
            })
    void suspendsLargeJoinWithinStepBudget(String query) {
        EvaluationDriver driver = startWithThousandTriples(query);
        for (int sliceCount = 1; sliceCount <= 200; sliceCount++) {
            assertThat(driver.getEvaluator().runSlice(100)).isTrue();
            assertThat(driver.getRows().size()).isLessThanOrEqualTo(100 * sliceCount);
        }
    }

    @Test
    void accountsForBufferedRows() {
        EvaluationDriver driver = startWithThousandTriples("SELECT * { ?a :p ?b . ?c :p ?d } ORDER BY ?b OFFSET 1");
        assertThat(driver.runUntilIdle(10_000).getEvaluator().getRetainedBytes())
                .isGreaterThan(1_000_000L * 4 * Integer.BYTES);
    }

    @Test
    void dropsRowsBeyondTopK() {
        EvaluationDriver driver =
                startWithThousandTriples("SELECT ?b ?d { ?a :p ?b . ?c :p ?d } ORDER BY ?b ?d LIMIT 2");
        assertThat(driver.finishQuery().formatRows()).containsExactly("0 0", "0 1");
        assertThat(driver.getEvaluator().getRetainedBytes()).isLessThan(1_000_000);
    }

    @Test
    void acceptsByteOrderMarkAndCrLf() {
        assertThat(QueryPlan.compile("\uFEFF# comment\r\nselect ?s\r\n{ ?s ?p ?o }\r\n")
                        .getVariables())
                .containsExactly("s");
    }

    @Test
    void registersNoDatatypeGlobally() {
        EvaluationDriver driver =
                startQuery("SELECT ?v { VALUES ?t { 'x'^^:first } BIND(STRDT(STR(?t), :second) AS ?v) }");
        assertThat(driver.finishQuery().formatRows()).containsExactly("\"x\"^^:second");
        assertThat(TypeMapper.getInstance().getTypeByName("http://example.org/first"))
                .isNull();
        assertThat(TypeMapper.getInstance().getTypeByName("http://example.org/second"))
                .isNull();
    }

    private static EvaluationDriver startWithThousandTriples(String query) {
        EvaluationDriver driver = startQuery(query);
        String turtle =
                IntStream.range(0, 1_000).mapToObj(String::valueOf).collect(Collectors.joining(", ", ":a :p ", " ."));
        driver.addDocument("http://example.org/d0", EvaluationDriver.parseTurtle(turtle));
        return driver;
    }

    /** Binds ?v0 to {@code first}, and ?v1 to ?v{@code count} to {@code step} with ?v as the previous variable. */
    private static String chainBindings(String first, String step, int count) {
        return IntStream.range(0, count)
                .mapToObj(index -> "BIND(" + step.replace("?v", "?v" + index) + " AS ?v" + (index + 1) + ")")
                .collect(Collectors.joining(" ", "BIND(" + first + " AS ?v0) ", " "));
    }

    private static void assertFails(Runnable action, ErrorCode code, String detail) {
        assertThatThrownBy(action::run)
                .hasMessageContaining(detail)
                .isInstanceOfSatisfying(
                        LtqException.class,
                        failure -> assertThat(failure.getCode()).isEqualTo(code));
    }
}
