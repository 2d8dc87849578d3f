package io.ltq.fetch.pod;

import io.netty.util.AsciiString;
import java.security.SecureRandom;

/**
 * 64-bit hashes of URLs and pod keys under a secret of this process, so that the author of links cannot choose collisions.
 * A hash is never sent or stored, and nothing may depend on the order of hashes.
 */
public final class KeyedHash {
    private static final long[] SECRETS = new SecureRandom().longs(2).toArray();
    private static final long SEED = SECRETS[0];
    private static final long FACTOR = SECRETS[1] | 1;
    private static final int CHARACTERS_PER_WORD = Long.SIZE / Character.SIZE;

    private KeyedHash() {}

    /** Hashes the first {@code length} characters of {@code text}, with ASCII letters in lower case if {@code ignoresCase}. */
    public static long hashPrefix(String text, int length, boolean ignoresCase) {
        long hash = SEED + length;
        long word = 0;
        for (int index = 0; index < length; index++) {
            char character = text.charAt(index);
            word = word << Character.SIZE | (ignoresCase ? AsciiString.toLowerCase(character) : character);
            if (index % CHARACTERS_PER_WORD == CHARACTERS_PER_WORD - 1) {
                hash = foldProduct(hash ^ word);
            }
        }
        return foldProduct(foldProduct(hash) ^ word);
    }

    private static long foldProduct(long value) {
        return Math.multiplyHigh(value, FACTOR) ^ (value * FACTOR);
    }
}
