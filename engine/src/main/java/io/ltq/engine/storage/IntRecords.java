package io.ltq.engine.storage;

import java.util.Arrays;

/**
 * An append-only sequence of records, each a fixed number of {@code int} fields. Records lie in pages, so the collector
 * sees neither an object per record nor a humongous array, and growth copies at most the first page. Not thread-safe.
 */
public final class IntRecords {
    private static final int PAGE_BITS = 10;
    private static final int RECORDS_PER_PAGE = 1 << PAGE_BITS;
    private static final int INITIAL_CAPACITY = 16;

    private final int fieldCount;
    private int[][] pages = {{}};
    private int capacity;
    private int size;

    public IntRecords(int fieldCount) {
        this.fieldCount = fieldCount;
    }

    /** Appends a record whose fields are 0, and returns its index. */
    public int addRecord() {
        if (size == capacity) {
            growCapacity();
        }
        return size++;
    }

    /** Appends records whose fields are 0 until there are at least {@code minSize}. */
    public void extendTo(int minSize) {
        while (capacity < minSize) {
            growCapacity();
        }
        size = Math.max(size, minSize);
    }

    public int getField(int index, int field) {
        return pages[index >>> PAGE_BITS][getOffset(index) + field];
    }

    public void setField(int index, int field, int value) {
        pages[index >>> PAGE_BITS][getOffset(index) + field] = value;
    }

    public int getSize() {
        return size;
    }

    public long getRetainedBytes() {
        return (long) capacity * fieldCount * Integer.BYTES;
    }

    private int getOffset(int index) {
        return (index & (RECORDS_PER_PAGE - 1)) * fieldCount;
    }

    private void growCapacity() {
        if (capacity < RECORDS_PER_PAGE) {
            capacity = Math.min(RECORDS_PER_PAGE, Math.max(INITIAL_CAPACITY, 4 * capacity));
            pages[0] = Arrays.copyOf(pages[0], capacity * fieldCount);
            return;
        }
        int pageIndex = capacity >>> PAGE_BITS;
        if (pageIndex == pages.length) {
            pages = Arrays.copyOf(pages, 2 * pageIndex);
        }
        pages[pageIndex] = new int[RECORDS_PER_PAGE * fieldCount];
        capacity += RECORDS_PER_PAGE;
    }
}
