package io.ltq.simulator.content;

import it.unimi.dsi.fastutil.HashCommon;

/** A random variable that is a pure function of a seed, a name and two keys. Different names are independent. */
public final class SeededHash {
    private static final long GOLDEN_RATIO = 0x9E3779B97F4A7C15L;

    private final long state;

    public SeededHash(long seed, String name) {
        state = HashCommon.murmurHash3(seed * GOLDEN_RATIO + name.hashCode());
    }

    /** Returns a value that is uniform in [0, 1). */
    public double getFraction(long key, long subkey) {
        long hash = HashCommon.murmurHash3(HashCommon.murmurHash3(state + key) + subkey * GOLDEN_RATIO);
        return (double) (hash >>> 11) * 0x1p-53;
    }

    public double getFraction(long key) {
        return getFraction(key, 0);
    }

    /** Returns a value that is uniform in [0, {@code bound}). */
    public int getInt(long key, long subkey, int bound) {
        return (int) (getFraction(key, subkey) * bound);
    }

    public int getInt(long key, int bound) {
        return getInt(key, 0, bound);
    }
}
