package io.ltq.fetch.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.ltq.fetch.http.ResponseHead.Field;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The memory that all connections of one event loop parse in, so that it stays in the processor's cache and an idle connection
 * holds none. Confined to that loop.
 */
final class ParserBuffers {
    private static final int VALUE_SLOT_COUNT = 512;
    private static final int MAX_SHARED_VALUE_BYTES = 128;

    private record SharedValue(byte[] bytes, String text) {}

    /** Its content is valid during one read. */
    final byte[] input = new byte[128 * 1024];
    /** Its content is valid until the next string is decoded. */
    final byte[] decodedString = new byte[HuffmanDecoder.getMaxDecodedLength(ResponseParser.MAX_HEAD_BYTES)];

    private final @Nullable SharedValue[] sharedValues = new SharedValue[VALUE_SLOT_COUNT];

    /** Returns {@code bytes[start, end)} as a string. Values that many responses repeat are not allocated and hashed again. */
    String toValue(Field field, byte[] bytes, int start, int end) {
        int length = end - start;
        if (!field.isRepetitive() || length < 2 || length > MAX_SHARED_VALUE_BYTES) {
            return new String(bytes, start, length, ISO_8859_1);
        }
        int slot = (length * 101 + bytes[start] * 37 + bytes[end - 2] * 10 + bytes[end - 1]) & (VALUE_SLOT_COUNT - 1);
        SharedValue value = sharedValues[slot];
        if (value == null || !Arrays.equals(value.bytes(), 0, value.bytes().length, bytes, start, end)) {
            value = new SharedValue(
                    Arrays.copyOfRange(bytes, start, end), new String(bytes, start, length, ISO_8859_1));
            sharedValues[slot] = value;
        }
        return value.text();
    }
}
