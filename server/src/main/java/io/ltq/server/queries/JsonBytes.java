package io.ltq.server.queries;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.vertx.core.buffer.Buffer;
import it.unimi.dsi.fastutil.bytes.ByteArrays;

/** The JSON of one value while an encoder assembles it from bytes. Not thread-safe. */
final class JsonBytes {
    private static final byte[] HEX_DIGITS = toBytes("0123456789abcdef");

    private byte[] json = ByteArrays.EMPTY_ARRAY;
    private int size;

    static byte[] toBytes(String text) {
        return text.getBytes(UTF_8);
    }

    int getSize() {
        return size;
    }

    void truncateTo(int newSize) {
        size = newSize;
    }

    void copyTo(Buffer chunk) {
        chunk.appendBytes(json, 0, size);
    }

    /** Appends the bytes before the first that is not ASCII or needs an escape, and returns the index of that one. */
    int appendPlainText(byte[] bytes, int start, int end) {
        int index = start;
        while (index < end && bytes[index] >= ' ' && bytes[index] != '"' && bytes[index] != '\\') {
            index++;
        }
        appendRange(bytes, start, index - start);
        return index;
    }

    /** Requires that {@code value} is not negative. */
    void appendNumber(int value) {
        if (value >= 10) {
            appendNumber(value / 10);
        }
        appendByte('0' + value % 10);
    }

    /** Appends all 16 hexadecimal digits of {@code value}. */
    void appendHex(long value) {
        json = ByteArrays.grow(json, size + 16, size);
        for (int index = 0; index < 16; index++) {
            json[size + index] = HEX_DIGITS[(int) (value >>> (60 - 4 * index)) & 15];
        }
        size += 16;
    }

    void appendBytes(byte[] bytes) {
        appendRange(bytes, 0, bytes.length);
    }

    void appendByte(int value) {
        json = ByteArrays.grow(json, size + 1, size);
        json[size++] = (byte) value;
    }

    private void appendRange(byte[] bytes, int offset, int length) {
        json = ByteArrays.grow(json, size + length, size);
        System.arraycopy(bytes, offset, json, size, length);
        size += length;
    }
}
