package io.ltq.engine.evaluation.state;

import static io.ltq.engine.evaluation.state.RowTable.NO_ROW;

import java.util.Arrays;
import java.util.concurrent.ThreadLocalRandom;

/**
 * A hash index over a prefix of a table's rows. Its user decides when the prefix grows. Rows are hashed only
 * when a lookup passes the {@link ColumnFilter} of every key column, so an index whose lookups fail stays empty.
 *
 * <p>A bucket holds the newest row of a key, and each row links to the previous row with that key. Invariant: the
 * buckets are as if all rows had been inserted in order, also after a resize. The newest row can therefore be removed
 * without moving another, although collisions are resolved by linear probing.
 */
public final class RowIndex {
    /** Random per process, so that a pod cannot arrange colliding keys. No result depends on it. */
    private static final long HASH_SEED = ThreadLocalRandom.current().nextLong();

    private static final long HASH_MULTIPLIER = 0x9E3779B97F4A7C15L;

    /** Bounds the work that {@link #extendTo} defers to one later lookup, which cannot be suspended. */
    private static final int MAX_UNHASHED_ROWS = 16_384;

    /** Smaller indexes grow faster, since for them rehashing costs more than memory. */
    private static final int MAX_QUADRUPLED_BUCKETS = 2048;

    private static final int NO_BUCKET = -1;

    private final RowTable table;
    private final StateRegistry registry;
    private final int[] keySlots;
    private final int[] keyColumns;
    private final ColumnFilter[] keyFilters;
    /** A row index plus one; 0 in an empty bucket. */
    private int[] buckets = new int[8];
    /** Per row: the previous row with its key, plus one, and the number of such rows. Empty while keys are unique. */
    private int[] links = {};

    private int keyCount;
    /** The rows in the buckets, which are a prefix of the covered rows. */
    private int rowCount;

    private int coveredRowCount;

    /** The greatest value that {@link #internRow} has seen in a key. */
    private int maxInternedValue;

    RowIndex(RowTable table, int[] keySlots, StateRegistry registry) {
        this.table = table;
        this.registry = registry;
        this.keySlots = keySlots;
        this.keyColumns = new int[keySlots.length];
        Arrays.setAll(keyColumns, index -> table.getColumn(keySlots[index]));
        this.keyFilters = new ColumnFilter[keySlots.length];
        Arrays.setAll(keyFilters, index -> table.getColumnFilter(keyColumns[index]));
    }

    /** Covers the table's first {@code targetRowCount} rows, and returns the number of rows that this added. */
    public int extendTo(int targetRowCount) {
        int addedCount = Math.max(0, targetRowCount - coveredRowCount);
        coveredRowCount += addedCount;
        if (coveredRowCount - rowCount > MAX_UNHASHED_ROWS) {
            insertCoveredRows();
        }
        return addedCount;
    }

    public int getCoveredRowCount() {
        return coveredRowCount;
    }

    /** Returns the newest covered row that agrees with {@code row} on the key slots, or {@code NO_ROW}. */
    public int findMatch(int[] row) {
        if (!mayContainKey(row)) {
            return NO_ROW;
        }
        insertCoveredRows();
        return buckets[findBucket(row)] - 1;
    }

    /** Returns the next older row with the key of row {@code rowIndex}, or {@code NO_ROW}. */
    public int getNextMatch(int rowIndex) {
        return 2 * rowIndex < links.length ? links[2 * rowIndex] - 1 : NO_ROW;
    }

    /** Returns, in constant time, the number of matches from {@code rowIndex} on; 0 for {@code NO_ROW}. */
    public int countMatches(int rowIndex) {
        if (rowIndex == NO_ROW) {
            return 0;
        }
        return 2 * rowIndex < links.length ? links[2 * rowIndex + 1] + 1 : 1;
    }

    int internRow(int[] row) {
        coveredRowCount = table.getRowCount();
        int previousMaxValue = maxInternedValue;
        for (int slot : keySlots) {
            maxInternedValue = Math.max(maxInternedValue, row[slot]);
        }
        // Term ids ascend with time, so most new rows have a term that proves them new.
        int rowIndex = maxInternedValue > previousMaxValue ? NO_ROW : findMatch(row);
        return rowIndex == NO_ROW ? table.addRow(row) : rowIndex;
    }

