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
            // This exchanges the quote with the space and keeps the control characters below both.
            long permuted = word ^ ((quote ^ ' ') * LOW_BITS);
            long mask =
                    (subtractEach(permuted, ' ' + 1) | subtractEach(word ^ ('\\' * LOW_BITS), 1) | word) & HIGH_BITS;
            if (mask != 0) {
                return index + getFirstMatch(mask);
            }
        }
        while (index < bytes.length && bytes[index] >= ' ' && bytes[index] != quote && bytes[index] != '\\') {
            index++;
        }
        return index;
    }

    /** Returns the index of the first byte that is not ASCII or that Turtle forbids in an IRI, or the array's length. */
    static int findIriEnd(byte[] bytes, int start) {
        int index = start;
        for (; index + Long.BYTES <= bytes.length; index += Long.BYTES) {
            long word = readLong(bytes, index);
            // Each of the pairs < and >, and backslash and ^, differs in this bit alone.
            long paired = word | (2 * LOW_BITS);
            long mask = (subtractEach(word, '"' + 1)
                            | subtractEach(paired ^ ('>' * LOW_BITS), 1)
                            | subtractEach(paired ^ ('^' * LOW_BITS), 1)
                            | subtractEach(word ^ ('`' * LOW_BITS), 1)
                            | matchAtLeast(word, '{')
                            | word)
                    & HIGH_BITS;
            if (mask != 0) {
                index += getFirstMatch(mask);
                break;
            }
        }
        // The mask also has ! and ~, which are allowed.
        return index < bytes.length && bytes[index] == '>' ? index : TurtleCharacters.skipIriBytes(bytes, index);
    }

    /** Returns the index of the first byte that is not an ASCII letter, digit, {@code _} or {@code -}, or the array's length. */
    static int findNameEnd(byte[] bytes, int start) {
        int index = start;
        if (index + Long.BYTES < bytes.length) {
            long word = readLong(bytes, index);
            long lowerCase = word | (' ' * LOW_BITS);
            long letters = matchAtLeast(lowerCase, 'a') & ~matchAtLeast(lowerCase, 'z' + 1);
            long digits = matchAtLeast(word, '0') & ~matchAtLeast(word, '9' + 1);
            index += getFirstMatch((~(letters | digits) | word) & HIGH_BITS);
            if (!TurtleCharacters.isAsciiNameByte(bytes[index])) {
                return index;
            }
        }
        return TurtleCharacters.skipNameBytes(bytes, index);
    }

    /** Returns false only if the range does not have the ASCII character {@code first} directly before {@code second}. */
    static boolean mayContainPair(byte[] bytes, int start, int end, char first, char second) {
        if (end + Long.BYTES > bytes.length) {
            return true;
        }
        for (int index = start; index < end; index += Long.BYTES) {
            long mask = matchEqual(readLong(bytes, index), first) & matchEqual(readLong(bytes, index + 1), second);
            if (mask != 0) {
                return index + getFirstMatch(mask) < end;
            }
        }
        return false;
    }

    /** Returns the number of spaces with which the eight bytes from {@code index} start. */
    static int countSpaces(byte[] bytes, int index) {
        return getFirstMatch(readLong(bytes, index) ^ (' ' * LOW_BITS));
    }

    public static long readLong(byte[] bytes, int index) {
        return (long) LONGS.get(bytes, index);
    }

    /** Sets the high bit of each ASCII byte that is below {@code bound}. The other bits are arbitrary. */
    private static long subtractEach(long word, int bound) {
        return word - bound * LOW_BITS;
    }

    /** Sets the high bit of each ASCII byte that is at least {@code bound}. The other bits are arbitrary. */
    private static long matchAtLeast(long word, int bound) {
        return word + (0x80 - bound) * LOW_BITS;
    }

    static long matchEqual(long word, int character) {
        return matchBelow(word ^ (character * LOW_BITS), 1);
    }

    private static long matchBelow(long word, int bound) {
        return subtractEach(word, bound) & ~word & HIGH_BITS;
    }

    static int getFirstMatch(long mask) {
        return Long.numberOfTrailingZeros(mask) >>> 3;
    }
}
