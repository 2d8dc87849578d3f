package io.ltq.fetch;

import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;

/** A table by 64-bit hash whose slots can be loaded ahead of a lookup. Not thread-safe. */
public final class HashIndex<V> extends Long2ObjectOpenHashMap<V> {
    private static final long serialVersionUID = 1;

    public HashIndex() {
        super(DEFAULT_INITIAL_SIZE, FAST_LOAD_FACTOR);
    }

    /** Reads the first slot of {@code hash}, without a branch that depends on it, and returns a value for a prefetcher. */
    public int loadSlot(long hash) {
        int slot = (int) HashCommon.mix(hash) & mask;
        return (int) key[slot] + (value[slot] == null ? 0 : 1);
    }
}
