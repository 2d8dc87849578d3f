package io.ltq.engine.evaluation;

import static io.ltq.engine.evaluation.EvaluationDriver.startQuery;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Behavior that neither the W3C suite nor the random queries cover, or that SPARQL leaves to the engine. */
class SemanticsTest {
    @ParameterizedTest
    @CsvSource(delimiterString = "=>", textBlock = """
            { ?s :q ?n FILTER(?n > ?min) } UNION { FILTER(?min = 9) }                    => :a,:c
            ?s :q ?n MINUS { ?s :q 1 }                                                   => :b
            BIND(5 AS ?min)                                                              => :b
            { SELECT ?s { ?s :q ?min } }                                                 => :a,:b
            { SELECT ?s ?n { ?s :q ?n } ORDER BY ?n LIMIT 1 } FILTER(?n < ?min)          => :a,:b
            { SELECT ?s (COUNT(*) AS ?n) { ?s :q [] } GROUP BY ?s } FILTER(?n = ?min)    => :a
            { SELECT (COUNT(*) AS ?n) { [] :absent [] } } FILTER(?n + 9 = ?min)          => :c
            ?s :q ?n FILTER NOT EXISTS { ?s :q ?m FILTER(?m > ?min) }                    => :b
            ?s :q* 3                                                                     => :a
            """)
    void substitutesOuterValuesInExists(String pattern, String expected) {
        EvaluationDriver driver = startQuery("SELECT ?s { ?s :min ?min FILTER EXISTS { " + pattern + " } }")
                .readDocument(":a :min 2 . :b :min 5 . :c :min 9 .")
                .readDocument(":a :q 1, 3 . :b :q 4 .");
        assertThat(driver.finishQuery().formatRows()).containsExactlyInAnyOrder(expected.split(","));
    }

    /** ARQ evaluates the right operand with {@code ?o} unbound and returns no row. */
    @Test
    void substitutesOuterValuesInRightOperandOfMinusInExists() {
        EvaluationDriver driver = startQuery(
                        "SELECT ?s { ?s :p ?o FILTER EXISTS { ?s :q ?n MINUS { [] :r ?n ; :p ?o } } }")
                .readDocument(":a :p 1 ; :q 3 . :b :p 2 ; :q 3 ; :r 3 .");
        assertThat(driver.finishQuery().formatRows()).containsExactly(":a");
    }

    /** Textual substitution (SPARQL 1.1, section 18.6) would leave the operands disjoint and also return {@code :b}. */
    @Test
    void countsOuterVariableInBothOperandsOfMinusAsShared() {
        EvaluationDriver driver = startQuery("SELECT ?s { ?s :p ?o FILTER EXISTS { ?s :p [] MINUS { ?s :q ?o } } }")
                .readDocument(":a :p 1 ; :q 2 . :b :p 1 ; :q 1 .");
        assertThat(driver.finishQuery().formatRows()).containsExactly(":a");
    }

    /** As in SPARQL 1.1. Counting the outer {@code ?s} as shared by both operands would return no row. */
    @Test
    void ignoresMinusWithoutSharedVariableInExists() {
        EvaluationDriver driver = startQuery("SELECT ?s { ?s :p [] FILTER EXISTS { ?s :p [] MINUS { ?other :q [] } } }")
                .readDocument(":a :p 1 . :b :q 1 .");
        assertThat(driver.finishQuery().formatRows()).containsExactly(":a");
    }

    /** ARQ applies LIMIT with {@code ?s} unbound and returns only {@code :a}. */
    @Test
    void substitutesOuterValuesBeforeLimitOfSubqueryInExists() {
        EvaluationDriver driver = startQuery(
                        "SELECT ?s { ?s :p [] FILTER EXISTS { ?s :p [] { SELECT ?s { ?s :q [] } ORDER BY ?s LIMIT 1 } } }")
                .readDocument(":a :p 1 ; :q 1 . :b :p 1 ; :q 1 . :c :p 1 .");
        assertThat(driver.finishQuery().formatRows()).containsExactlyInAnyOrder(":a", ":b");
    }

