package io.ltq.engine.evaluation.state;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntComparator;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntUnaryOperator;

/**
 * A sorted list of integers that reports where each is inserted. It is a two-level B-tree: an insertion takes
 * O(log n) comparisons, moves at most one block and adds up the sizes of the blocks before it.
 */
public final class RankedList {
    private static final int MAX_BLOCK_SIZE = 2048;

    private final IntComparator comparator;
    private final List<IntArrayList> blocks = new ArrayList<>();

    public RankedList(IntComparator comparator, int... sortedElements) {
        blocks.add(new IntArrayList(sortedElements));
        this.comparator = comparator;
    }

    /** Inserts {@code element} after all that are not greater, and returns its index. */
    public int insertElement(int element) {
        int blockIndex = countNotGreater(
                element, blocks.size() - 1, index -> blocks.get(index + 1).getInt(0));
        IntArrayList block = blocks.get(blockIndex);
        int rank = countNotGreater(element, block.size(), block::getInt);
        block.add(rank, element);
        if (block.size() > MAX_BLOCK_SIZE) {
            blocks.add(blockIndex + 1, new IntArrayList(block.subList(MAX_BLOCK_SIZE / 2, block.size())));
            block.size(MAX_BLOCK_SIZE / 2);
        }
        for (int index = 0; index < blockIndex; index++) {
            rank += blocks.get(index).size();
        }
        return rank;
    }

    /** Returns the smallest {@code limit} elements in order. */
    public int[] listFirst(int limit) {
        IntArrayList elements = new IntArrayList();
        for (int index = 0; index < blocks.size() && elements.size() < limit; index++) {
            IntArrayList block = blocks.get(index);
            elements.addElements(elements.size(), block.elements(), 0, Math.min(block.size(), limit - elements.size()));
        }
        return elements.toIntArray();
    }

    private int countNotGreater(int element, int size, IntUnaryOperator sortedElements) {
        int low = 0;
        int high = size;
        while (low < high) {
            int middle = (low + high) >>> 1;
            if (comparator.compare(sortedElements.applyAsInt(middle), element) <= 0) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }
}
