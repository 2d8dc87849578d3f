package io.ltq.engine.rdf;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A direct-mapped cache from a predicate's prefixed name, as spelled, to its id. A hit replaces two hash lookups and the
 * expansion of the name. Only names of 1 to 15 bytes that a space follows are cached. Entries are valid until a prefix
 * changes.
 */
final class PredicateCache {
    static final int MISS = -1;

    private static final int SLOT_BITS = 7;
    private static final int KEY_BYTES = 2 * Long.BYTES;

    private record Entry(long lowKey, long highKey, int predicate, int iriLength) {}

    private final TurtleInput input;
    private final TripleCollector collector;
    private final @Nullable Entry[] entries = new Entry[1 << SLOT_BITS];
    private boolean isEmpty = true;

    // The name of the last lookup. Its key includes the space, so names of different lengths have different keys.
    private int nameEnd;
    private long lowKey;
    private long highKey;

    PredicateCache(TurtleInput input, TripleCollector collector) {
        this.input = input;
        this.collector = collector;
    }

    /** Consumes the next token and returns its predicate if it is cached; otherwise returns {@link #MISS}. */
    int acceptPredicate() {
        if (!readKey()) {
            return MISS;
        }
        Entry entry = entries[getSlotIndex()];
        if (entry == null || entry.lowKey() != lowKey || entry.highKey() != highKey) {
            return MISS;
        }
        input.setPosition(nameEnd);
        collector.chargeWork(entry.iriLength());
        return entry.predicate();
    }

    /** Caches the token that was parsed after the last miss, provided that it ended at the space. */
    void addPredicate(int predicate, int iriLength) {
        if (input.getPosition() == nameEnd) {
            entries[getSlotIndex()] = new Entry(lowKey, highKey, predicate, iriLength);
            isEmpty = false;
        }
    }

    void clearEntries() {
        if (!isEmpty) {
            Arrays.fill(entries, null);
            isEmpty = true;
        }
    }

    private boolean readKey() {
        byte[] bytes = input.getArray();
        int start = input.getPosition();
        nameEnd = -1;
        // An IRI reference may depend on the base.
        if (start + KEY_BYTES > input.getEnd() || bytes[start] == '<') {
            return false;
        }
        int length = ByteSearch.findEither(bytes, start, start + KEY_BYTES, ' ', ' ') - start;
        if (length == KEY_BYTES) {
            return false;
        }
        nameEnd = start + length;
        long lastWordMask = -1L >>> (Byte.SIZE * (Long.BYTES - 1 - length % Long.BYTES));
        lowKey = ByteSearch.readLong(bytes, start) & (length < Long.BYTES ? lastWordMask : -1L);
        highKey = length < Long.BYTES ? 0 : ByteSearch.readLong(bytes, start + Long.BYTES) & lastWordMask;
        return true;
    }

    private int getSlotIndex() {
        return (int) (((lowKey + highKey) * 0x9E3779B97F4A7C15L) >>> (Long.SIZE - SLOT_BITS));
    }
}
