package io.ltq.engine.rdf;

import java.util.Arrays;

/**
 * A two-way associative cache from a predicate's prefixed name or keyword, as spelled, to its id. A hit replaces two hash
 * lookups and the expansion of the name. Only names of 1 to 23 bytes that a space follows are cached. Entries are valid
 * until a prefix changes.
 */
final class PredicateCache {
    static final int MISS = -1;

    private static final int KEY_WORDS = 3;
    private static final int KEY_BYTES = KEY_WORDS * Long.BYTES;

    /** The key, and then the length of the IRI above the predicate. */
    private static final int ENTRY_WORDS = KEY_WORDS + 1;

    private static final int SET_BITS = 5;
    private static final int SET_WORDS = 2 * ENTRY_WORDS;

    private final TurtleInput input;
    private final TripleCollector collector;
    private final long[] entries = new long[SET_WORDS << SET_BITS];
    private boolean isEmpty = true;

    // The name of the last miss. Its key includes the space, so it is not 0 and differs for names of different lengths.
    private final long[] missedKey = new long[KEY_WORDS];
    private int missedNameEnd;

    PredicateCache(TurtleInput input, TripleCollector collector) {
        this.input = input;
        this.collector = collector;
    }

    /** Consumes the next token with its space and returns its predicate if it is cached; otherwise returns {@link #MISS}. */
    int acceptPredicate() {
        byte[] bytes = input.getArray();
        int start = input.getPosition();
        if (start + KEY_BYTES > input.getEnd()) {
            return recordMiss(-1, 0, 0, 0);
        }
        long first = ByteSearch.readLong(bytes, start);
        long second = ByteSearch.readLong(bytes, start + Long.BYTES);
        long third = ByteSearch.readLong(bytes, start + 2 * Long.BYTES);
        // Each mask has the bytes up to the first space, and is computed without a branch.
        long firstMask = maskThroughSpace(first);
        long secondMask = maskThroughSpace(second) & maskIfNoSpace(first);
        long thirdMask = maskThroughSpace(third) & maskIfNoSpace(first) & maskIfNoSpace(second);
        first &= firstMask;
        second &= secondMask;
        third &= thirdMask;
        int length = (Long.bitCount(firstMask) + Long.bitCount(secondMask) + Long.bitCount(thirdMask)) / Byte.SIZE;
        int entry = findSet(first, second, third);
        if (!hasKey(entry, first, second, third)) {
            entry += ENTRY_WORDS;
            if (!hasKey(entry, first, second, third)) {
                // An IRI reference may depend on the base.
                boolean isCacheable = bytes[start] != '<' && bytes[start + length - 1] == ' ';
                return recordMiss(isCacheable ? start + length - 1 : -1, first, second, third);
            }
        }
        input.setPosition(start + length);
        long value = entries[entry + KEY_WORDS];
        collector.chargeWork(value >>> Integer.SIZE);
        return (int) value;
    }

    /** Caches the token that was parsed after the last miss, provided that it ended at the space. */
    void addPredicate(int predicate, int iriLength) {
        if (input.getPosition() == missedNameEnd) {
            int entry = findSet(missedKey[0], missedKey[1], missedKey[2]);
            System.arraycopy(entries, entry, entries, entry + ENTRY_WORDS, ENTRY_WORDS);
            System.arraycopy(missedKey, 0, entries, entry, KEY_WORDS);
            entries[entry + KEY_WORDS] = ((long) iriLength << Integer.SIZE) | Integer.toUnsignedLong(predicate);
            isEmpty = false;
        }
    }

    void clearEntries() {
        if (!isEmpty) {
            Arrays.fill(entries, 0);
            isEmpty = true;
        }
    }

    private int recordMiss(int nameEnd, long first, long second, long third) {
        missedNameEnd = nameEnd;
        missedKey[0] = first;
        missedKey[1] = second;
        missedKey[2] = third;
        return MISS;
    }

    /** An empty entry has the key of 24 zero bytes, which the last test excludes. */
    private boolean hasKey(int entry, long first, long second, long third) {
        return ((entries[entry] ^ first) | (entries[entry + 1] ^ second) | (entries[entry + 2] ^ third)) == 0
                && first != 0;
    }

    private static int findSet(long first, long second, long third) {
        return SET_WORDS * (int) (((first + second + third) * 0x9E3779B97F4A7C15L) >>> (Long.SIZE - SET_BITS));
    }

    private static long maskThroughSpace(long word) {
        long spaces = ByteSearch.matchEqual(word, ' ');
        return spaces ^ (spaces - 1);
    }

    private static long maskIfNoSpace(long word) {
        long spaces = ByteSearch.matchEqual(word, ' ');
        return (~spaces & (spaces - 1)) >> (Long.SIZE - 1);
    }
}
