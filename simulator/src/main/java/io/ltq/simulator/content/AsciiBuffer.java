package io.ltq.simulator.content;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;

/**
 * A reusable text buffer whose bytes can be copied to a socket buffer directly, which those of a {@link StringBuilder}
 * cannot. Appended text must be ASCII. Confined to one thread.
 */
public final class AsciiBuffer {
    private byte[] bytes;
    private int length;

    public AsciiBuffer(int initialCapacity) {
        bytes = new byte[initialCapacity];
    }

    public AsciiBuffer append(String text) {
        return append(text, 0, text.length());
    }

    @SuppressWarnings("deprecation") // The only String method that copies into an existing array; exact for ASCII.
    public AsciiBuffer append(String text, int start, int end) {
        int offset = extendBy(end - start);
        text.getBytes(start, end, bytes, offset);
        return this;
    }

    public AsciiBuffer appendBytes(byte[] source, int byteCount) {
        int offset = extendBy(byteCount);
        System.arraycopy(source, 0, bytes, offset, byteCount);
        return this;
    }

    /** Appends the lowest eight bits of {@code value}. */
    public AsciiBuffer appendByte(int value) {
        int offset = extendBy(1);
        bytes[offset] = (byte) value;
        return this;
    }

    /** Appends the non-negative {@code value} in decimal. */
    public AsciiBuffer append(int value) {
        int digitCount = 1;
        for (long bound = 10; value >= bound; bound *= 10) {
            digitCount++;
        }
        return appendDigits(value, digitCount);
    }

    /** Appends the last {@code digitCount} decimal digits of the non-negative {@code value}, padded with zeros. */
    public AsciiBuffer appendDigits(int value, int digitCount) {
        int offset = extendBy(digitCount);
        int remainder = value;
        for (int index = length - 1; index >= offset; index--) {
            bytes[index] = (byte) ('0' + remainder % 10);
            remainder /= 10;
        }
        return this;
    }

    public AsciiBuffer clear() {
        length = 0;
        return this;
    }

    /** Returns the backing array, of which the first {@link #getLength} bytes are valid until the next append. */
    public byte[] getArray() {
        return bytes;
    }

    public int getLength() {
        return length;
    }

    @Override
    public String toString() {
        return new String(bytes, 0, length, StandardCharsets.ISO_8859_1);
    }

    private int extendBy(int byteCount) {
        int offset = length;
        length += byteCount;
        if (length > bytes.length) {
            bytes = Arrays.copyOf(bytes, Math.max(length, bytes.length * 2));
        }
        return offset;
    }
}
