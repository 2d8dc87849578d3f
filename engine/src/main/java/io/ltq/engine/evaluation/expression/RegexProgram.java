package io.ltq.engine.evaluation.expression;

import io.ltq.engine.evaluation.state.StepBudget;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Deque;
import java.util.List;
import java.util.regex.Pattern;
import java.util.regex.PatternSyntaxException;
import java.util.stream.IntStream;
import org.apache.commons.lang3.StringUtils;
import org.jspecify.annotations.Nullable;

/**
 * A pattern as a nondeterministic automaton, by Thompson's construction. Only its structure is compiled here: each
 * character test and anchor remains a {@link Pattern}, and so has the meaning that it has in Java. Immutable.
 *
 * @param instructions the first is the start, and the index after the last is the match
 * @param hasGroupInsideRepetition whether a repeated group contains a capturing one. Java may keep what that captured in
 *     a repetition that it has undone, so only the bounds of the whole match are certain to equal Java's
 */
record RegexProgram(List<Instruction> instructions, int groupCount, boolean hasGroupInsideRepetition) {
    private static final int MAX_INSTRUCTION_COUNT = 10_000;
    private static final int CACHED_CHARACTER_COUNT = 128;

    sealed interface Instruction {}

    /**
     * Consumes one code point.
     *
     * @param pattern matches {@code copyCount} copies of the code point
     * @param cachedMatches the result for each ASCII character; not modified
     */
    record CharacterTest(Pattern pattern, int copyCount, BitSet cachedMatches) implements Instruction {
        static CharacterTest compileTest(Pattern pattern, int copyCount) {
            BitSet matches = new BitSet();
            IntStream.range(0, CACHED_CHARACTER_COUNT)
                    .forEach(codePoint -> matches.set(codePoint, matchesPattern(pattern, copyCount, codePoint)));
            return new CharacterTest(pattern, copyCount, matches);
        }

        boolean matchesCodePoint(int codePoint, StepBudget budget) {
            if (codePoint < CACHED_CHARACTER_COUNT) {
                return cachedMatches.get(codePoint);
            }
            budget.chargeCharacters(getUncachedCost());
            return matchesPattern(pattern, copyCount, codePoint);
        }

        int getUncachedCost() {
            return 16 + pattern.pattern().length() / 4;
        }

        private static boolean matchesPattern(Pattern pattern, int copyCount, int codePoint) {
            return pattern.matcher(Character.toString(codePoint).repeat(copyCount))
                    .matches();
        }
    }

    record Anchor(Pattern pattern) implements Instruction {}

    /** Continues at two offsets from itself, which are equal for a jump. A match through the first is preferred. */
    record Branch(int firstOffset, int secondOffset) implements Instruction {}

    /** Records the position as a bound: the start of group n has the index 2n, and its end the next. */
    record Capture(int boundIndex) implements Instruction {}

    /** Requires a valid pattern. Returns null if it is too large, or if its matches might differ from Java's. */
    static @Nullable RegexProgram compileTokens(List<RegexToken> tokens, int flags) {
        Compiler compiler = new Compiler(tokens, flags);
        try {
            return new RegexProgram(
                    List.copyOf(compiler.compileGroup("", 0)), compiler.groupCount, compiler.hasGroupInsideRepetition);
        } catch (UnsupportedOperationException | PatternSyntaxException e) {
            return null;
        }
    }

    private static final class Compiler {
        private static final Pattern UNSUPPORTED_TOKEN =
                Pattern.compile("\\\\(?:[1-9GQRXk].*|b\\{g})|\\(\\?(?:<?[=!]|>|[a-zA-Z]*c.*)", Pattern.DOTALL);

        private final Deque<RegexToken> tokens;
        private final int flags;
        private int groupCount;
        private boolean hasGroupInsideRepetition;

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
            boolean followsLiteral = false;
            while (!tokens.isEmpty() && !isNextToken("|") && !isNextToken(")")) {
                boolean isLiteral = isPlainLiteralNext();
                RegexToken token = tokens.remove();
                int outerGroupCount = groupCount + (token.kind() == RegexToken.Kind.OPERATOR ? 1 : 0);
                List<Instruction> atom = compileAtom(token, isLiteral && (followsLiteral || isPlainLiteralNext()));
                if (!tokens.isEmpty() && tokens.element().isQuantifier() && !isNextToken("?")) {
                    // Java leaves a loop after an empty repetition, whereas the simulation drops that thread.
                    if (canMatchEmpty(atom)) {
                        throw new UnsupportedOperationException("a repeated " + token.text() + " can be empty");
                    }
                    hasGroupInsideRepetition |= groupCount > outerGroupCount;
                }
                appendCode(code, applyQuantifier(atom));
                followsLiteral = isLiteral;
            }
            return code;
        }

        /** Returns whether the next token is a literal without a quantifier. */
        private boolean isPlainLiteralNext() {
            return !tokens.isEmpty()
                    && tokens.element().isLiteral()
                    && tokens.stream().skip(1).limit(1).noneMatch(RegexToken::isQuantifier);
        }

        /** Assumes that every anchor can match. A backward branch leads only to instructions that were reached before. */
        private static boolean canMatchEmpty(List<Instruction> code) {
            BitSet reached = new BitSet();
            reached.set(0);
            for (int index = 0; index >= 0 && index < code.size(); index = reached.nextSetBit(index + 1)) {
                if (code.get(index) instanceof Branch branch) {
                    reached.set(index + branch.firstOffset());
                    reached.set(index + branch.secondOffset());
                } else if (!(code.get(index) instanceof CharacterTest)) {
                    reached.set(index + 1);
                }
            }
            return reached.get(code.size());
        }

        private List<Instruction> compileAtom(RegexToken token, boolean isInLiteralSequence) {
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
                default -> {
                    // Java folds the case of a sequence of literals differently: only there does U+00DF match U+1E9E.
                    int copyCount = isInLiteralSequence ? 2 : 1;
                    yield List.of(CharacterTest.compileTest(
                            Pattern.compile(inlineFlags + text.repeat(copyCount), flags), copyCount));
                }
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