    @Test
    void optionalJoinsEarlierRowsOnceWithEachLaterRowOfTheSameKey() {
        EvaluationDriver driver = startQuery(
                        "SELECT ?user { ?s :tag ?tag OPTIONAL { ?s :like ?like . ?like :by ?user } }")
                .readDocument(":a :like :first . :first :by :alice . :untagged :like :second . :second :by :bob .")
                .readDocument(":a :tag 1, 2 . :unliked :tag 3 .")
                .readDocument(":a :like :second .");
        assertThat(driver.finishQuery().formatRows())
                .containsExactlyInAnyOrder(":alice", ":alice", ":bob", ":bob", "-");
    }

    @ParameterizedTest
    @CsvSource(delimiterString = "=>", textBlock = """
            REGEX("a|b)", "^a[|]b[)]$")                          => true
            REGEX("(", "[]|)]")                                  => false
            REGEX("$^|", "\\\\$\\\\^\\\\|")                      => true
            REGEX("abab", "^(ab)\\\\1$")                         => true
            REGEX("An apple", "(?i)\\\\bAPPLE\\\\b")             => true
            REGEX("aaé", "^a{2}\\\\p{L}{1,2}$")                  => true
            REGEX("a b", "a \\\\s b", "x")                         => true
            REGEX("a|(", "a|(", "q")                             => true
            REGEX("a", ".*a", "q")                               => false
            REGEX("ba", ".*+a")                                  => false
            REGEX("ba", ".*a.*")                             => true
            REGEX("a", CONCAT("(", "a"))                         => -
            REPLACE("abc"@en, "(a|x)(b)", "$2$1")                => "bac"@en
            COALESCE(REPLACE("abc", "b", "$"), "error")          => "error"
            STRDT("x", :unknown) = "x"^^:unknown                 => true
            "P99999999999Y"^^xsd:duration + 1                    => -
            STR(NOW())                                           => "2023-11-14T22:13:20Z"
            IRI("relative")                                      => <https://base.invalid/relative>
            """)
    void evaluatesExpression(String expression, String expected) {
        assertThat(startQuery("SELECT (" + expression + " AS ?v) {}")
                        .finishQuery()
                        .formatRows())
                .containsExactly(expected);
    }

    @Test
    void groupsByExpressionUnderNameOfPatternVariable() {
        EvaluationDriver driver = startQuery(
                        "SELECT ?tag (COUNT(DISTINCT ?tag) AS ?n) { [] :tag ?tag } GROUP BY (LCASE(?tag) AS ?tag)")
                .readDocument(":a :tag 'RDF', 'Rdf', 'rdf', 'Java', 1 .");

        assertThat(driver.finishQuery().formatRows()).containsExactlyInAnyOrder("\"rdf\" 3", "\"java\" 1", "- 1");
    }

