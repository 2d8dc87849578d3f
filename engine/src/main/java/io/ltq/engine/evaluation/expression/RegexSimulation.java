package io.ltq.engine.evaluation.expression;

import io.ltq.engine.evaluation.state.StepBudget;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Runs all threads of a {@link RegexProgram} over one text in lockstep, as Pike's matcher does. All searches together
 * take time proportional to the text times the program, and no stack.
 */
final class RegexSimulation {
    private static final int CHARACTERS_PER_INSTRUCTION = 2;
    private static final int CHARACTERS_PER_ANCHOR = 16;
    private static final int MAX_VISITED_STATE_COUNT = 1 << 26;

    /** {@code bounds} are those of the groups so far, and are not modified. */
    private record MatchThread(int instructionIndex, int[] bounds) {}

    private final List<RegexProgram.Instruction> instructions;
    private final String text;
    private final MeteredText meteredText;
    private final StepBudget budget;
    private final int[] emptyBounds;
    private final Deque<MatchThread> stack = new ArrayDeque<>();

    /** For each instruction, the last generation in which a thread reached it. Each position has a new generation. */
    private final long[] generations;

    private long generation;

    /**
     * The pairs of position and instruction that threads have reached. Those beyond the end of a match led to no match,
     * so the next search skips them. Only the first {@link #MAX_VISITED_STATE_COUNT} pairs are recorded.
     */
    private final BitSet visitedStates = new BitSet();

    private int searchStartIndex;

    /** Without {@code capturesGroups}, a match has the bounds of group 0 only. */
    RegexSimulation(RegexProgram program, String text, StepBudget budget, boolean capturesGroups) {
        this.instructions = program.instructions();
        this.text = text;
        this.meteredText = new MeteredText(text, budget, 0);
        this.budget = budget;
        this.emptyBounds = new int[2 + (capturesGroups ? 2 * program.groupCount() : 0)];
        this.generations = new long[instructions.size() + 1];
        Arrays.fill(emptyBounds, -1);
    }

    /** Returns an upper bound on the charge for one character, over all searches if {@code capturesGroups}. */
    static long computeMaxCostPerCharacter(RegexProgram program, boolean capturesGroups) {
        long cost = CHARACTERS_PER_INSTRUCTION;
        for (RegexProgram.Instruction instruction : program.instructions()) {
            cost += CHARACTERS_PER_INSTRUCTION;
            if (instruction instanceof RegexProgram.CharacterTest test) {
                cost += test.getUncachedCost();
            } else if (instruction instanceof RegexProgram.Capture) {
                cost += 2 + (capturesGroups ? 2L * program.groupCount() : 0);
            } else {
                // An anchor also reads the adjacent characters, and a branch has a second successor.
                cost += instruction instanceof RegexProgram.Anchor
                        ? 3 * CHARACTERS_PER_ANCHOR
                        : CHARACTERS_PER_INSTRUCTION;
            }
        }
        // The position at which one match ends and the next search starts is visited twice.
        return capturesGroups ? 2 * cost : cost;
    }

    /**
     * Returns the start and end of each group of the first match from {@code startIndex} on, or null if there is none.
     * {@code startIndex} must not precede the end of the previous match.
     */
    int @Nullable [] findMatch(int startIndex) {
        searchStartIndex = startIndex;
        int[] match = null;
        List<MatchThread> threads = new ArrayList<>();
        generation++;
        for (int position = startIndex; position <= text.length() && (match == null || !threads.isEmpty()); ) {
            if (match == null) {
                addThreads(new MatchThread(0, emptyBounds), position, threads);
            }
            int codePoint = position < text.length() ? text.codePointAt(position) : -1;
            position += Character.charCount(codePoint);
            generation++;
            List<MatchThread> nextThreads = new ArrayList<>();
            for (MatchThread thread : threads) {
                if (thread.instructionIndex() == instructions.size()) {
                    // The threads are in order of preference, so only the earlier ones can still replace this match.
                    match = thread.bounds();
                    break;
                }
                RegexProgram.CharacterTest test =
                        (RegexProgram.CharacterTest) instructions.get(thread.instructionIndex());
                if (codePoint >= 0 && test.matchesCodePoint(codePoint, budget)) {
                    addThreads(new MatchThread(thread.instructionIndex() + 1, thread.bounds()), position, nextThreads);
                }
            }
            threads = nextThreads;
        }
        return match;
    }

    /** Runs {@code first} until each of its branches needs a character or matches, and adds those to {@code threads}. */
    private void addThreads(MatchThread first, int position, List<MatchThread> threads) {
        long cost = 0;
        for (MatchThread thread = first; thread != null; thread = stack.poll()) {
            int index = thread.instructionIndex();
            cost += CHARACTERS_PER_INSTRUCTION;
            if (generations[index] == generation || !recordVisit(position, index)) {
                continue;
            }
            generations[index] = generation;
            RegexProgram.Instruction instruction = index < instructions.size() ? instructions.get(index) : null;
            if (instruction instanceof RegexProgram.Branch branch) {
                stack.push(new MatchThread(index + branch.secondOffset(), thread.bounds()));
                stack.push(new MatchThread(index + branch.firstOffset(), thread.bounds()));
            } else if (instruction instanceof RegexProgram.Capture capture) {
                cost += emptyBounds.length;
                stack.push(new MatchThread(index + 1, setBound(thread.bounds(), capture.boundIndex(), position)));
            } else if (instruction instanceof RegexProgram.Anchor anchor) {
                cost += CHARACTERS_PER_ANCHOR;
                if (matchesAnchor(anchor, position)) {
                    stack.push(new MatchThread(index + 1, thread.bounds()));
                }
            } else {
                threads.add(thread);
            }
        }
        budget.chargeCharacters(cost);
    }

    /** Returns false if an earlier search has shown that no match passes through this state. */
    private boolean recordVisit(int position, int instructionIndex) {
        long state = (long) position * generations.length + instructionIndex;
        if (position == searchStartIndex || state >= MAX_VISITED_STATE_COUNT) {
            return true;
        }
        boolean isNew = !visitedStates.get((int) state);
        visitedStates.set((int) state);
        return isNew;
    }

    private boolean matchesAnchor(RegexProgram.Anchor anchor, int position) {
        return anchor.pattern()
                .matcher(meteredText)
                .useTransparentBounds(true)
                .useAnchoringBounds(false)
                .region(position, text.length())
                .lookingAt();
    }

    private static int[] setBound(int[] bounds, int boundIndex, int position) {
        if (boundIndex >= bounds.length) {
            return bounds;
        }
        int[] copy = bounds.clone();
        copy[boundIndex] = position;
        return copy;
    }
}
