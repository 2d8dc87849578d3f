package io.ltq.fetch.pod;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/** Reads ranges of bytes as little-endian words of eight. */
final class ByteWords {
    private static final VarHandle LONGS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
    private static final long LOW_BITS = 0x0101010101010101L;
    private static final long HIGH_BITS = 0x8080808080808080L;
    private static final long GOLDEN_RATIO = 0x9E3779B97F4A7C15L;

    private ByteWords() {}

    static long readWord(byte[] bytes, int index) {
        return (long) LONGS.get(bytes, index);
    }

    /** Returns {@code bytes[start, end)}, at most eight bytes, padded with zeros. Requires that {@code end} is at least 8. */
    static long readLastWord(byte[] bytes, int start, int end) {
        return start == end ? 0 : readWord(bytes, end - Long.BYTES) >>> (Long.SIZE - Byte.SIZE * (end - start));
    }

    /** Converts the ASCII letters in {@code word}. */
    static long toLowerCase(long word) {
        long sevenBits = word & ~HIGH_BITS;
        long upperCase =
                ((sevenBits + (0x80 - 'A') * LOW_BITS) ^ (sevenBits + (0x7f - 'Z') * LOW_BITS)) & ~word & HIGH_BITS;
        return word | upperCase >>> 2;
    }

    /** Returns a hash of {@code bytes[0, end)} that is the same in every process. Requires that {@code end} is at least 8. */
    static int hashPrefix(byte[] bytes, int end) {
        long hash = end;
        for (int index = 0; index < end - Long.BYTES; index += Long.BYTES) {
            hash = mixWord(hash, readWord(bytes, index));
        }
        return (int) ((mixWord(hash, readWord(bytes, end - Long.BYTES)) * GOLDEN_RATIO) >>> Integer.SIZE);
    }

    private static long mixWord(long hash, long word) {
        long product = (hash ^ word) * GOLDEN_RATIO;
        return product ^ product >>> Integer.SIZE;
    }
}
