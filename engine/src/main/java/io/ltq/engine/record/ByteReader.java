package io.ltq.engine.record;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.ltq.api.Json;
import java.util.Arrays;
import java.util.Objects;

/** Reads what {@link ByteWriter} wrote. Reading past the end throws {@link IndexOutOfBoundsException}. */
final class ByteReader {
    private final byte[] buffer;
    private int position;

    ByteReader(byte[] buffer) {
        this.buffer = buffer;
    }

    boolean hasRemaining() {
        return position < buffer.length;
    }

    long readUnsigned() {
        long value = 0;
        for (int shift = 0; ; shift += 7) {
            byte next = buffer[position++];
            value |= (next & 0x7FL) << shift;
            if (next >= 0) {
                return value;
            }
        }
    }

    /** Reads the next byte only if it equals {@code value}, and returns whether it did. */
    boolean trySkipByte(int value) {
        boolean isEqual = buffer[position] == value;
        position += isEqual ? 1 : 0;
        return isEqual;
    }

    int readUnsignedInt() {
        return Math.toIntExact(readUnsigned());
    }

    long readSigned() {
        long zigzag = readUnsigned();
        return (zigzag >>> 1) ^ -(zigzag & 1);
    }

    byte[] readRawBytes(int length) {
        Objects.checkFromIndexSize(position, length, buffer.length);
        position += length;
        return Arrays.copyOfRange(buffer, position - length, position);
    }

    byte[] readBytes() {
        return readRawBytes(readUnsignedInt());
    }

    String readString() {
        return new String(readBytes(), UTF_8);
    }

    <T> T readJson(Class<T> type) {
        return Json.decodeValue(readBytes(), type);
    }

    byte[] readFrontCoded(byte[] base) {
        int sharedLength = readUnsignedInt();
        int suffixLength = readUnsignedInt();
        byte[] bytes = Arrays.copyOf(base, sharedLength + suffixLength);
        System.arraycopy(buffer, position, bytes, sharedLength, suffixLength);
        position += suffixLength;
        return bytes;
    }
}
