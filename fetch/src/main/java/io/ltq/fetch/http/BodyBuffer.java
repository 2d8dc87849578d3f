package io.ltq.fetch.http;

import it.unimi.dsi.fastutil.bytes.ByteArrays;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Collects a body, and decides how much of it the server may send: the initial window, and beyond that what the {@link BodyBudget}
 * has reserved. The array grows only as bytes arrive. Confined to its event loop.
 */
final class BodyBuffer {
    /** What a server may send of each body without waiting for a round trip. */
    static final int INITIAL_WINDOW_BYTES = 128 * 1024;

    static final Failure OVERDRAWN =
            new Failure(Failure.Kind.REFUSED, "Too many unfinished responses fill the node's buffers");

    /** The capacity that needs no reservation, and the most that a Content-Length field alone can allocate. */
    static final int SMALL_BODY_BYTES = 16 * 1024;

    private static final int UNKNOWN_LENGTH_CAPACITY = 2048;
    private static final int WINDOW_GROWTH_FACTOR = 4;

    private final ClientResources resources;
    private final String user;
    private final int contentLength;
    private byte[] bytes = ByteArrays.EMPTY_ARRAY;
    private int length;
    private int windowBytes = INITIAL_WINDOW_BYTES;
    private int reservedWindowBytes;
    private int reservedArrivalBytes;
    private boolean exempt;

    /** {@code contentLength} is -1 if it is unknown. */
    BodyBuffer(ClientResources resources, String user, int contentLength) {
        this.user = user;
        this.resources = resources;
        this.contentLength = contentLength;
    }

    /** Copies {@code count} bytes of {@code source}; returns the limit that forbids it, if any. */
    @Nullable
    Failure appendBytes(byte[] source, int start, int count) {
        int requiredLength = length + count;
        if (requiredLength > resources.getMaxDocumentBytes()) {
            return Failure.createTooLarge(resources.getMaxDocumentBytes());
        }
        if (requiredLength > bytes.length && !tryGrowArray(requiredLength)) {
            return OVERDRAWN;
        }
        System.arraycopy(source, start, bytes, length, count);
        length = requiredLength;
        return null;
    }

    /** Returns the most bytes that the server may have to send. One byte beyond the size limit shows its violation. */
    int getMaxLength() {
        return contentLength < 0 ? resources.getMaxDocumentBytes() + 1 : contentLength;
    }

    boolean needsLargerWindow() {
        return windowBytes < getMaxLength() && (contentLength >= 0 || length > windowBytes / 2);
    }

    /** Returns whether the window ends exactly where the declared length does. */
    boolean isWindowExact() {
        return windowBytes == contentLength;
    }

    /** Returns whether the server has sent all that it may, and has more. */
    boolean isBlocked() {
        return length >= windowBytes && needsLargerWindow();
    }

    /** Returns by how many bytes the window has grown; 0 if the budget has no room. */
    int tryExtendWindow() {
        int targetBytes = contentLength >= 0
                ? contentLength
                : (int) Math.min((long) WINDOW_GROWTH_FACTOR * Math.max(windowBytes, length), getMaxLength());
        if (!resources.bodyBudget.tryReserveWindow(user, reservedWindowBytes, targetBytes)) {
            return 0;
        }
        reservedWindowBytes = targetBytes;
        return setWindow(targetBytes);
    }

    /** As {@link #tryExtendWindow}, with the budget's exemption. */
    int tryExtendWindowByExemption() {
        exempt = resources.bodyBudget.tryTakeExemption();
        return exempt ? setWindow(getMaxLength()) : 0;
    }

    boolean hasReservedWindow() {
        return reservedWindowBytes > 0 || exempt;
    }

    /** Takes over the window of {@code source}, which belongs to the same user. Returns by how many bytes the window has grown. */
    int adoptWindow(BodyBuffer source) {
        reservedWindowBytes += source.reservedWindowBytes;
        exempt |= source.exempt;
        source.reservedWindowBytes = 0;
        source.exempt = false;
        return setWindow(Math.max(windowBytes, exempt ? getMaxLength() : reservedWindowBytes));
    }

    /** Frees the array and all reservations. Afterwards this buffer only reserves a window for {@link #adoptWindow}. */
    void discardContent() {
        releaseReservation();
        bytes = ByteArrays.EMPTY_ARRAY;
        length = 0;
    }

    byte[] toByteArray() {
        return length == bytes.length ? bytes : Arrays.copyOf(bytes, length);
    }

    void releaseReservation() {
        if (reservedWindowBytes > 0 || reservedArrivalBytes > 0 || exempt) {
            resources.bodyBudget.releaseBody(user, reservedWindowBytes, reservedArrivalBytes, exempt);
            reservedWindowBytes = 0;
            reservedArrivalBytes = 0;
            exempt = false;
        }
    }

    private int setWindow(int targetBytes) {
        int increment = targetBytes - windowBytes;
        windowBytes = targetBytes;
        return increment;
    }

    private long getNextCapacity() {
        if (bytes.length == 0) {
            return contentLength < 0 ? UNKNOWN_LENGTH_CAPACITY : Math.min(contentLength, SMALL_BODY_BYTES);
        }
        // Skips the last doubling, which would copy a body just above a power of two almost twice.
        return getMaxLength() <= 4L * bytes.length ? getMaxLength() : 2L * bytes.length;
    }

    private boolean tryGrowArray(int requiredLength) {
        int capacity = (int) Math.max(requiredLength, Math.min(getNextCapacity(), windowBytes));
        int shortfallBytes = capacity - reservedWindowBytes - reservedArrivalBytes;
        if (capacity > SMALL_BODY_BYTES && shortfallBytes > 0 && !exempt) {
            if (!resources.bodyBudget.tryReserveArrived(shortfallBytes)) {
                return false;
            }
            reservedArrivalBytes += shortfallBytes;
        }
        bytes = Arrays.copyOf(bytes, capacity);
        return true;
    }
}
