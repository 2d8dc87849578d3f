package io.ltq.engine.evaluation.expression;

import io.ltq.api.ErrorCode;
import io.ltq.api.LtqException;
import io.ltq.engine.evaluation.state.StepBudget;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.jena.sparql.expr.ExprEvalException;
import org.apache.jena.sparql.expr.RegexEngine;

/**
 * Makes {@code java.util.regex} charge its work to a step budget.
 *
 * <p>The text counts the matcher's accesses. That alone misses backtracking among alternatives that match the empty
 * string, which reads nothing. So an empty lookahead is added to every alternative and zero-width atom of the pattern:
 * it always succeeds, and under transparent bounds it asks the text for its length.
 */
public final class MeteredRegex {
    public static final int MAX_PATTERN_LENGTH = 2_000;

    private static final String EMPTY_LOOKAHEAD = "(?=)";
    private static final Pattern TOKEN = Pattern.compile("""
            (?<zeroWidth> [$^] | \\\\b\\{g} | \\\\[bBAGZz] | \\\\[1-9][0-9]* | \\\\k<\\w+> )
            | \\\\Q.*?(?:\\\\E|\\z) | \\\\[pPxN]\\{[^}]*} | \\\\c?.
            | (?<flags> \\(\\?[a-zA-Z-]*[:)] )
            | (?<count> \\{[0-9,]*} )
            | (?<classStart> \\[\\^?]? )
            | (?<operator> \\(\\?(?:<?[=!]|>|<\\w+>) | [(|*+?] )
            | .
            """, Pattern.COMMENTS | Pattern.DOTALL);

    private MeteredRegex() {}

    /** Compiles {@code source} with the XPath {@code flags}; throws an unchecked exception if either is malformed. */
    static Pattern compilePattern(String source, String flags) {
        if (source.length() > MAX_PATTERN_LENGTH) {
            throw new LtqException(
                    ErrorCode.CPU_LIMIT_EXCEEDED,
                    "a regular expression has " + source.length() + " characters; the limit is " + MAX_PATTERN_LENGTH);
        }
        String pattern = flags.contains("q") ? Pattern.quote(source) : instrumentPattern(source, flags.contains("x"));
        return Pattern.compile(pattern, RegexEngine.makeMask(flags) & ~Pattern.COMMENTS);
    }

    static Matcher createMatcher(Pattern pattern, String text, StepBudget budget) {
        return pattern.matcher(new MeteredText(text, budget)).useTransparentBounds(true);
    }

    private static String instrumentPattern(String source, boolean ignoresWhitespace) {
        StringBuilder result = new StringBuilder();
        int classDepth = 0;
        boolean followsAtom = false;
        for (Matcher token = TOKEN.matcher(source); token.find(); ) {
            String text = token.group();
            if (token.group("classStart") != null) {
                classDepth++;
            }
            if (classDepth > 0) {
                classDepth -= text.equals("]") ? 1 : 0;
                result.append(text);
                followsAtom = true;
            } else if (!(ignoresWhitespace && text.isBlank())) {
                result.append(instrumentToken(token, followsAtom));
                followsAtom = Stream.of("operator", "count", "flags").allMatch(name -> token.group(name) == null);
            }
        }
        return result.toString();
    }

    private static String instrumentToken(Matcher token, boolean followsAtom) {
        String text = token.group();
        // Java accepts both, unlike XPath: the first repeats the empty string, the second changes the tokenization.
        if ((token.group("count") != null && !followsAtom) || (token.group("flags") != null && text.contains("x"))) {
            throw new ExprEvalException("unexpected " + text + " at index " + token.start() + " of the pattern");
        }
        if (token.group("zeroWidth") != null) {
            return "(?:" + EMPTY_LOOKAHEAD + text + ")";
        }
        return text.equals("|") || text.equals(")") ? EMPTY_LOOKAHEAD + text : text;
    }

    private static final class MeteredText implements CharSequence {
        private static final int ACCESSES_PER_CHARGE = 256;
        /** A step of the matcher takes several times as long as copying a character. */
        private static final int CHARACTERS_PER_ACCESS = 4;

        private final String text;
        private final StepBudget budget;
        private int accessCount;

        MeteredText(String text, StepBudget budget) {
            this.text = text;
            this.budget = budget;
        }

        @Override
        public int length() {
            countAccess();
            return text.length();
        }

        @Override
        public char charAt(int index) {
            countAccess();
            return text.charAt(index);
        }

        @Override
        public CharSequence subSequence(int start, int end) {
            return text.substring(start, end);
        }

        @Override
        public String toString() {
            return text;
        }

        private void countAccess() {
            if (++accessCount % ACCESSES_PER_CHARGE == 0) {
                budget.chargeCharacters((long) ACCESSES_PER_CHARGE * CHARACTERS_PER_ACCESS);
            }
        }
    }
}
