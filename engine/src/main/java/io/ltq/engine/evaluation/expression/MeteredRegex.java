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
 * <p>A search that overflows the stack, or has cost more than a {@link RegexSimulation} can, continues as one if the
 * pattern has a {@link RegexProgram}. The abandoned work is exempt from the budget's limit, so a search that
 * {@code java.util.regex} can finish within {@link StepBudget#MIN_EXCESS_LIMIT} does not fail for changing its matcher.
 */
public final class MeteredRegex {
    public static final int MAX_PATTERN_LENGTH = 2_000;

    private static final String EMPTY_LOOKAHEAD = "(?=)";
    private static final int COMPILATION_COST_PER_TOKEN = 4_096;
    // The cost up to which a search does not compile the program.
    private static final long INITIAL_COST_LIMIT = 400_000;
    private static final long INITIAL_COST_LIMIT_PER_CHARACTER = 32;

    /** {@code program} is null if only {@code java.util.regex} can match the pattern. */
    private record Fallback(@Nullable RegexProgram program, long maxCostPerCharacter) {}

    private final int mask;
    private final boolean capturesGroups;
    private final Pattern pattern;
    private final int longestClassLength;
    private final List<RegexToken> tokens;

    /** Null until it is needed. Threads that compile it at the same time get equal results. */
    private volatile @Nullable Fallback fallback;

    /**
     * Compiles {@code source} with the XPath {@code flags}; throws an unchecked exception if either is malformed. Without
     * {@code capturesGroups}, a match has the bounds of group 0 only.
     */
    MeteredRegex(String source, String flags, boolean capturesGroups) {
        if (source.length() > MAX_PATTERN_LENGTH) {
            throw new LtqException(
                    ErrorCode.CPU_LIMIT_EXCEEDED,
                    "a regular expression has " + source.length() + " characters; the limit is " + MAX_PATTERN_LENGTH);
        }
        this.capturesGroups = capturesGroups;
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

    Search startSearch(String text, StepBudget budget) {
        return new Search(text, budget);
    }

    private @Nullable RegexProgram compileProgram(StepBudget budget) {
        Fallback compiled = fallback;
        if (compiled == null) {
            long cost = (long) COMPILATION_COST_PER_TOKEN * tokens.size();
            budget.exemptCharacters(cost);
            budget.chargeCharacters(cost);
            RegexProgram program = RegexProgram.compileTokens(tokens, mask);
            compiled = program == null || (capturesGroups && program.hasGroupInsideRepetition())
                    ? new Fallback(null, 0)
                    : new Fallback(program, RegexSimulation.computeMaxCostPerCharacter(program, capturesGroups));
            fallback = compiled;
        }
        return compiled.program();
    }

    /** Returns the cost at which {@code java.util.regex} is interrupted. */
    private long computeCostLimit(int textLength) {
        long initialLimit = INITIAL_COST_LIMIT + INITIAL_COST_LIMIT_PER_CHARACTER * textLength;
        Fallback compiled = fallback;
        if (compiled == null) {
            return initialLimit;
        }
        long simulationCost = compiled.maxCostPerCharacter() * (textLength + 1L);
        return compiled.program() == null
                ? Long.MAX_VALUE
                : Math.max(initialLimit, Math.min(simulationCost, StepBudget.MIN_EXCESS_LIMIT));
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
        private final MeteredText meteredText;
        private final Matcher matcher;
        private @Nullable RegexSimulation simulation;
        private int startIndex;

        private Search(String text, StepBudget budget) {
            this.text = text;
            this.budget = budget;
            meteredText = new MeteredText(text, budget, longestClassLength);
            matcher = pattern.matcher(meteredText).useTransparentBounds(true);
            meteredText.limitCost(computeCostLimit(text.length()));
        }

        int getGroupCount() {
            return matcher.groupCount();
        }

        /** Returns the start and end of each group of the next match, or -1 for one that took no part; null at the end. */
        int @Nullable [] findNextMatch() {
            while (startIndex <= text.length()) {
                int[] bounds = simulation == null ? findByBacktracking() : simulation.findMatch(startIndex);
                if (bounds == null) {
                    return null;
                }
                budget.chargeCharacters(bounds.length);
                // For some patterns java.util.regex also tries the index between the surrogates of one character.
                if (!splitsSurrogatePair(bounds[0])) {
                    startIndex = bounds[1] + (bounds[0] == bounds[1] ? 1 : 0);
                    startIndex += splitsSurrogatePair(startIndex) ? 1 : 0;
                    return bounds;
                }
                startIndex = bounds[0] + 1;
            }
            return null;
        }

        private boolean splitsSurrogatePair(int index) {
            return index > 0
                    && index < text.length()
                    && Character.isSupplementaryCodePoint(text.codePointAt(index - 1));
        }

        private int @Nullable [] findByBacktracking() {
            boolean hasOverflowed;
            try {
                return matcher.find(startIndex) ? listBounds() : null;
            } catch (MeteredText.AccessLimitException | StackOverflowError e) {
                // java.util.regex recurses once per repetition of a group, and has no depth limit of its own.
                hasOverflowed = e instanceof StackOverflowError;
            }
            long spentCost = meteredText.resetCost();
            budget.exemptCharacters(spentCost);
            RegexProgram program = compileProgram(budget);
            long costLimit = computeCostLimit(text.length());
            if (program != null && (hasOverflowed || spentCost > costLimit)) {
                simulation = new RegexSimulation(program, text, budget, capturesGroups);
                return simulation.findMatch(startIndex);
            }
            if (hasOverflowed) {
                throw new LtqException(
                        ErrorCode.MEMORY_LIMIT_EXCEEDED,
                        "a regular expression that needs backtracking repeats a group too often; repeat a character"
                                + " class instead, such as [ab]* for (a|b)*");
            }
            meteredText.limitCost(costLimit);
            return findByBacktracking();
        }

        private int[] listBounds() {
            int[] bounds = new int[2 + (capturesGroups ? 2 * matcher.groupCount() : 0)];
            Arrays.setAll(bounds, index -> index % 2 == 0 ? matcher.start(index / 2) : matcher.end(index / 2));
            return bounds;
        }
    }
}
