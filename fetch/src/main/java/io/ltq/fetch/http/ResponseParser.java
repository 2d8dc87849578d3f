package io.ltq.fetch.http;

import io.netty.buffer.ByteBuf;
import java.net.ProtocolException;
import java.util.Arrays;

/**
 * Parses what a server sends on one connection, in whatever pieces it arrives. Only an incomplete line or frame is kept between
 * two reads. A parser that has thrown must not be used again. See journal/http-parsers.md. Confined to its event loop.
 */
abstract class ResponseParser {
    static final int MAX_HEAD_BYTES = 64 * 1024;

    private static final byte[] EMPTY = new byte[0];

    final ParserBuffers buffers;
    private byte[] pending = EMPTY;
    private int pendingLength;

    ResponseParser(ParserBuffers buffers) {
        this.buffers = buffers;
    }

    /** Reads all of {@code input}. */
    final void parseInput(ByteBuf input) throws ProtocolException {
        while (input.isReadable()) {
            int end = Math.min(pendingLength + input.readableBytes(), buffers.input.length);
            // Moving a long pending part for each short read would take quadratic time.
            boolean appending = pendingLength > end - pendingLength;
            if (!appending) {
                System.arraycopy(pending, 0, buffers.input, 0, pendingLength);
            } else if (end > pending.length) {
                pending = Arrays.copyOf(pending, 2 * pendingLength);
            }
            byte[] bytes = appending ? pending : buffers.input;
            input.readBytes(bytes, pendingLength, end - pendingLength);
            int consumedCount = parseBytes(bytes, pendingLength, end);
            if (consumedCount > 0 || !appending) {
                pending = consumedCount == end ? EMPTY : Arrays.copyOfRange(bytes, consumedCount, end);
            }
            pendingLength = end - consumedCount;
        }
    }

    /**
     * Returns how many bytes of {@code bytes[0, end)} were consumed, leaving at most {@link #MAX_HEAD_BYTES}. The first
     * {@code repeatedCount} are those that the previous call left.
     */
    abstract int parseBytes(byte[] bytes, int repeatedCount, int end) throws ProtocolException;
}
