package io.ltq.engine.evaluation;

import static io.ltq.engine.evaluation.EvaluationDriver.startQuery;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** ORDER BY is total, and equal values tie. */
class ValueOrderTest {
    private static final List<String> ASCENDING_TERMS = List.of("""
            [] :a :b 'de'^^xsd:language 'de-AT'^^xsd:language 'z' '\uFF5E' '\uD83D\uDE00' 'b'@de 'a'@en 'ab'@en
            '-INF'^^xsd:double -1 0.1 0.10000000000000000001 '0.1'^^xsd:float 9007199254740992e0 9007199254740993
            'INF'^^xsd:float 'NaN'^^xsd:double false true
            '2020-01-01T14:00:00.000001+02:00'^^xsd:dateTime '2020-01-01T12:00:00.000002'^^xsd:dateTime
            '2020-01-01T07:00:00.000003-05:00'^^xsd:dateTime '2020-01-01T12:00:00.5000000001Z'^^xsd:dateTime
            '2020-01-01T12:00:01Z'^^xsd:dateTimeStamp '999999999-01-01T00:00:00Z'^^xsd:dateTime
            '2020-01-02+14:00'^^xsd:date '2020-01-01-12:00'^^xsd:date '2020-01-02'^^xsd:date
            '08:00:00+02:00'^^xsd:time '06:03:00'^^xsd:time '01:06:00-05:00'^^xsd:time '06:09:00Z'^^xsd:time
            '-P1D'^^xsd:duration 'P5D'^^xsd:duration 'P7D'^^xsd:duration 'P29D'^^xsd:duration 'P1M'^^xsd:duration
            'P32D'^^xsd:duration 'P100D'^^xsd:duration 'P99999999999Y'^^xsd:duration 'x'^^xsd:integer 'y'^^:unknown
            """.strip().split("\\s+"));

    @Test
    void sortsEveryPermutationAlike() {
        List<Integer> indexes =
                IntStream.range(0, ASCENDING_TERMS.size()).boxed().toList();
        for (int seed = 0; seed < 20; seed++) {
            List<Integer> shuffled = new ArrayList<>(indexes);
            Collections.shuffle(shuffled, new Random(seed));
            StringBuilder rows = new StringBuilder();
            shuffled.stream()
                    .filter(index -> index > 0)
                    .forEach(index -> rows.append("(" + index + " " + ASCENDING_TERMS.get(index) + ") "));
            EvaluationDriver driver = startQuery("SELECT ?index { { ?value :index ?index } UNION"
                            + " { VALUES (?index ?value) { " + rows + "} } } ORDER BY ?value")
                    .readDocument(ASCENDING_TERMS.get(0) + " :index 0 .");

            assertThat(driver.finishQuery().formatRows()).map(Integer::valueOf).isEqualTo(indexes);
        }
    }

    @ParameterizedTest
    @CsvSource(quoteCharacter = '|', textBlock = """
            '2026-03-01T12:00:00Z'^^xsd:dateTime, '2026-03-01T12:00:00.000Z'^^xsd:dateTime
            '2026-03-01T12:00:00Z'^^xsd:dateTime, '2026-03-01T14:00:00+02:00'^^xsd:dateTime
            '2026-03-01T12:00:00Z'^^xsd:dateTime, '2026-03-01T12:00:00'^^xsd:dateTime
            1,                                    1.0
            0.1,                                  0.1e0
            0e0,                                  -0e0
            true,                                 '1'^^xsd:boolean
            'a',                                  'a'^^xsd:token
            'P1D'^^xsd:duration,                  'PT24H'^^xsd:dayTimeDuration
            """)
    void ordersEqualValuesByNextKey(String first, String second) {
        for (String modifier : List.of("", "LIMIT 3")) {
            EvaluationDriver driver = startQuery(
                            "SELECT ?s { :a :p ?first . ?s :p ?value FILTER(?value = ?first) } ORDER BY DESC(?value) ?s "
                                    + modifier)
                    .readDocument(":a :p " + first + " . :b :p " + second + " . :c :p " + first + " .");

            assertThat(driver.finishQuery().formatRows()).containsExactly(":a", ":b", ":c");
        }
    }
}
