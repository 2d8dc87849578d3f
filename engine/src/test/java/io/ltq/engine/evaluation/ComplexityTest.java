package io.ltq.engine.evaluation;

import static io.ltq.engine.evaluation.EvaluationDriver.parseTurtle;
import static io.ltq.engine.evaluation.EvaluationDriver.startQuery;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.jena.graph.Triple;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Counts the steps of queries whose naive plan is quadratic, and checks that the better plan has the same answer. */
class ComplexityTest {
    private static final String URL = "http://example.org/d";
    private static final int GRAPH_SIZE = 1_000;
    private static final int MAX_STEPS_PER_NODE = 100;

    @ParameterizedTest
    @CsvSource(delimiter = ';', textBlock = """
            :n0 :next ?a OPTIONAL { ?a :next+ ?b }; 999
            :n0 :next ?a OPTIONAL { ?a :next/:next* ?b . ?b a :Node }; 998
            :n0 :next ?a OPTIONAL { ?a :id ?i } ?a :next* ?b; 1000
            :n0 (:next|:other)/:next+ ?b . ?b :id ?i; 998
            :n0 :next/:next/:next+ ?b; 998
            :n0 :next? ?a . ?a :next+ ?b . ?b :id ?i; 1997
            { SELECT ?a { ?a :id ?i } ORDER BY ?i LIMIT 1 } ?a :next+ ?b; 1000
            :n0 :next ?a { SELECT * { ?a a ?t . ?b a ?t } }; 1000
            ?a :id ?i . ?b :id ?j FILTER(?i + 1 = ?j); 999
            ?a :next ?x . ?b :id ?j FILTER(sameTerm(?b, ?x)); 999
            ?a :id ?i . ?b :id ?j . ?c :id ?k FILTER(?i = ?j && ?k = ?j); 1000
            ?a :id ?i . ?b :id ?j FILTER(?i / 0 = ?j / 0); 0
            ?a :next ?x OPTIONAL { ?b :id ?j FILTER(STR(?x) = STR(?b)) }; 1000
            ?a :id ?i FILTER NOT EXISTS { ?b :id ?j FILTER(?j = ?i * 2) }; 500
            ?a :id ?i FILTER EXISTS { ?b :id ?j FILTER(?j != ?i) }; 1000
            ?a :id ?i FILTER(?i IN (EVEN_IDS)); 500
            ?a :id ?i FILTER(?i NOT IN (true, 1, EVEN_IDS)); 499
            """)
    void takesLinearNumberOfSteps(String pattern, int expectedRowCount) {
        String evenIds = IntStream.range(0, GRAPH_SIZE / 2)
                .mapToObj(index -> Integer.toString(2 * index))
                .collect(Collectors.joining(","));
        checkStepCount(pattern.replace("EVEN_IDS", evenIds), MAX_STEPS_PER_NODE, expectedRowCount);
    }

    @Test
    void takesNoStepForOptionalTriplesUntilTheirSubjectJoins() {
        EvaluationDriver driver =
                startQuery("SELECT ?fan { ?post :in :graz OPTIONAL { ?post :like ?like . ?like :by ?fan } }");
        driver.readDocument(":other :in :graz . :like0 :by :ann . :like7 :by :bob . :lastLike :by :eve .");
        long initialStepCount = driver.getEvaluator().getStepCount();

        driver.readDocument(IntStream.range(0, GRAPH_SIZE)
                .mapToObj(":post :like :like%d ."::formatted)
                .collect(Collectors.joining(" ")));
        driver.readDocument(":post :like :like7, :lastLike . :unjoined :like :like0 .");
        assertThat(driver.getEvaluator().getStepCount()).isEqualTo(initialStepCount);
        assertThat(driver.getEvaluator().listUnmatchedPatterns()).isEmpty();

        assertThat(driver.readDocument(":post :in :graz .").formatRows())
                .containsExactlyInAnyOrder(":ann", ":bob", ":eve");
    }

