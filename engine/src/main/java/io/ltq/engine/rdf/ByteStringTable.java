package io.ltq.engine.rdf;

import static io.ltq.engine.rdf.ByteSearch.readLong;

import java.util.Arrays;
import java.util.concurrent.ThreadLocalRandom;

/**
 * Numbers distinct byte strings 1, 2, 3, ... without an object per string.
 *
 * <p>Strings lie in chunks that never move and are too small for the collector to treat as humongous. A hash slot holds
 * a string's hash beside its id, so that neither a miss nor a resize reads the string. Lookups do not modify the
 * table, so a table that is no longer added to may be read by many threads.
 */
public final class ByteStringTable {
    /** The id of no string. */
    public static final int ABSENT = 0;

    private static final int FIRST_CHUNK_BYTES = 1 << 10;
    /** Leaves room for the array's header. Otherwise a collector's region of 256 KiB holds three chunks instead of four. */
    private static final int MAX_CHUNK_BYTES = StringLocations.MAX_OFFSET - 64;

    // Random per process, so that a pod cannot compute colliding IRIs. Ids do not depend on them.
    private static final long HASH_SEED = ThreadLocalRandom.current().nextLong();
    private static final long HASH_KEY = ThreadLocalRandom.current().nextLong();

    private final Prefetcher prefetcher = new Prefetcher();
    private final StringLocations locations = new StringLocations();
    private long[] slots = new long[64];

    private byte[][] chunks = {new byte[FIRST_CHUNK_BYTES]};
    private int usedSlotCount;
    private int chunkIndex;
    private int chunkOffset;
    private long totalChunkBytes = FIRST_CHUNK_BYTES;

    public ByteStringTable() {
        // Reserves the id ABSENT.
        locations.addLocation(0, 0, 0);
    }

    /** Returns the id of the given bytes, adding a copy of them if they are new. */
    public int internBytes(byte[] bytes, int offset, int length) {
        return internWithStem(hashBytes(bytes, offset, length), bytes, offset, length, length);
    }

    /**
     * Interns a string together with its stem, the first {@code stemLength} bytes, whose {@link #hashBytes} is {@code
     * stemHash}. Returns the id of the whole string. A new stem and its first extension share their bytes and one hash
     * slot, and have consecutive ids. The caller must derive {@code stemLength}, which is positive unless it is {@code
     * length}, from the bytes alone, and use the same stem in {@link #findWithStem}.
     */
    int internWithStem(int stemHash, byte[] bytes, int offset, int stemLength, int length) {
        int slotIndex = findSlot(stemHash, bytes, offset, stemLength);
        int stem = (int) slots[slotIndex];
        if (stem != ABSENT) {
            if (stemLength == length) {
                return stem;
            }
            return isFirstExtension(stem, bytes, offset, length) ? stem + 1 : internBytes(bytes, offset, length);
        }
        if (length > chunks[chunkIndex].length - chunkOffset || chunkOffset > MAX_CHUNK_BYTES) {
            addChunk(length);
        }
        int start = chunkOffset;
        System.arraycopy(bytes, offset, chunks[chunkIndex], start, length);
        chunkOffset += length;
        stem = fillSlot(slotIndex, stemHash, locations.addLocation(chunkIndex, start, stemLength));
        return stemLength == length ? stem : locations.addLocation(chunkIndex, start, length);
    }

    /** Returns the id of a string that {@link #internWithStem} has added, or {@link #ABSENT}. */
    int findWithStem(byte[] bytes, int offset, int stemLength, int length) {
        int stem = findBytes(bytes, offset, stemLength);
        if (stem == ABSENT || stemLength == length) {
            return stem;
        }
        return isFirstExtension(stem, bytes, offset, length) ? stem + 1 : findBytes(bytes, offset, length);
    }

    /** Returns whether string {@code id} was added together with its stem, which then is string {@code id - 1}. */
    boolean followsStem(int id) {
        return StringLocations.overlap(locations.getLocation(id - 1), locations.getLocation(id));
    }

    /** Returns the id of the given bytes, or {@link #ABSENT}. */
    public int findBytes(byte[] bytes, int offset, int length) {
        return (int) slots[findSlot(hashBytes(bytes, offset, length), bytes, offset, length)];
    }

