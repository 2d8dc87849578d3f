package io.ltq.engine.evaluation.state;

import java.util.Arrays;

/**
 * A bitmap of the values in one column of a table, with false positives but no false negatives. Term ids are dense, so
 * a few kilobytes answer most lookups that would otherwise miss the processor's cache twice in a hash index.
 */
final class ColumnFilter {
    /** Bounds the bitmap's size. Values that agree in these bits share one bit. */
    private static final int VALUE_MASK = (1 << 20) - 1;

    private static final int MIN_WORD_COUNT = 16;

    private final RowTable table;
    private final int column;
    private final StateRegistry registry;
    private int[] words = {};
    private int rowCount;

    ColumnFilter(RowTable table, int column, StateRegistry registry) {
        this.table = table;
        this.column = column;
        this.registry = registry;
    }

    /** Returns false only if no row of the table has {@code value} in this column. */
    boolean mayContainValue(int value) {
        while (rowCount < table.getRowCount()) {
            addValue(table.getCell(rowCount++, column));
        }
        int wordIndex = getWordIndex(value);
        return wordIndex < words.length && (words[wordIndex] & (1 << value)) != 0;
    }

    /** The values of the removed rows become false positives. */
    void truncateTo(int remainingRowCount) {
        rowCount = Math.min(rowCount, remainingRowCount);
    }

    private void addValue(int value) {
        int wordIndex = getWordIndex(value);
        if (wordIndex >= words.length) {
            int length = Math.max(MIN_WORD_COUNT, 2 * Integer.highestOneBit(wordIndex));
            registry.addRetainedBytes((long) (length - words.length) * Integer.BYTES);
            words = Arrays.copyOf(words, length);
        }
        words[wordIndex] |= 1 << value;
    }

    private static int getWordIndex(int value) {
        return (value & VALUE_MASK) / Integer.SIZE;
    }
}