    @ParameterizedTest
    @CsvSource(delimiterString = "=>", textBlock = """
            ?age > ?own                   => -
            !BOUND(?own)                  => :b,:c
            NOT EXISTS { ?f :owns ?own }  => :c
            """)
    void hidesOuterVariablesFromFilterOfStarSubquery(String condition, String expected) {
        EvaluationDriver driver = startQuery(
                        "SELECT ?f { :a :own ?own OPTIONAL { SELECT * { ?f :age ?age FILTER(" + condition + ") } } }")
                .readDocument(":a :own 30 . :b :age 20 ; :owns 1 . :c :age 40 .");

        assertThat(driver.finishQuery().formatRows()).containsExactlyInAnyOrder(expected.split(","));
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "LIMIT 5"})
    void createsBlankNodeOfShortConstruct(String modifier) {
        EvaluationDriver driver = startQuery("CONSTRUCT WHERE { :a :address [ :city ?city ] } " + modifier)
                .readDocument(":a :address :home . :home :city 'Graz' .");

        assertThat(driver.finishQuery().getRows())
                .hasSize(2)
                .allMatch(row -> row.get(0).isBlank() || row.get(2).isBlank());
    }

    @Test
    void ordersDateTimesByInstant() {
        EvaluationDriver driver =
                startQuery("SELECT ?s { ?s :date ?d } ORDER BY ?d").readDocument("""
                :third :date "2024-01-01T11:00:00.0002Z"^^xsd:dateTime .
                :first :date "2024-01-01T12:00:00+02:00"^^xsd:dateTime .
                :fourth :date "2024-01-01T11:30:00"^^xsd:dateTime .
                :second :date "2024-01-01T11:00:00.0001Z"^^xsd:dateTime .
                """);
        assertThat(driver.formatRows()).containsExactly(":first", ":second", ":third", ":fourth");
    }

    @Test
    void ordersAndComparesUnusualLiterals() {
        String list = "^^<http://w3id.org/awslabs/neptune/SPARQL-CDTs/List>";
        List<String> literals = List.of(
                "'[1]'" + list,
                "'[2]'" + list,
                "'NaN'^^xsd:double",
                "'x'^^xsd:integer",
                "9".repeat(2_000),
                "1",
                "'P1M'^^xsd:duration",
                "'P30D'^^xsd:duration",
                "'2024'^^xsd:gYear",
                "'2024-01-01'^^xsd:date",
                "'2024-01-01T24:00:00'^^xsd:dateTime",
                "'2024-01-01T00:00:00Z'^^xsd:dateTimeStamp",
                "'a'@en",
                "[]");
        EvaluationDriver driver = startQuery("SELECT ?x (?x < ?y || ?x = ?y AS ?v) { :a :p ?x, ?y } ORDER BY ?x")
                .readDocument(":a :p " + String.join(", ", literals) + " .");
        assertThat(driver.getRows().size()).isEqualTo(literals.size() * literals.size());
    }

    @ParameterizedTest
    @CsvSource({":absent :p*/:q* ?z, 1", ":absent :p* ?y . ?y :q* ?z, 0", ":a :p* ?y . ?y :q* ?z, 1"})
    void matchesEmptyPathBetweenVariablesOnlyAtGraphNodes(String pattern, int expectedRowCount) {
        assertThat(startQuery("SELECT ?z { " + pattern + " }")
                        .readDocument(":a :r :b .")
                        .finishQuery()
                        .getRows())
                .hasSize(expectedRowCount);
    }

    @Test
    void concatenatesInTheOrderOfSubquery() {
        EvaluationDriver driver =
                startQuery("SELECT (GROUP_CONCAT(?n) AS ?all) { SELECT ?n { :a :p ?n } ORDER BY DESC(?n) }");
        assertThat(driver.readDocument(":a :p 2, 3, 1 .").finishQuery().formatRows())
                .containsExactly("\"3 2 1\"");
    }

    @Test
    void restrictsGraphsToDatasetClauses() {
        EvaluationDriver driver = startQuery(
                        "SELECT ?g ?o FROM :d0 FROM NAMED :d1 { { :a :p ?o } UNION { GRAPH ?g { :a :p ?o } } }")
                .readDocument(":a :p 0 .")
                .readDocument(":a :p 1 .")
                .readDocument(":a :p 2 .");
        assertThat(driver.finishQuery().formatRows()).containsExactlyInAnyOrder("- 0", ":d1 1");
    }

    @Test
    void describesResourcesWithTheirBlankNodes() {
        EvaluationDriver driver = startQuery("DESCRIBE ?s :c { ?s :kind :k }")
                .readDocument(":a :kind :k ; :p _:x, :b . _:x :q _:y . _:y :q _:x . :b :omitted 1 . :c :r 2 .");
        assertThat(driver.finishQuery().getRows())
                .extracting(row -> row.get(1).getLocalName())
                .containsExactlyInAnyOrder("kind", "p", "p", "q", "q", "r");
    }

    @Test
    void treatsPropertyFunctionAsPlainPredicate() {
        EvaluationDriver driver = startQuery("SELECT ?m { ?list <http://jena.apache.org/ARQ/list#member> ?m }")
                .readDocument(":a :p (1 2) ; <http://jena.apache.org/ARQ/list#member> 3 .");
        assertThat(driver.finishQuery().formatRows()).containsExactly("3");
    }
}
