package io.ltq.engine.evaluation.state;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.BitSet;

/**
 * Represents the set of documents from which a row was derived, its <em>support</em>, as one integer: 0 is the empty
 * set, a positive value is one document, and a negative value refers to a stored union of two supports. A union takes
 * constant time, and only the supports of emitted rows are ever expanded.
 */
public final class SupportGraph {
    /** The slot of a row that holds its support. */
    public static final int SUPPORT_SLOT = 0;

    public static final int EMPTY = 0;

    /** Expanding a smaller support again is cheaper than recording that it was listed. */
    private static final int MIN_RECORDED_DOCUMENT_COUNT = 64;

    private final StateRegistry registry;
    private final BitSet listedUnions = new BitSet(0);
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

    /**
     * Returns the indexes of the documents in {@code support}. It may omit those that an earlier call returned, since
     * the rows of a path would otherwise take quadratic time in its length.
     */
    public IntList listNewDocuments(int support) {
        if (support == EMPTY) {
            return IntList.of();
        }
        IntList documents = new IntArrayList();
        IntSet visited = new IntOpenHashSet();
        IntArrayList pending = IntArrayList.of(support);
        while (!pending.isEmpty()) {
            int next = pending.popInt();
            if (next > 0 && visited.add(next)) {
                documents.add(next - 1);
            } else if (next < 0 && !listedUnions.get(~next) && visited.add(next)) {
                pending.add(operands[~next]);
                pending.add(operands[~next + 1]);
            }
        }
        if (documents.size() >= MIN_RECORDED_DOCUMENT_COUNT) {
            visited.intStream().filter(member -> member < 0).forEach(union -> listedUnions.set(~union));
        }
        return documents;
    }
}
