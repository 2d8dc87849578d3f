package io.ltq.engine.rdf;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/**
 * Searches byte arrays eight bytes at a time. A mask has the high bit set in each matching byte of a word. A borrow can
 * also set it in later bytes, so only the first match of a mask is used.
 */
public final class ByteSearch {
    private static final VarHandle LONGS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
    private static final long LOW_BITS = 0x0101010101010101L;
    private static final long HIGH_BITS = 0x8080808080808080L;

    private ByteSearch() {}

    /** Returns the index of the first of two ASCII characters from {@code start} on, or {@code end}. */
    public static int findEither(byte[] bytes, int start, int end, char first, char second) {
        int index = start;
        for (; index + Long.BYTES <= end; index += Long.BYTES) {
            long word = readLong(bytes, index);
            long mask = matchEqual(word, first) | matchEqual(word, second);
            if (mask != 0) {
                return index + getFirstMatch(mask);
            }
        }
        if (index < end && index + Long.BYTES <= bytes.length) {
            // Reading past the range avoids a loop whose length the processor cannot predict.
            long word = readLong(bytes, index);
            return Math.min(end, index + getFirstMatch(matchEqual(word, first) | matchEqual(word, second)));
        }
        while (index < end && bytes[index] != first && bytes[index] != second) {
            index++;
        }
        return index;
    }

    /** Returns the index of the first {@code quote}, backslash, control or non-ASCII byte, or the array's length. */
    public static int findPlainTextEnd(byte[] bytes, int start, int quote) {
        int index = start;
        for (; index + Long.BYTES <= bytes.length; index += Long.BYTES) {
            long word = readLong(bytes, index);
            long mask = matchEqual(word, quote) | matchEqual(word, '\\') | matchBelow(word, ' ') | (word & HIGH_BITS);
            if (mask != 0) {
                return index + getFirstMatch(mask);
            }
        }
        while (index < bytes.length && bytes[index] >= ' ' && bytes[index] != quote && bytes[index] != '\\') {
            index++;
        }
        return index;
    }

    public static long readLong(byte[] bytes, int index) {
        return (long) LONGS.get(bytes, index);
    }

    private static long matchEqual(long word, int character) {
        return matchBelow(word ^ (character * LOW_BITS), 1);
    }

    private static long matchBelow(long word, int bound) {
        return (word - bound * LOW_BITS) & ~word & HIGH_BITS;
    }

    private static int getFirstMatch(long mask) {
        return Long.numberOfTrailingZeros(mask) >>> 3;
    }
}
