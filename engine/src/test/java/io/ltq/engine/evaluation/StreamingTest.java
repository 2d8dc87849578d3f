package io.ltq.engine.evaluation;

import static io.ltq.engine.evaluation.EvaluationDriver.startQuery;
import static io.ltq.engine.rdf.TermDictionary.NONE;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.jena.graph.Node;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** When rows are emitted, which the comparison with ARQ does not check. */
class StreamingTest {
    private static final String DATA = ":a :p :b ; :q :c ; :r 1 . :c :r 2 . :x :p :y .";

    @ParameterizedTest
    @CsvSource(delimiterString = "=>", textBlock = """
            SELECT ?s { ?s :p ?o }                                                   => 2 => 2
            SELECT DISTINCT ?s { ?s ?p ?o } ORDER BY DESC(?s)                        => 3 => 3
            SELECT ?s { ?s :p ?o } ORDER BY STR(?o)                                  => 2 => 2
            SELECT ?s { { SELECT DISTINCT ?s { ?s :p ?o } ORDER BY ?o } }            => 2 => 2
            SELECT ?o { :a (:q|:r)* ?o }                                             => 4 => 4
            SELECT * { GRAPH ?g { ?s :p ?o OPTIONAL { ?s :q ?c } } }                 => 1 => 2
            SELECT * { ?s :p ?o OPTIONAL { ?s :q ?c } OPTIONAL { ?s :r ?n } }        => 1 => 2
            SELECT * { ?s :p ?o OPTIONAL { ?s :q ?c OPTIONAL { ?c :r ?n } } }        => 1 => 2
            SELECT * { ?s :p ?o OPTIONAL { ?s :q ?c FILTER EXISTS { ?s ?p ?o } } }   => 1 => 2
            SELECT ?s { ?s :p ?o FILTER EXISTS { ?s :q ?c FILTER(?c != ?o) } }       => 1 => 1
            SELECT ?s { ?s :p ?o FILTER(EXISTS { ?s :z ?c } || ?o = :y) }            => 1 => 1
            SELECT ?e { ?s :p ?o BIND(EXISTS { ?s :q ?c } AS ?e) }                   => 1 => 2
            SELECT (NOW() AS ?now) { ?s :p ?o }                                      => 2 => 2
            CONSTRUCT { ?o :inverse ?s } { ?s ?p ?o }                                => 3 => 3
            DESCRIBE :a                                                              => 3 => 3
            SELECT ?s { ?s :p ?o FILTER NOT EXISTS { ?s :q ?c } }                    => 0 => 1
            SELECT ?s { ?s :p ?o MINUS { ?s :q ?c } }                                => 0 => 1
            SELECT ?s { ?s :p ?o } ORDER BY ?s LIMIT 1                               => 0 => 1
            SELECT ?s { ?s :p ?o } OFFSET 1                                          => 0 => 1
            SELECT ?s { { SELECT ?s { ?s :p ?o } LIMIT 1 } ?s :p ?o }                => 0 => 1
            SELECT DISTINCT ?s { ?s :p ?o } ORDER BY ?o                              => 0 => 2
            SELECT (COUNT(*) AS ?n) { ?s :p ?o }                                     => 0 => 1
            SELECT ?s { ?s :p ?o FILTER(RAND() < 2) }                                => 0 => 2
            SELECT * { ?s :p ?o OPTIONAL { ?s :q ?c FILTER(RAND() < 2) } }           => 0 => 2
            SELECT ?s { ?s :p ?o } ORDER BY RAND()                                   => 0 => 2
            SELECT DISTINCT (UUID() AS ?id) { ?s :p ?o }                             => 0 => 2
            SELECT DISTINCT (STRUUID() AS ?id) { ?s :p ?o }                          => 0 => 2
            SELECT DISTINCT (BNODE() AS ?id) { ?s :p ?o }                            => 0 => 2
            SELECT DISTINCT (BNODE("label") AS ?id) { ?s :p ?o }                     => 0 => 2
            SELECT ?s { ?s :p ?o } ORDER BY ?s LIMIT 0                               => 0 => 0
            ASK { ?s :z ?o }                                                         => 0 => 0
            """)
    void emitsEachRowOnceItIsFinal(String query, int streamedRowCount, int finalRowCount) {
        EvaluationDriver driver = startQuery(query).readDocument(DATA);
        assertThat(driver.getRows()).hasSize(streamedRowCount);
        assertThat(driver.finishQuery().getRows()).hasSize(finalRowCount);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "ASK { :x :p ?o }",
                "SELECT * { :x :p ?o } LIMIT 1",
                "SELECT * { ?s :p ?o } OFFSET 1 LIMIT 1",
                "CONSTRUCT WHERE { :x :p ?o } LIMIT 1"
            })
    void isSatisfiedOnceEnoughSolutionsExist(String query) {
        EvaluationDriver driver = startQuery(query).readDocument(":a :p :b .");
        assertThat(driver.getEvaluator().isSatisfied()).isFalse();
        assertThat(driver.readDocument(":x :p :y, :z .").getEvaluator().isSatisfied())
                .isTrue();
        assertThat(driver.finishQuery().getRows()).hasSize(1);
    }

    @Test
    void supportsRowWithOnlyTheDocumentsItNeeds() {
        EvaluationDriver driver = startQuery("SELECT ?n { :a :p+ ?o . ?o :name ?n }")
                .readDocument(":a :p :b .")
                .readDocument(":a :p :b, :unrelated .")
                .readDocument(":c :name 'C' .")
                .readDocument(":b :p :c .");
        assertThat(driver.getLog()).hasSize(1);
        assertThat(driver.getLog().get(0).supportingUrls())
                .containsOnly("http://example.org/d0", "http://example.org/d2", "http://example.org/d3");
    }

    @Test
    void ranksRowsAcrossManyBlocks() {
        List<Integer> numbers =
                new ArrayList<>(IntStream.range(0, 6_000).boxed().toList());
        List<String> expected = numbers.stream().map(String::valueOf).toList();
        Collections.shuffle(numbers, new Random(1));
        String turtle = numbers.stream().map(String::valueOf).collect(Collectors.joining(", ", ":a :p ", " ."));
        assertThat(startQuery("SELECT ?n { :a :p ?n } ORDER BY ?n")
                        .readDocument(turtle)
                        .formatRows())
                .isEqualTo(expected);
    }

    @Test
    void countsRestoredRowsTowardLimit() {
        String query = "SELECT ?o { ?s :p ?o } LIMIT 2";
        EvaluationDriver crashed = startQuery(query).readDocument(":a :p 1 .");
        EvaluationDriver resumed = startQuery(query).restoreRowsOf(crashed).readDocument(":b :p 2 . :c :p 2 .");
        assertThat(resumed.readDocument(":a :p 1 .").finishQuery().formatRows()).containsExactly("1", "2");
    }

    @Test
    void supportsBothDuplicatesAfterResume() {
        String query = "SELECT ?o { ?s :p ?o }";
        EvaluationDriver crashed = startQuery(query).readDocument(":a :p 1 .");
        EvaluationDriver resumed = startQuery(query).restoreRowsOf(crashed);
        resumed.addDocument("http://example.org/d1", EvaluationDriver.parseTurtle(":b :p 1 ."));
        resumed.addDocument("http://example.org/d0", EvaluationDriver.parseTurtle(":a :p 1 ."));
        assertThat(resumed.runUntilIdle(1_000).getLog())
                .hasSize(2)
                .flatExtracting(EvaluationDriver.LoggedRow::supportingUrls)
                .containsOnly("http://example.org/d0", "http://example.org/d1");
    }

    @Test
    void constructsTheSameBlankNodesAfterResume() {
        String query = "CONSTRUCT { [] :value ?o ; :kind :k } { ?s :p ?o }";
        EvaluationDriver crashed = startQuery(query).readDocument(":a :p 1 .");
        EvaluationDriver resumed = startQuery(query)
                .restoreRowsOf(crashed)
                .readDocument(":b :p 2, 1 .")
                .readDocument(":a :p 1 .");
        assertThat(resumed.finishQuery().getRows().stream()
                        .collect(Collectors.groupingBy(row -> row.get(0)))
                        .values())
                .hasSize(3)
                .allSatisfy(triples -> assertThat(triples).hasSize(2));
    }

    @Test
    void returnsPreviewOnlyWhenItChanged() {
        EvaluationDriver driver = startQuery("SELECT ?s (COUNT(?l) AS ?n) { ?s :date ?d OPTIONAL { ?s :like ?l } }"
                + " GROUP BY ?s ?d ORDER BY DESC(?d) LIMIT 1");
        assertThat(computePreview(driver.readDocument(":a :like :x ."))).isNull();
        assertThat(computePreview(driver.readDocument(":a :date 2 ."))).containsExactly(":a 1");
        assertThat(computePreview(driver.readDocument(":b :date 1 ."))).isNull();
        assertThat(computePreview(driver.readDocument(":c :date 3 ."))).containsExactly(":c 0");

        driver.readDocument(":c :date 3 ; :irrelevant 4 .").getEvaluator().requestPreview(20);
        assertThat(driver.getEvaluator().runSlice(1))
                .as("work for a preview that cannot have changed")
                .isFalse();
    }

    @Test
    void explainsPlanAndExecution() {
        String query = "SELECT * { :a :p ?x . ?x :q/:r ?y FILTER(?x != ?y) OPTIONAL { ?y :missing [] } }";
        Evaluator evaluator = startQuery(query)
                .readDocument(":a :p :b . :b :q :c . :c :r :d .")
                .getEvaluator();
        assertThat(evaluator.listUnmatchedPatterns()).containsExactly("?y :missing _:b0");
        assertThat(evaluator.describeExecution()).contains("#3 _:bv2 :r ?y: 1 rows -> #2 (1/1) -> #1 (1/1)");
        assertThat(QueryPlan.compile(EvaluationDriver.PREFIXES + query).describeOperators())
                .isEqualTo("""
                select
                  optional [streams in part]
                    3-way join where [( ?x != ?y )] [streams]
                      :a :p ?x
                      ?x :q _:bv2
                      _:bv2 :r ?y
                    ?y :missing _:b0
                """);
    }

    @Test
    void selectsOnlyNamedPredicatesForAnchoredPaths() {
        Evaluator evaluator =
                startQuery("SELECT * { :a :p ?x . ?x :q*/:r? ?y }").getEvaluator();
        assertThat(evaluator.getSelectors()).hasSize(3).noneMatch(selector -> selector.predicate() == NONE);
    }

    private static List<String> computePreview(EvaluationDriver driver) {
        driver.getEvaluator().requestPreview(20);
        List<List<Node>> preview = driver.runUntilIdle(1_000).pollPreview();
        return preview == null ? null : EvaluationDriver.formatRows(preview);
    }
}