    /** Among random prices, a lower one is found after a logarithmic number of comparisons on average. */
    @Test
    void stopsComparingRowOnceNotExistsIsFalse() {
        checkStepCount(
                "?a a ?t ; :price ?p FILTER NOT EXISTS { ?b a ?t ; :price ?q FILTER(?q < ?p) }",
                2 * MAX_STEPS_PER_NODE,
                1);
    }

    /** Each template yields ascending values, or descending ones if it has a minus sign. */
    @ParameterizedTest
    @CsvSource(delimiter = ';', textBlock = """
            ?q > ?p; %d; 1; :n999
            ?q < ?p; %d; 1000; :n0
            ?p > ?q; -%d.5; 1; :n999
            ?q >= ?p + 1; %de0; 100; :n999
            ?p < ?q; "%d-01-01T00:00:00Z"^^xsd:dateTime; 1; :n999
            ?q > ?p; "%d"; 1; :n999
            """)
    void findsExtremumOfSortedValuesInLinearNumberOfSteps(
            String condition, String valueTemplate, int nodesPerDocument, String expectedRow) {
        EvaluationDriver driver =
                startQuery("SELECT ?a { ?a a ?t ; :value ?p FILTER NOT EXISTS { ?b a ?t ; :value ?q FILTER(" + condition
                        + ") } }");
        int stepsPerSlice = 10;
        int stepCount = 0;
        for (int firstIndex = 0; firstIndex < GRAPH_SIZE; firstIndex += nodesPerDocument) {
            String turtle = IntStream.range(firstIndex, firstIndex + nodesPerDocument)
                    .mapToObj(index ->
                            ":n%d a :Node ; :value %s . ".formatted(index, valueTemplate.formatted(2000 + index)))
                    .collect(Collectors.joining());
            driver.addDocument(URL + firstIndex, parseTurtle(turtle));
            do {
                stepCount += stepsPerSlice;
            } while (driver.getEvaluator().runSlice(stepsPerSlice));
        }

        assertThat(stepCount).isLessThan(MAX_STEPS_PER_NODE * GRAPH_SIZE);
        assertThat(driver.finishQuery().formatRows()).containsExactly(expectedRow);
    }

    private static void checkStepCount(String pattern, int maxStepsPerNode, int expectedRowCount) {
        EvaluationDriver driver = startQuery("SELECT * { " + pattern + " }");
        driver.addDocument(
                URL,
                parseTurtle(IntStream.range(0, GRAPH_SIZE)
                        .mapToObj(ComplexityTest::formatNode)
                        .collect(Collectors.joining())));
        driver.getEvaluator().closeInput();

        int sliceCount = 1;
        while (driver.getEvaluator().runSlice(GRAPH_SIZE)) {
            sliceCount++;
        }

        assertThat(sliceCount).isLessThan(maxStepsPerNode);
        assertThat(driver.getRows().size()).isEqualTo(expectedRowCount);
    }

    @Test
    void stopsAtFirstSolutionOfExistsForEachNewDocument() {
        EvaluationDriver driver = startQuery("SELECT * { ?a :id ?i FILTER EXISTS { ?b :id ?j FILTER(?j < ?i) } }");
        for (int index = 0; index < GRAPH_SIZE; index++) {
            driver.addDocument(URL + index, parseTurtle(formatNode(index)));
            assertThat(driver.getEvaluator().runSlice(MAX_STEPS_PER_NODE))
                    .as("work remains after document %d", index)
                    .isFalse();
        }

        assertThat(driver.getRows()).hasSize(GRAPH_SIZE - 1);
    }

    @Test
    void plansLongChainOfClosures() {
        String patterns = IntStream.range(0, 60)
                .mapToObj(index -> "?n%d :next+ ?n%d . ?n%1$d :id ?i . ".formatted(index, index + 1))
                .collect(Collectors.joining());

        assertThat(startQuery("SELECT ?n60 { " + patterns + "}")
                        .readDocument(":a :next :a ; :id 1 .")
                        .formatRows())
                .containsExactly(":a");
    }

