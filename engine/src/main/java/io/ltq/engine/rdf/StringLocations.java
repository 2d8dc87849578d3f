package io.ltq.engine.rdf;

import java.util.Arrays;
import java.util.Objects;

/**
 * The chunk, offset and length of each string of a {@link ByteStringTable}, packed into one {@code long} so that one load
 * yields all three. Locations lie in pages, so growth copies at most the first page.
 */
final class StringLocations {
    /** A chunk with more than one string is at most this long. */
    static final int MAX_OFFSET = 1 << 16;

    private static final int LENGTH_BITS = 29;
    private static final int OFFSET_BITS = 17;
    private static final int PAGE_BITS = 10;
    private static final int PAGE_LENGTH = 1 << PAGE_BITS;

    private long[][] pages = {new long[16]};
    private int capacity = pages[0].length;
    private int size;

    static int getChunkIndex(long location) {
        return (int) (location >>> (OFFSET_BITS + LENGTH_BITS));
    }

    static int getOffset(long location) {
        return (int) (location >>> LENGTH_BITS) & ((1 << OFFSET_BITS) - 1);
    }

    static int getLength(long location) {
        return (int) location & ((1 << LENGTH_BITS) - 1);
    }

    /** Returns whether both strings start at the same byte, and neither is empty. Requires the shorter one first. */
    static boolean overlap(long first, long second) {
        return first >>> LENGTH_BITS == second >>> LENGTH_BITS && getLength(first) > 0;
    }

    /** Appends a location and returns its index. */
    int addLocation(int chunkIndex, int offset, int length) {
        Objects.checkIndex(length, 1 << LENGTH_BITS);
        Objects.checkIndex(chunkIndex, 1 << (Long.SIZE - OFFSET_BITS - LENGTH_BITS));
        if (size == capacity) {
            growCapacity();
        }
        pages[size >>> PAGE_BITS][size & (PAGE_LENGTH - 1)] =
                ((((long) chunkIndex << OFFSET_BITS) | offset) << LENGTH_BITS) | length;
        return size++;
    }

    long getLocation(int index) {
        return pages[index >>> PAGE_BITS][index & (PAGE_LENGTH - 1)];
    }

    int getSize() {
        return size;
    }

    long getRetainedBytes() {
        return (long) capacity * Long.BYTES;
    }

    private void growCapacity() {
        if (capacity < PAGE_LENGTH) {
            capacity *= 4;
            pages[0] = Arrays.copyOf(pages[0], capacity);
            return;
        }
        int pageIndex = capacity >>> PAGE_BITS;
        if (pageIndex == pages.length) {
            pages = Arrays.copyOf(pages, 2 * pageIndex);
        }
        pages[pageIndex] = new long[PAGE_LENGTH];
        capacity += PAGE_LENGTH;
    }
}
