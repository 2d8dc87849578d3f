package io.ltq.engine.evaluation;

import static io.ltq.engine.evaluation.EvaluationDriver.startQuery;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Values that SPARQL 1.1 and XPath define. The expected term is an expression too, or "error". */
class FunctionValuesTest {
    @ParameterizedTest
    @CsvSource(delimiterString = "=>", quoteCharacter = '`', textBlock = """
            SUBSTR("Alice", 0)                                             => "Alice"
            SUBSTR("Alice"@en, -2)                                         => "Alice"@en
            SUBSTR("Alice", 2, 4294967297)                                 => "lice"
            SUBSTR("Alice", 4294967298)                                    => ""
            SUBSTR("12345", 1.5, 2.6)                                      => "234"
            SUBSTR("12345", -3, 5)                                         => "1"
            SUBSTR("12345", 0e0 / 0)                                       => ""
            SUBSTR("\uD83D\uDE00ab", 2, 1)                                 => "a"
            UCASE("stra\u00DFe"@de)                                        => "STRASSE"@de
            LCASE("\u039F\u03A3\u039F\u03A3. \u03A3 \u0130")               => "\u03BF\u03C3\u03BF\u03C2. \u03C3 i\u0307"
            ENCODE_FOR_URI("100% a+b~*\\u007F\u00E9")                      => "100%25%20a%2Bb~%2A%7F%C3%A9"
            STR(BNODE())                                                   => error
            IRI(BNODE())                                                   => error
            STRLANG("a", "not a tag")                                      => error
            LANGMATCHES("de-AT", "DE")                                     => true
            LANGMATCHES("de-AT", "de-")                                    => false
            LANGMATCHES("de"@en, "de")                                     => error
            REPLACE("abc", "b*", "x")                                      => error
            REPLACE("abc", "(b)", "[$2$10\\\\$]")                          => "a[b0$]c"
            REPLACE("abc", "b", "$1", "q")                                 => "a$1c"
            REPLACE("abc", "x", "\\\\n")                                   => error
            "\uD83D\uDE00" > "\uFF5E"                                      => true
            "NaN"^^xsd:double > 5                                          => false
            "NaN"^^xsd:double >= "NaN"^^xsd:double                         => false
            0e0 / 0 = "NaN"^^xsd:float                                     => false
            0e0 / 0 != 0e0 / 0                                             => true
            0e0 * -1 = 0                                                   => true
            0e0 * -1 IN (1, 0)                                             => true
            0e0 * -1 NOT IN (1 / 0, 1 - 1)                                 => false
            ROUND("3e9"^^xsd:float) = 3e9                                  => true
            ROUND(1e300) = 1e300                                           => true
            ROUND(-2.5e0) = -2                                             => true
            ROUND(0.49999999999999994e0) = 0                               => true
            ROUND("NaN"^^xsd:double)                                       => "NaN"^^xsd:double
            !"False"^^xsd:boolean                                          => true
            IF(""^^xsd:integer, 1, 2)                                      => 2
            "x"^^xsd:double || false                                       => false
            "300"^^xsd:byte && true                                        => false
            !"x"^^xsd:date                                                 => error
            xsd:boolean("NaN"^^xsd:double)                                 => false
            xsd:integer(" 007 ")                                           => 7
            xsd:integer("1"@en)                                            => error
            xsd:string("2020-01-01T00:00:05.250+00:00"^^xsd:dateTime)      => "2020-01-01T00:00:05.25Z"
            xsd:string("PT36H"^^xsd:duration)                              => "P1DT12H"
            xsd:string(007)                                                => "7"
            xsd:string("0.1"^^xsd:float)                                   => "0.1"
            xsd:string(1e7)                                                => "1.0E7"
            MONTH("1990-03-04T00:00:00Z"^^xsd:dateTime)                    => 3
            YEAR("0099-12-31T24:00:00"^^xsd:dateTime)                      => 100
            HOURS("1999-12-31T24:00:00"^^xsd:dateTime)                     => 0
            SECONDS("2020-01-01T00:00:05.5000000001Z"^^xsd:dateTime)       => 5.5000000001
            TIMEZONE("2020-01-01T00:00:00-05:30"^^xsd:dateTime)            => "-PT5H30M"^^xsd:dayTimeDuration
            TZ("2020-01-01T00:00:00+00:00"^^xsd:dateTime)                  => "+00:00"
            YEAR("2021-02-29T00:00:00Z"^^xsd:dateTime)                     => error
            xsd:date("-0044-03-15T12:00:00+01:00"^^xsd:dateTime)           => "-0044-03-15+01:00"^^xsd:date
            xsd:dateTime("2020-01-01Z"^^xsd:date)                          => "2020-01-01T00:00:00Z"^^xsd:dateTime
            xsd:dayTimeDuration("P1Y2DT36H"^^xsd:duration)                 => "P3DT12H"^^xsd:dayTimeDuration
            "2020-01-01T01:00:00"^^xsd:dateTime > "2020-01-01T00:00:00Z"^^xsd:dateTime       => true
            "2020-01-01T01:00:00Z"^^xsd:dateTimeStamp > "2020-01-01T00:00:00Z"^^xsd:dateTime => true
            "2020-01-01"^^xsd:date = "2020-01-01Z"^^xsd:date                                 => error
            "P1M"^^xsd:duration < "P32D"^^xsd:duration                                       => true
            "P1M"^^xsd:duration < "P30D"^^xsd:duration                                       => error
            "P1M"^^xsd:duration = "P30D"^^xsd:duration                                       => false
            "2020-01-31T00:00:00Z"^^xsd:dateTime + "P1MT0.5S"^^xsd:duration => "2020-02-29T00:00:00.5Z"^^xsd:dateTime
            "2020-01-01"^^xsd:date - "PT1S"^^xsd:duration                   => "2019-12-31"^^xsd:date
            "23:00:00"^^xsd:time + "PT2H"^^xsd:duration                     => "01:00:00"^^xsd:time
            NOW() - "2023-09-14T22:13:19.75Z"^^xsd:dateTime                 => "P61DT0.25S"^^xsd:dayTimeDuration
            DAY(NOW() - "2023-09-14T00:00:00Z"^^xsd:dateTime)               => 61
            "P1D"^^xsd:dayTimeDuration / 3                                  => "PT8H"^^xsd:dayTimeDuration
            "P1Y"^^xsd:yearMonthDuration * 1.5                              => "P1Y6M"^^xsd:yearMonthDuration
            "P1D"^^xsd:duration / "PT16H"^^xsd:duration                     => 1.5
            "P1M"^^xsd:duration - "P1D"^^xsd:duration                       => error
            NOW() + "P99999999999999999999D"^^xsd:duration                  => error
            """)
    void evaluatesExpression(String expression, String expected) {
        EvaluationDriver driver = startQuery("SELECT (" + expression + " AS ?actual) ("
                        + (expected.equals("error") ? "?unbound" : expected) + " AS ?expected) {}")
                .finishQuery();

        assertThat(driver.getRows().get(0).get(0))
                .isEqualTo(driver.getRows().get(0).get(1));
        // The verifier has another NOW(), and Jena cannot parse ten fractional digits.
        if (!expression.contains("NOW()") && !expression.contains(".5000000001")) {
            assertThat(new ArqOracle(EvaluationDriver.PREFIXES + "SELECT (" + expression + " AS ?actual) {}")
                            .computeRows(Map.of(), List.of()))
                    .as("the verifier's value of " + expression)
                    .containsExactly(driver.getRows().get(0).subList(0, 1));
        }
    }
}