    void truncateTo(int targetRowCount) {
        coveredRowCount = Math.min(coveredRowCount, targetRowCount);
        for (ColumnFilter filter : keyFilters) {
            filter.truncateTo(targetRowCount);
        }
        while (rowCount > targetRowCount) {
            int previous = getNextMatch(--rowCount);
            buckets[findBucketOfStoredRow(rowCount)] = previous + 1;
            if (previous == NO_ROW) {
                keyCount--;
            } else {
                links[2 * rowCount] = 0;
                links[2 * rowCount + 1] = 0;
            }
        }
    }

    private boolean mayContainKey(int[] row) {
        // Later slots tend to hold objects, whose ids are recent and whose bits are therefore cached.
        for (int index = keySlots.length - 1; index >= 0; index--) {
            if (!keyFilters[index].mayContainValue(row[keySlots[index]])) {
                return false;
            }
        }
        return true;
    }

    private void insertCoveredRows() {
        int bucket = NO_BUCKET;
        while (rowCount < coveredRowCount) {
            bucket = findBucketAfter(bucket, rowCount);
            insertNextRow(bucket);
            if (2 * keyCount > buckets.length) {
                growBuckets();
                bucket = NO_BUCKET;
            }
        }
    }

    private void insertNextRow(int bucket) {
        int previous = buckets[bucket] - 1;
        int rowIndex = rowCount++;
        buckets[bucket] = rowIndex + 1;
        if (previous != NO_ROW) {
            links = registry.ensureLength(links, 2 * rowCount);
            links[2 * rowIndex] = previous + 1;
            links[2 * rowIndex + 1] = countMatches(previous);
        } else {
            keyCount++;
        }
    }

    private void growBuckets() {
        int length = buckets.length * (buckets.length < MAX_QUADRUPLED_BUCKETS ? 4 : 2);
        registry.addRetainedBytes((long) (length - buckets.length) * Integer.BYTES);
        buckets = new int[length];
        for (int rowIndex = 0, bucket = NO_BUCKET; rowIndex < rowCount; rowIndex++) {
            bucket = findBucketAfter(bucket, rowIndex);
            buckets[bucket] = rowIndex + 1;
        }
    }

    /** Returns the bucket of a row, given that of the row before it or {@code NO_BUCKET}. Equal keys are often adjacent. */
    private int findBucketAfter(int previousBucket, int rowIndex) {
        return previousBucket != NO_BUCKET && haveSameKey(rowIndex - 1, rowIndex)
                ? previousBucket
                : findBucketOfStoredRow(rowIndex);
    }

    private int findBucket(int[] row) {
        long hash = HASH_SEED;
        for (int slot : keySlots) {
            hash = mixHash(hash, row[slot]);
        }
        int bucket = getFirstBucket(hash);
        while (buckets[bucket] != 0 && !hasKey(buckets[bucket] - 1, row)) {
            bucket = (bucket + 1) & (buckets.length - 1);
        }
        return bucket;
    }

    private int findBucketOfStoredRow(int rowIndex) {
        long hash = HASH_SEED;
        for (int column : keyColumns) {
            hash = mixHash(hash, table.getCell(rowIndex, column));
        }
        int bucket = getFirstBucket(hash);
        while (buckets[bucket] != 0 && !haveSameKey(buckets[bucket] - 1, rowIndex)) {
            bucket = (bucket + 1) & (buckets.length - 1);
        }
        return bucket;
    }

    private boolean hasKey(int rowIndex, int[] row) {
        for (int index = 0; index < keySlots.length; index++) {
            if (table.getCell(rowIndex, keyColumns[index]) != row[keySlots[index]]) {
                return false;
            }
        }
        return true;
    }

    private boolean haveSameKey(int firstRowIndex, int secondRowIndex) {
        for (int column : keyColumns) {
            if (table.getCell(firstRowIndex, column) != table.getCell(secondRowIndex, column)) {
                return false;
            }
        }
        return true;
    }

    private int getFirstBucket(long hash) {
        return (int) ((hash * HASH_MULTIPLIER) >>> 32) & (buckets.length - 1);
    }

    private static long mixHash(long hash, int term) {
        long product = (hash ^ term) * HASH_MULTIPLIER;
        return product ^ (product >>> 32);
    }
}
