package io.ltq.fetch.pod;

import io.netty.util.AsciiString;
import java.security.SecureRandom;

/**
 * 64-bit hashes of URLs and pod keys under a secret of this process, so that the author of links cannot choose collisions.
 * A hash is never sent or stored, and nothing may depend on the order of hashes.
 */
final class KeyedHash {
    private static final long[] SECRETS = new SecureRandom().longs(2).toArray();
    private static final long SEED = SECRETS[0];
    private static final long FACTOR = SECRETS[1] | 1;
    private static final int CHARACTERS_PER_WORD = Long.SIZE / Character.SIZE;

    private KeyedHash() {}

    static long hashText(String text) {
        return extendHash(SEED, text, 0, text.length(), false);
    }

    /** Continues {@code hash} with {@code text[start, end)}, whose ASCII letters count as lower case if {@code ignoresCase}. */
    static long extendHash(long hash, String text, int start, int end, boolean ignoresCase) {
        long state = foldProduct(hash + end - start);
        long word = 0;
        for (int index = start; index < end; index++) {
            char character = text.charAt(index);
            word = word << Character.SIZE | (ignoresCase ? AsciiString.toLowerCase(character) : character);
            if ((index - start) % CHARACTERS_PER_WORD == CHARACTERS_PER_WORD - 1) {
                state = foldProduct(state ^ word);
            }
        }
        return foldProduct(foldProduct(state) ^ word);
    }

    private static long foldProduct(long value) {
        return Math.multiplyHigh(value, FACTOR) ^ (value * FACTOR);
    }
}