    @Test
    void reportsEachDocumentOfLongPathInTimeAndNotWithEveryRow() {
        EvaluationDriver driver = startQuery("SELECT ?b { :n0 :next+ ?b }");
        IntStream.range(0, GRAPH_SIZE).forEach(index -> driver.readDocument(formatNode(index)));

        Set<String> reportedUrls = new HashSet<>();
        for (int offset = 0; offset < GRAPH_SIZE; offset++) {
            Set<String> urls = driver.getLog().get(offset).supportingUrls();
            reportedUrls.addAll(urls);
            assertThat(urls).hasSizeLessThan(MAX_STEPS_PER_NODE).contains(URL + offset);
            assertThat(reportedUrls).hasSize(offset + 1);
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                ":a :p ?x . :a :p ?y FILTER(?x = ?y)",
                ":a :p ?x . :a :p ?y FILTER(sameTerm(?x, ?y))",
                ":a :p ?x OPTIONAL { :a :p ?y FILTER(?y = -?x) }",
                ":a :p ?x BIND(?x IN (1, -0e0, 0.1, 'x', 'x'@en, :x, 'NaN'^^xsd:double, 'INF'^^xsd:float) AS ?y)",
                ":a :p ?x BIND(?x IN (1.00000005960464477539062501, 0, '2027-01-01T00:00:00Z'^^xsd:dateTime) AS ?y)",
                ":a :p ?x BIND(?x IN ('1.0000001'^^xsd:float, '2027-01-01T00:00:00'^^xsd:dateTime) AS ?y)",
                ":a :p ?x BIND(?x NOT IN (1.000000059604644775390625e0, 'x'@DE, 'x'^^xsd:token) AS ?y)",
                ":a :p ?x BIND(?x NOT IN ('y'^^:type, 'x'^^xsd:integer, true, -1) AS ?y)",
                ":a :p ?x BIND(?x NOT IN (:y, 'y'@en) AS ?y)",
                ":a :p ?x BIND(-?x NOT IN () AS ?y)"
            })
    void hashesEqualValuesAlike(String pattern) {
        // The two long decimals are the same double, but round to different floats.
        Map<String, List<Triple>> documents = Map.of(URL, parseTurtle("""
                :a :p 1, 01, 1.0, 1e0, '1'^^xsd:float, '1'^^xsd:byte, -1, 0, 0e0, -0e0, 0.1, 1e-1, '0.1'^^xsd:float,
                    'NaN'^^xsd:double, 'NaN'^^xsd:float, 'INF'^^xsd:float, 'INF'^^xsd:double, 'x'^^xsd:integer,
                    1.00000005960464477539062499, 1.00000005960464477539062501, 1.000000059604644775390625e0,
                    '1.0000001'^^xsd:float, 'x', 'x'^^xsd:token, 'x'@en, 'x'@de, 'x'^^:type, :x, true, '1'^^xsd:boolean,
                    '2027-01-01T01:00:00+01:00'^^xsd:dateTime, '2027-01-01T00:00:00Z'^^xsd:dateTime .
                """));
        String query = "SELECT ?x ?y { " + pattern + " }";
        EvaluationDriver driver = startQuery(query);
        documents.forEach(driver::addDocument);

        assertThat(driver.finishQuery().getRows())
                .containsExactlyInAnyOrderElementsOf(
                        new ArqOracle(EvaluationDriver.PREFIXES + query).computeRows(documents, documents.keySet()));
    }

    private static String formatNode(int index) {
        return ":n%d a :Node ; :id %d ; :next :n%d ; :price %d . "
                .formatted(index, index, index + 1, new SplittableRandom(index).nextInt());
    }
}
