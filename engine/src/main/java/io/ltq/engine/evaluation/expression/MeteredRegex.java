package io.ltq.engine.evaluation.expression;

import io.ltq.api.ErrorCode;
import io.ltq.api.LtqException;
import io.ltq.engine.evaluation.state.StepBudget;
import java.util.Arrays;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.jena.sparql.expr.ExprEvalException;
import org.apache.jena.sparql.expr.RegexEngine;
import org.jspecify.annotations.Nullable;

/**
 * A regular expression that charges its work to a step budget. Thread-safe.
 *
 * <p>{@code java.util.regex} searches first, in a {@link MeteredText}. That alone misses backtracking among alternatives
 * that match the empty string, which reads nothing. So an empty lookahead is added to every alternative and zero-width
 * atom of the pattern: it always succeeds, and under transparent bounds it asks the text for its length.
 *
 * <p>A search that takes more than linear time, or overflows the stack, continues as a {@link RegexSimulation} if the
 * pattern allows one. That is several times slower on ordinary input.
 */
public final class MeteredRegex {
    public static final int MAX_PATTERN_LENGTH = 2_000;

    private static final String EMPTY_LOOKAHEAD = "(?=)";
    private static final int COMPILATION_COST_PER_TOKEN = 4_096;
    private static final long MAX_BACKTRACKING_ACCESSES = 100_000;
    private static final long MAX_BACKTRACKING_ACCESSES_PER_CHARACTER = 8;

    private final int mask;
    private final Pattern pattern;
    private final int longestClassLength;
    private final List<RegexToken> tokens;

    /** Null until it is needed. Threads that compile it at the same time get equal results. */
    private volatile @Nullable RegexProgram program;

    /** Compiles {@code source} with the XPath {@code flags}; throws an unchecked exception if either is malformed. */
    MeteredRegex(String source, String flags) {
        if (source.length() > MAX_PATTERN_LENGTH) {
            throw new LtqException(
                    ErrorCode.CPU_LIMIT_EXCEEDED,
                    "a regular expression has " + source.length() + " characters; the limit is " + MAX_PATTERN_LENGTH);
        }
        mask = RegexEngine.makeMask(flags) & ~Pattern.COMMENTS;
        tokens = flags.contains("q")
                ? List.of(new RegexToken(RegexToken.Kind.OTHER, Pattern.quote(source)))
                : RegexToken.splitPattern(source, flags.contains("x"));
        pattern = Pattern.compile(instrumentTokens(tokens), mask);
        longestClassLength = tokens.stream()
                .filter(token -> token.kind() == RegexToken.Kind.CLASS)
                .mapToInt(token -> token.text().length())
                .max()
                .orElse(0);
    }

    /** Without {@code capturesGroups}, a match may have the bounds of group 0 only. */
    Search startSearch(String text, StepBudget budget, boolean capturesGroups) {
        return new Search(text, budget, capturesGroups);
    }

    private @Nullable RegexProgram compileProgram(StepBudget budget) {
        if (program == null) {
            budget.chargeCharacters((long) COMPILATION_COST_PER_TOKEN * tokens.size());
            program = RegexProgram.compileTokens(tokens, mask);
        }
        return program;
    }

    private static String instrumentTokens(List<RegexToken> tokens) {
        StringBuilder result = new StringBuilder();
        boolean followsAtom = false;
        for (RegexToken token : tokens) {
            String text = token.text();
            RegexToken.Kind kind = token.kind();
            // Java accepts both, unlike XPath: the first repeats the empty string, the second changes the tokenization.
            if ((kind == RegexToken.Kind.COUNT && !followsAtom)
                    || (kind == RegexToken.Kind.FLAGS && text.contains("x"))) {
                throw new ExprEvalException("unexpected " + text + " in the pattern");
            }
            if (kind == RegexToken.Kind.ZERO_WIDTH) {
                result.append("(?:" + EMPTY_LOOKAHEAD).append(text).append(')');
            } else {
                result.append((text.equals("|") || text.equals(")")) ? EMPTY_LOOKAHEAD : "")
                        .append(text);
            }
            followsAtom =
                    kind != RegexToken.Kind.OPERATOR && kind != RegexToken.Kind.COUNT && kind != RegexToken.Kind.FLAGS;
        }
        return result.toString();
    }

    /** The matches in one text, from left to right. Not thread-safe. */
    final class Search {
        private final String text;
        private final StepBudget budget;
        private final boolean capturesGroups;
        private final MeteredText meteredText;
        private final Matcher matcher;
        private @Nullable RegexSimulation simulation;
        private int startIndex;

        private Search(String text, StepBudget budget, boolean capturesGroups) {
            this.text = text;
            this.budget = budget;
            this.capturesGroups = capturesGroups;
            meteredText = new MeteredText(text, budget, longestClassLength);
            matcher = pattern.matcher(meteredText).useTransparentBounds(true);
            meteredText.limitAccesses(
                    MAX_BACKTRACKING_ACCESSES + MAX_BACKTRACKING_ACCESSES_PER_CHARACTER * text.length());
        }

        int getGroupCount() {
            return matcher.groupCount();
        }

        /** Returns the start and end of each group of the next match, or -1 for one that took no part; null at the end. */
        int @Nullable [] findNextMatch() {
            if (startIndex > text.length()) {
                return null;
            }
            int[] bounds = simulation == null ? findByBacktracking() : simulation.findMatch(startIndex);
            if (bounds != null) {
                budget.chargeCharacters(bounds.length);
                startIndex = bounds[1] + (bounds[0] == bounds[1] ? 1 : 0);
            }
            return bounds;
        }

        private int @Nullable [] findByBacktracking() {
            try {
                return matcher.find(startIndex) ? listBounds() : null;
            } catch (MeteredText.AccessLimitException | StackOverflowError e) {
                // java.util.regex recurses once per repetition of a group, and has no depth limit of its own.
                if (compileProgram(budget) == null && e instanceof StackOverflowError) {
                    throw new LtqException(
                            ErrorCode.MEMORY_LIMIT_EXCEEDED,
                            "a regular expression that needs backtracking repeats a group too often; repeat a character"
                                    + " class instead, such as [ab]* for (a|b)*");
                }
            }
            meteredText.limitAccesses(Long.MAX_VALUE);
            RegexProgram compiled = program;
            simulation = compiled == null ? null : new RegexSimulation(compiled, text, budget, capturesGroups);
            return simulation == null ? findByBacktracking() : simulation.findMatch(startIndex);
        }

        private int[] listBounds() {
            int[] bounds = new int[2 + (capturesGroups ? 2 * matcher.groupCount() : 0)];
            Arrays.setAll(bounds, index -> index % 2 == 0 ? matcher.start(index / 2) : matcher.end(index / 2));
            return bounds;
        }
    }
}
