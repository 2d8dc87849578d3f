package io.ltq.engine.evaluation.expression;

import io.ltq.engine.evaluation.state.StepBudget;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Deque;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.apache.commons.lang3.StringUtils;
import org.jspecify.annotations.Nullable;

/**
 * A pattern as a nondeterministic automaton, by Thompson's construction. Only its structure is compiled here: each
 * character test and anchor remains a {@link Pattern}, and so has the meaning that it has in Java. Immutable.
 *
 * @param instructions the first is the start, and the index after the last is the match
 */
record RegexProgram(List<Instruction> instructions, int groupCount) {
    private static final int MAX_INSTRUCTION_COUNT = 10_000;
    private static final int CACHED_CHARACTER_COUNT = 128;

    sealed interface Instruction {}

    /** Consumes one code point. {@code cachedMatches} has the result for each ASCII character, and is not modified. */
    record CharacterTest(Pattern pattern, BitSet cachedMatches) implements Instruction {
        static CharacterTest compileTest(Pattern pattern) {
            BitSet matches = new BitSet();
            IntStream.range(0, CACHED_CHARACTER_COUNT)
                    .forEach(codePoint -> matches.set(codePoint, matchesPattern(pattern, codePoint)));
            return new CharacterTest(pattern, matches);
        }

        boolean matchesCodePoint(int codePoint, StepBudget budget) {
            if (codePoint < CACHED_CHARACTER_COUNT) {
                return cachedMatches.get(codePoint);
            }
            budget.chargeCharacters(16 + pattern.pattern().length() / 4);
            return matchesPattern(pattern, codePoint);
        }

        private static boolean matchesPattern(Pattern pattern, int codePoint) {
            return pattern.matcher(Character.toString(codePoint)).matches();
        }
    }

    record Anchor(Pattern pattern) implements Instruction {}

    /** Continues at two offsets from itself, which are equal for a jump. A match through the first is preferred. */
    record Branch(int firstOffset, int secondOffset) implements Instruction {}

    /** Records the position as a bound: the start of group n has the index 2n, and its end the next. */
    record Capture(int boundIndex) implements Instruction {}

    /** Requires a valid pattern. Returns null if it is too large, or has a construct such as a back reference. */
    static @Nullable RegexProgram compileTokens(List<RegexToken> tokens, int flags) {
        Compiler compiler = new Compiler(tokens, flags);
        try {
            return new RegexProgram(List.copyOf(compiler.compileGroup("", 0)), compiler.groupCount);
        } catch (UnsupportedOperationException e) {
            return null;
        }
    }

    private static final class Compiler {
        private static final Pattern UNSUPPORTED_TOKEN =
                Pattern.compile("\\\\(?:[1-9GQRXk].*|b\\{g})|\\(\\?(?:<?[=!]|>)", Pattern.DOTALL);

        private final Deque<RegexToken> tokens;
        private final int flags;
        private int groupCount;

        /** The inline flags in effect, as they are written. */
        private String inlineFlags = "";

        Compiler(List<RegexToken> tokens, int flags) {
            this.tokens = new ArrayDeque<>(tokens);
            this.flags = flags;
        }

        /** Compiles up to the group's closing parenthesis. {@code groupIndex} is negative unless it captures. */
        List<Instruction> compileGroup(String addedFlags, int groupIndex) {
            String outerFlags = inlineFlags;
            inlineFlags += addedFlags;
            List<Instruction> code = compileSequence();
            while (consumeToken("|")) {
                List<Instruction> alternative = compileSequence();
                code.add(0, new Branch(1, code.size() + 2));
                code.add(new Branch(alternative.size() + 1, alternative.size() + 1));
                appendCode(code, alternative);
            }
            consumeToken(")");
            inlineFlags = outerFlags;
            if (groupIndex >= 0) {
                code.add(0, new Capture(2 * groupIndex));
                code.add(new Capture(2 * groupIndex + 1));
            }
            return code;
        }

        private List<Instruction> compileSequence() {
            List<Instruction> code = new ArrayList<>();
            while (!tokens.isEmpty() && !isNextToken("|") && !isNextToken(")")) {
                appendCode(code, applyQuantifier(compileAtom(tokens.remove())));
            }
            return code;
        }

        private List<Instruction> compileAtom(RegexToken token) {
            String text = token.text();
            // An operator that starts no group is the suffix of a possessive quantifier.
            if (UNSUPPORTED_TOKEN.matcher(text).matches()
                    || (token.kind() == RegexToken.Kind.OPERATOR && !text.startsWith("("))) {
                throw new UnsupportedOperationException(text + " needs backtracking");
            }
            if (token.kind() == RegexToken.Kind.FLAGS && text.endsWith(")")) {
                inlineFlags += text;
                return List.of();
            }
            return switch (token.kind()) {
                case FLAGS -> compileGroup(text.equals("(?:") ? "" : text.replace(':', ')'), -1);
                case OPERATOR -> compileGroup("", ++groupCount);
                case ZERO_WIDTH -> List.of(new Anchor(Pattern.compile(inlineFlags + text, flags)));
                default -> List.of(CharacterTest.compileTest(Pattern.compile(inlineFlags + text, flags)));
            };
        }

        private List<Instruction> applyQuantifier(List<Instruction> atom) {
            String range = consumeQuantifier();
            if (range == null) {
                return atom;
            }
            boolean isLazy = consumeToken("?");
            int minCount = Integer.parseInt(StringUtils.substringBefore(range, ','));
            boolean isUnbounded = range.endsWith(",");
            int maxCount = isUnbounded ? minCount : Integer.parseInt(range.substring(range.indexOf(',') + 1));
            requireSize((long) maxCount * (atom.size() + 1));
            List<Instruction> code = new ArrayList<>();
            for (int count = 0; count < maxCount; count++) {
                if (count >= minCount) {
                    code.add(createExit((maxCount - count) * (atom.size() + 1), isLazy));
                }
                code.addAll(atom);
            }
            if (isUnbounded) {
                code.add(createExit(atom.size() + 2, isLazy));
                code.addAll(atom);
                code.add(new Branch(-atom.size() - 1, -atom.size() - 1));
            }
            return code;
        }

        /** Returns the next token as the text between the braces of a count, or null if it is no quantifier. */
        private @Nullable String consumeQuantifier() {
            if (!tokens.isEmpty() && tokens.element().kind() == RegexToken.Kind.COUNT) {
                return StringUtils.strip(tokens.remove().text(), "{}");
            }
            if (consumeToken("*")) {
                return "0,";
            }
            if (consumeToken("+")) {
                return "1,";
            }
            return consumeToken("?") ? "0,1" : null;
        }

        private static Branch createExit(int offset, boolean isLazy) {
            return isLazy ? new Branch(offset, 1) : new Branch(1, offset);
        }

        private static void appendCode(List<Instruction> code, List<Instruction> addedCode) {
            requireSize((long) code.size() + addedCode.size());
            code.addAll(addedCode);
        }

        private static void requireSize(long instructionCount) {
            if (instructionCount > MAX_INSTRUCTION_COUNT) {
                throw new UnsupportedOperationException("the program has " + instructionCount + " instructions");
            }
        }

        private boolean isNextToken(String text) {
            return !tokens.isEmpty() && tokens.element().text().equals(text);
        }

        private boolean consumeToken(String text) {
            boolean isNext = isNextToken(text);
            if (isNext) {
                tokens.remove();
            }
            return isNext;
        }
    }
}
