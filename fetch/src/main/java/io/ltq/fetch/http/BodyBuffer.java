package io.ltq.fetch.http;

import io.netty.buffer.ByteBuf;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Collects a body. Beyond a small size it grows only as bytes arrive, within the limits of {@link ClientResources}. */
final class BodyBuffer {
    /** The capacity that needs no reservation, and the most that a Content-Length field alone can allocate. */
    static final int SMALL_BODY_BYTES = 16 * 1024;

    private static final int UNKNOWN_LENGTH_CAPACITY = 2048;

    private final ClientResources resources;
    private byte[] bytes;
    private int length;
    private int reservedBytes;

    BodyBuffer(ClientResources resources, int contentLength) {
        this.resources = resources;
        bytes = new byte[contentLength < 0 ? UNKNOWN_LENGTH_CAPACITY : Math.min(contentLength, SMALL_BODY_BYTES)];
    }

    /** Copies {@code count} bytes from the reader index of {@code source}; returns the limit that forbids it, if any. */
    @Nullable
    Failure appendBytes(ByteBuf source, int count) {
        int requiredLength = length + count;
        if (requiredLength > resources.getMaxDocumentBytes()) {
            return Failure.TOO_LARGE;
        }
        if (requiredLength > bytes.length) {
            int capacity = (int) Math.min(Math.max(requiredLength, 2L * bytes.length), resources.getMaxDocumentBytes());
            if (capacity > SMALL_BODY_BYTES) {
                if (!resources.tryReserveBodyBytes(capacity - reservedBytes)) {
                    return Failure.NO_BUFFER_SPACE;
                }
                reservedBytes = capacity;
            }
            bytes = Arrays.copyOf(bytes, capacity);
        }
        source.getBytes(source.readerIndex(), bytes, length, count);
        length = requiredLength;
        return null;
    }

    byte[] toByteArray() {
        return length == bytes.length ? bytes : Arrays.copyOf(bytes, length);
    }

    void releaseReservation() {
        if (reservedBytes > 0) {
            resources.releaseBodyBytes(reservedBytes);
            reservedBytes = 0;
        }
    }
}
