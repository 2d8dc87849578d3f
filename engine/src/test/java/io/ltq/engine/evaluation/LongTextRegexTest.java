package io.ltq.engine.evaluation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** REGEX and REPLACE on texts for which a search may change its matcher. */
class LongTextRegexTest {
    private static final String CYRILLIC_WORD = "\u0433\u043E\u0440\u043E\u0434 ";

    @ParameterizedTest
    @CsvSource(delimiterString = "=>", textBlock = """
            STRAFTER(REPLACE(?text, ".*tags:(\\\\w*,?)*", "[$1]"), "\\n")      => tags:a,b,c    => "[]"
            STRAFTER(REPLACE(?text, ".*tags:(\\\\s*|\\\\w+)*", "[]"), "\\n")   => tags: abc def => "[]abc def"
            STRAFTER(REPLACE(?text, ".*tags:(?:(\\\\w),)*b", "[$1]"), "\\n")   => tags:a,b,     => "[b],"
            REGEX(?text, "(.*)stra\u00DFe", "i")                               => STRA\u1E9EE   => true
            REGEX(?text, "(.*)stra\u00DF+e", "i")                              => STRA\u1E9EE   => false
            REGEX(?text, "(.*) Graz \\\\s \\\\d{4, 5}", "x")                   => Graz 8010     => true
            REGEX(?text, "(.*)Graz|\\\\B.!")                                   => a\uD83D\uDE00! => false
            """)
    void returnsSameValueAfterShortAndLongLine(String expression, String line, String expected) {
        for (int wordCount : new int[] {5, 400}) {
            assertThat(evaluateExpression(expression, "lorem ".repeat(wordCount) + "\\n" + line))
                    .as("after %d words", wordCount)
                    .isEqualTo(expected);
        }
    }

    @Test
    void keepsLinearSearchWithManyAccessesPerCharacter() {
        String keywords =
                IntStream.range(100, 250).mapToObj(index -> "key" + index).collect(Collectors.joining("|"));

        assertThat(evaluateExpression("REGEX(?text, '" + keywords + "', 'i')", CYRILLIC_WORD.repeat(10_000) + "key249"))
                .isEqualTo("true");
        assertThat(evaluateExpression("REGEX(?text, '.{0,200}Graz')", CYRILLIC_WORD.repeat(3_400) + "Graz"))
                .isEqualTo("true");
    }

    @Test
    void leavesWholeLimitToSimulation() {
        assertThat(evaluateExpression(
                        "REGEX(?text, '(.*m){20}x')",
                        CYRILLIC_WORD.replace(' ', 'm').repeat(12_000)))
                .isEqualTo("false");
    }

    @Test
    void chargesNothingExtraForShortCharacterClass() {
        String expression = "REGEX(?text, '[a-zA-Z0-9_.,;:!?@#%&=~ -]+(?=Graz)')";

        assertThat(evaluateExpression(expression, "lorem ".repeat(500))).isEqualTo("false");
    }

    @ParameterizedTest
    @CsvSource(delimiterString = "=>", textBlock = """
            .*Graz|\\\\s+   => lorem_
            \\\\w+(.*Graz)? => '_ '
            """)
    void replacesManyMatchesInLinearTime(String pattern, String expectedWord) {
        assertThat(evaluateExpression("REPLACE(?text, '" + pattern + "', '_')", "lorem ".repeat(20_000)))
                .isEqualTo('"' + expectedWord.repeat(20_000) + '"');
    }

    private static String evaluateExpression(String expression, String text) {
        EvaluationDriver driver = EvaluationDriver.startQuery("SELECT (" + expression + " AS ?value) { ?s :p ?text }");
        driver.addDocument("http://example.org/d0", EvaluationDriver.parseTurtle(":a :p '" + text + "' ."));
        return String.join("\n", driver.finishQuery().formatRows());
    }
}
