package io.ltq.engine.evaluation.state;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;

/**
 * Represents the set of documents from which a row was derived, its <em>support</em>, as one integer: 0 is the empty
 * set, a positive value is one document, and a negative value refers to a stored union of two supports. A union takes
 * constant time, and only the supports of emitted rows are ever expanded.
 */
public final class SupportGraph {
    /** The slot of a row that holds its support. */
    public static final int SUPPORT_SLOT = 0;

    public static final int EMPTY = 0;

    private final StateRegistry registry;
    private int[] operands = {};
    private int operandCount;

    public SupportGraph(StateRegistry registry) {
        this.registry = registry;
    }

    public static int ofDocument(int documentIndex) {
        return documentIndex + 1;
    }

    public int mergeSupports(int first, int second) {
        if (first == EMPTY || first == second) {
            return second;
        }
        if (second == EMPTY || (first < 0 && (operands[~first] == second || operands[~first + 1] == second))) {
            return first;
        }
        int start = operandCount;
        operandCount += 2;
        operands = registry.ensureLength(operands, operandCount);
        operands[start] = first;
        operands[start + 1] = second;
        return ~start;
    }

    /** Returns the indexes of the documents in {@code support}, possibly with repetitions. */
    public IntList listDocuments(int support) {
        IntList documents = new IntArrayList();
        IntSet visitedUnions = new IntOpenHashSet();
        IntArrayList pending = IntArrayList.of(support);
        while (!pending.isEmpty()) {
            int next = pending.popInt();
            if (next > 0) {
                documents.add(next - 1);
            } else if (next < 0 && visitedUnions.add(next)) {
                pending.add(operands[~next]);
                pending.add(operands[~next + 1]);
            }
        }
        return documents;
    }
}
