package io.ltq.engine.evaluation.expression;

import static org.assertj.core.api.Assertions.assertThat;

import io.ltq.engine.evaluation.state.StepBudget;
import java.util.Random;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RegexProgramTest {
    private static final String[] ATOMS = {
        "a", "b", ".", "[^a]", "[a-c&&[^b]]", "\\w", "\\s", "\\x41", "\\u00E9", "\\pL", "\\.", "\uD83D\uDE00"
    };
    private static final String[] QUANTIFIERS = {
        "", "", "", "*", "+", "?", "*?", "+?", "??", "{2}", "{1,}", "{0,2}", "{1,3}?"
    };
    private static final String[] CHARACTERS = {"a", "a", "b", "c", "A", " ", "\n", ".", "\u00C9", "\uD83D\uDE00"};

    private static final String[] SPECIAL_LITERALS = {"\u00DF", "\u1E9E", "\u017F", "s", "\u0130", "i", "\u0301", "]"};

    private final Random random = new Random(1);

    @Test
    void findsTheMatchesOfJavaUtilRegex() {
        int matchCount = 0;
        for (int index = 0; index < 20_000; index++) {
            String source = generateAlternatives(2);
            int flags = (random.nextBoolean() ? Pattern.CASE_INSENSITIVE | Pattern.UNICODE_CASE : 0)
                    | (random.nextBoolean() ? Pattern.MULTILINE : 0);
            StringBuilder text = new StringBuilder();
            random.ints(random.nextInt(12)).forEach(unused -> text.append(chooseText(CHARACTERS)));
            Matcher expected = Pattern.compile(source, flags).matcher(text);
            StepBudget budget = new StepBudget();
            budget.startSlice(Integer.MAX_VALUE);

            int[] bounds = new RegexSimulation(
                            RegexProgram.compileTokens(RegexToken.splitPattern(source, false), flags),
                            text.toString(),
                            budget,
                            true)
                    .findMatch(0);

            assertThat(bounds != null).as("%s in %s", source, text).isEqualTo(expected.find());
            if (bounds != null) {
                matchCount++;
                assertThat(bounds).as("%s in %s", source, text).startsWith(expected.start(), expected.end());
            }
        }
        assertThat(matchCount).isBetween(4_000, 16_000);
    }

    @Test
    void findsAllMatchesAndGroupsOfJavaUtilRegexForEveryAcceptedPattern() {
        int matchCount = 0;
        for (int index = 0; index < 20_000; index++) {
            String source = generateUnrestrictedPattern(2);
            int flags = random.nextBoolean() ? Pattern.CASE_INSENSITIVE | Pattern.UNICODE_CASE : 0;
            RegexProgram program = RegexProgram.compileTokens(RegexToken.splitPattern(source, false), flags);
            if (program == null) {
                continue;
            }
            String text = IntStream.range(0, random.nextInt(14))
                    .mapToObj(unused -> chooseText(random.nextInt(4) == 0 ? SPECIAL_LITERALS : CHARACTERS))
                    .collect(Collectors.joining());
            boolean capturesGroups = !program.hasGroupInsideRepetition();
            StepBudget budget = new StepBudget();
            budget.startSlice(Integer.MAX_VALUE);
            MeteredRegex.Search search =
                    new MeteredRegex(source, flags == 0 ? "" : "i", capturesGroups).startSearch(text, budget);
            RegexSimulation simulation = new RegexSimulation(program, text, budget, capturesGroups);
            for (int startIndex = 0; startIndex <= text.length(); matchCount++) {
                int[] expected = search.findNextMatch();
                assertThat(simulation.findMatch(startIndex))
                        .as("%s in %s", source, text)
                        .isEqualTo(expected);
                if (expected == null) {
                    break;
                }
                int endIndex = expected[1];
                startIndex = expected[0] < endIndex
                        ? endIndex
                        : endIndex + Character.charCount((text + " ").codePointAt(endIndex));
            }
        }
        assertThat(matchCount).isGreaterThan(10_000);
    }

    @ParameterizedTest
    @ValueSource(strings = {"(a*)*", "(a|)+", "(?:a?b?){2}", "(^|a)*?", "\\b*", "(?c)[a]"})
    void declinesPatternWhoseMatchesMightDiffer(String source) {
        assertThat(RegexProgram.compileTokens(RegexToken.splitPattern(source, false), 0))
                .isNull();
    }

    @ParameterizedTest
    @ValueSource(strings = {"(a)\\1", "(?=a)", "(?<!a)b", "(?>a)", "a*+", "\\Ga", "\\R", "\\Qa\\E", "(a{1000}){1000}"})
    void declinesPatternThatNeedsBacktrackingOrIsTooLarge(String source) {
        assertThat(RegexProgram.compileTokens(RegexToken.splitPattern(source, false), 0))
                .isNull();
    }

    private String generateAlternatives(int depth) {
        return generateSequence(depth) + (random.nextInt(3) == 0 ? "|" + generateSequence(depth) : "");
    }

    /** No sequence matches the empty string, whose repetition the two matchers may end at different points. */
    private String generateSequence(int depth) {
        String item = depth > 0 && random.nextBoolean()
                ? chooseText("(", "(?:", "(?i:", "((?s)") + generateAlternatives(depth - 1) + ")"
                : chooseText(ATOMS);
        return chooseText("", "", "", "^", "\\b")
                + item
                + chooseText(QUANTIFIERS)
                + chooseText(ATOMS)
                + chooseText("", "", "+", "$");
    }

    private String generateUnrestrictedPattern(int depth) {
        StringBuilder source = new StringBuilder();
        for (int count = random.nextInt(4); count >= 0; count--) {
            source.append(
                    switch (random.nextInt(depth > 0 ? 9 : 6)) {
                        case 0 -> chooseText("|", "|", "^", "$", "\\b", "\\B", "(?m)", "(?-u)", "(?i)");
                        case 1 -> chooseText(SPECIAL_LITERALS) + chooseText("", "", "a", "?", "+");
                        case 2, 3, 4, 5 -> chooseText(ATOMS) + chooseText(QUANTIFIERS);
                        default ->
                            chooseText("(", "(", "(?:") + generateUnrestrictedPattern(depth - 1) + ")"
                                    + chooseText(QUANTIFIERS);
                    });
        }
        return source.toString();
    }

    private String chooseText(String... texts) {
        return texts[random.nextInt(texts.length)];
    }
}