    /** Returns the array that holds string {@code id} at {@link #getOffset}. The caller must not modify it. */
    public byte[] getArray(int id) {
        return chunks[StringLocations.getChunkIndex(locations.getLocation(id))];
    }

    public int getOffset(int id) {
        return StringLocations.getOffset(locations.getLocation(id));
    }

    public int getLength(int id) {
        return StringLocations.getLength(locations.getLocation(id));
    }

    /** Returns the number of strings, which is also the highest id. */
    public int getSize() {
        return locations.getSize() - 1;
    }

    public long getRetainedBytes() {
        return totalChunkBytes + (long) slots.length * Long.BYTES + locations.getRetainedBytes();
    }

    /** Prefetches the first slot of each of the first {@code count} hashes, and the string in it if the hash matches. */
    void prefetchEntries(int[] hashes, int count) {
        int mask = slots.length - 1;
        for (int index = 0; index < count; index++) {
            prefetcher.consumeValue((int) slots[hashes[index] & mask]);
        }
        for (int index = 0; index < count; index++) {
            long slot = slots[hashes[index] & mask];
            if ((int) (slot >>> 32) == hashes[index]) {
                prefetchString((int) slot);
            }
        }
    }

    void prefetchString(int id) {
        prefetcher.prefetchRange(getArray(id), getOffset(id), getLength(id));
    }

    private int findSlot(int hash, byte[] bytes, int offset, int length) {
        int mask = slots.length - 1;
        for (int index = hash & mask; ; index = (index + 1) & mask) {
            long slot = slots[index];
            if (slot == 0 || ((int) (slot >>> 32) == hash && hasBytes((int) slot, bytes, offset, length))) {
                return index;
            }
        }
    }

    private boolean hasBytes(int id, byte[] bytes, int offset, int length) {
        long location = locations.getLocation(id);
        int start = StringLocations.getOffset(location);
        return StringLocations.getLength(location) == length
                && Arrays.equals(
                        chunks[StringLocations.getChunkIndex(location)],
                        start,
                        start + length,
                        bytes,
                        offset,
                        offset + length);
    }

    private int fillSlot(int slotIndex, int hash, int id) {
        slots[slotIndex] = ((long) hash << 32) | id;
        if (++usedSlotCount * 3L > slots.length * 2L) {
            growSlots();
        }
        return id;
    }

    private boolean isFirstExtension(int stem, byte[] bytes, int offset, int length) {
        return stem < getSize() && followsStem(stem + 1) && hasBytes(stem + 1, bytes, offset, length);
    }

    private void addChunk(int minimumBytes) {
        if (++chunkIndex == chunks.length) {
            chunks = Arrays.copyOf(chunks, chunks.length * 2);
        }
        chunks[chunkIndex] = new byte[Math.max(minimumBytes, (int) Math.min(totalChunkBytes, MAX_CHUNK_BYTES))];
        totalChunkBytes += chunks[chunkIndex].length;
        chunkOffset = 0;
    }

    private void growSlots() {
        long[] grown = new long[slots.length * 2];
        int mask = grown.length - 1;
        for (long slot : slots) {
            if (slot != 0) {
                int index = (int) (slot >>> 32) & mask;
                while (grown[index] != 0) {
                    index = (index + 1) & mask;
                }
                grown[index] = slot;
            }
        }
        slots = grown;
    }

    /** Folds 16 bytes per multiplication; the last block overlaps the one before it. */
    public static int hashBytes(byte[] bytes, int offset, int length) {
        int end = offset + length;
        long state = HASH_SEED;
        long first = 0;
        long second = 0;
        if (length >= Long.BYTES) {
            for (int index = offset; index + 16 < end; index += 16) {
                state = foldProduct(readLong(bytes, index) ^ HASH_KEY, readLong(bytes, index + 8) ^ state);
            }
            first = readLong(bytes, Math.max(offset, end - 16));
            second = readLong(bytes, end - 8);
        } else {
            for (int index = offset; index < end; index++) {
                first = (first << 8) | (bytes[index] & 0xFF);
            }
        }
        return (int) foldProduct(foldProduct(first ^ HASH_KEY, second ^ state) + length, 0x9E3779B97F4A7C15L);
    }

    private static long foldProduct(long left, long right) {
        return (left * right) ^ Math.multiplyHigh(left, right);
    }
}
