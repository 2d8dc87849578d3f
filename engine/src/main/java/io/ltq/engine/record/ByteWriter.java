package io.ltq.engine.record;

import static io.ltq.engine.rdf.TermDictionary.NONE;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.ltq.api.Json;
import io.ltq.engine.rdf.TermDictionary;
import it.unimi.dsi.fastutil.bytes.ByteArrays;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/** A growing buffer with the primitive encodings of the log format. {@link ByteReader} is its inverse. */
final class ByteWriter {
    private static final int MAX_VARINT_BYTES = 10;
    /** A larger buffer is not reused, because no memory account covers it once it is empty. */
    private static final int MAX_REUSED_BYTES = 64 * 1024;

    private static final VarHandle BIG_ENDIAN_LONGS =
            MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);

    private byte[] buffer = new byte[256];
    private int size;

    /** Returns the number of leading bytes that the encodings of two terms share; 0 if {@code baseTerm} is NONE. */
    static int measureSharedPrefix(TermDictionary dictionary, int baseTerm, int term) {
        if (baseTerm == NONE) {
            return 0;
        }
        int baseOffset = dictionary.getOffset(baseTerm);
        int offset = dictionary.getOffset(term);
        int mismatchIndex = Arrays.mismatch(
                dictionary.getArray(baseTerm),
                baseOffset,
                baseOffset + dictionary.getLength(baseTerm),
                dictionary.getArray(term),
                offset,
                offset + dictionary.getLength(term));
        return mismatchIndex < 0 ? dictionary.getLength(term) : mismatchIndex;
    }

    void writeUnsigned(long value) {
        buffer = ByteArrays.grow(buffer, size + MAX_VARINT_BYTES, size);
        long remaining = value;
        for (; (remaining & ~0x7FL) != 0; remaining >>>= 7) {
            buffer[size++] = (byte) (remaining | 0x80);
        }
        buffer[size++] = (byte) remaining;
    }

    /** Writes {@code value} in zigzag encoding, in which small magnitudes are short. */
    void writeSigned(long value) {
        writeUnsigned((value << 1) ^ (value >> 63));
    }

    /** Writes each value in eight bytes, big-endian. */
    void writeRawLongs(long first, long second, long third, long fourth) {
        buffer = ByteArrays.grow(buffer, size + 4 * Long.BYTES, size);
        BIG_ENDIAN_LONGS.set(buffer, size, first);
        BIG_ENDIAN_LONGS.set(buffer, size + Long.BYTES, second);
        BIG_ENDIAN_LONGS.set(buffer, size + 2 * Long.BYTES, third);
        BIG_ENDIAN_LONGS.set(buffer, size + 3 * Long.BYTES, fourth);
        size += 4 * Long.BYTES;
    }

    void writeRawBytes(byte[] bytes, int offset, int length) {
        buffer = ByteArrays.grow(buffer, size + length, size);
        System.arraycopy(bytes, offset, buffer, size, length);
        size += length;
    }

    void writeBytes(byte[] bytes) {
        writeUnsigned(bytes.length);
        writeRawBytes(bytes, 0, bytes.length);
    }

    void writeString(String text) {
        writeBytes(text.getBytes(UTF_8));
    }

    void writeJson(Object value) {
        writeBytes(Json.encodeValue(value));
    }

    /** Writes {@code term} without its first {@code sharedLength} bytes, which the reader takes from a base term. */
    void writeFrontCoded(TermDictionary dictionary, int term, int sharedLength) {
        int suffixLength = dictionary.getLength(term) - sharedLength;
        writeUnsigned(sharedLength);
        writeUnsigned(suffixLength);
        writeRawBytes(dictionary.getArray(term), dictionary.getOffset(term) + sharedLength, suffixLength);
    }

    /** Grows the buffer once for {@code byteCount} more bytes. */
    void reserveBytes(int byteCount) {
        buffer = ByteArrays.ensureCapacity(buffer, size + byteCount, size);
    }

    int getSize() {
        return size;
    }

    /** Returns the bytes written and empties the buffer. */
    byte[] takeBytes() {
        byte[] bytes = size == buffer.length ? buffer : Arrays.copyOf(buffer, size);
        if (size == buffer.length || buffer.length > MAX_REUSED_BYTES) {
            buffer = ByteArrays.EMPTY_ARRAY;
        }
        size = 0;
        return bytes;
    }
}
