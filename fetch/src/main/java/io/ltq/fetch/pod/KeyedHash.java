package io.ltq.fetch.pod;

import java.security.SecureRandom;

/**
 * 64-bit hashes of URLs and pod keys under a secret of this process, so that the author of links cannot choose collisions.
 * A hash is never sent or stored, and nothing may depend on the order of hashes.
 */
final class KeyedHash {
    private static final long[] SECRETS = new SecureRandom().longs(2).toArray();
    private static final long SEED = SECRETS[0];
    private static final long FACTOR = SECRETS[1] | 1;

    private KeyedHash() {}

    /** Returns the hash of the origin {@code url[0, end)}. */
    static long hashOrigin(byte[] url, int end) {
        return extendHash(SEED, url, 0, end, false);
    }

    /**
     * Continues {@code hash} with {@code url[start, end)}, whose ASCII letters count as lower case if {@code ignoresCase}.
     * {@code end} is at least 8, the length of the shortest origin.
     */
    static long extendHash(long hash, byte[] url, int start, int end, boolean ignoresCase) {
        long state = foldProduct(hash + end - start);
        int index = start;
        for (; end - index > Long.BYTES; index += Long.BYTES) {
            state = addWord(state, ByteWords.readWord(url, index), ignoresCase);
        }
        return foldProduct(addWord(state, ByteWords.readLastWord(url, index, end), ignoresCase));
    }

    private static long addWord(long state, long word, boolean ignoresCase) {
        return foldProduct(state ^ (ignoresCase ? ByteWords.toLowerCase(word) : word));
    }

    private static long foldProduct(long value) {
        return Math.multiplyHigh(value, FACTOR) ^ (value * FACTOR);
    }
}
