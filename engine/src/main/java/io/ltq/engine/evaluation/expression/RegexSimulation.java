package io.ltq.engine.evaluation.expression;

import io.ltq.engine.evaluation.state.StepBudget;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Runs all threads of a {@link RegexProgram} over one text in lockstep, as Pike's matcher does. A search takes time
 * proportional to the text times the program, and no stack.
 */
final class RegexSimulation {
    private static final int CHARACTERS_PER_INSTRUCTION = 2;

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

    /** Returns the start and end of each group of the first match from {@code startIndex} on, or null if there is none. */
    int @Nullable [] findMatch(int startIndex) {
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
            if (generations[index] == generation) {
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
                cost += 8 * CHARACTERS_PER_INSTRUCTION;
                if (matchesAnchor(anchor, position)) {
                    stack.push(new MatchThread(index + 1, thread.bounds()));
                }
            } else {
                threads.add(thread);
            }
        }
        budget.chargeCharacters(cost);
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
