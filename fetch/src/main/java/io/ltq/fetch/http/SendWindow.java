package io.ltq.fetch.http;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

/**
 * The number of unconfirmed requests up to which a pool of HTTP/2 connections takes background requests. Unconfirmed requests are in the
 * buffers of the path, where no later request can pass them, so the window keeps their delay near a target. Each round trip
 * multiplies it by the target over the delay, by at most 2 and at least 1/2.
 *
 * <p>A full window is confirmed by a PING, so a server that reads promptly is not limited however slowly it answers. See
 * journal/slow-servers.md. Confined to the pool's event loop.
 */
final class SendWindow {
    /** Lets a pool carry 40,000 requests a second if a confirmation takes 200 ms. */
    static final int MAX_SIZE = 8192;

    static final int MIN_SIZE = 16;

    /** The time for which a request may wait for the server to read it. */
    private static final long MIN_QUEUE_NANOS = MILLISECONDS.toNanos(100);

    /**
     * The target grows by this fraction of the wait for the window. The pool with the longest wait therefore gains on the
     * others at its server, and a delay that is no queue cannot keep the window small.
     */
    private static final int BACKLOG_DIVISOR = 12;

    private double size = MAX_SIZE;
    private long minRoundTripNanos = Long.MAX_VALUE / 4;
    private long tcpRoundTripNanos;
    private long backlogNanos;

    int getSize() {
        return (int) size;
    }

    /** A PING may have to wait for the previous one, so a confirmation can take two round trips. */
    long getTargetNanos() {
        return MIN_QUEUE_NANOS + Math.max(2 * minRoundTripNanos, tcpRoundTripNanos) + backlogNanos / BACKLOG_DIVISOR;
    }

    void recordRoundTrip(long roundTripNanos) {
        minRoundTripNanos = Math.min(minRoundTripNanos, roundTripNanos);
    }

    /** The kernel's estimate follows a path that becomes slower, and does not include the server's queue. */
    void setTcpRoundTripNanos(long roundTripNanos) {
        tcpRoundTripNanos = roundTripNanos;
    }

    /** Sets for how long background requests currently wait for this window. */
    void setBacklogNanos(long waitNanos) {
        backlogNanos = waitNanos;
    }

    /** Records that a request was confirmed after {@code delayNanos}. */
    void recordConfirmation(long delayNanos) {
        long targetNanos = getTargetNanos();
        double factor = 2 * delayNanos <= targetNanos ? 2 : Math.max(0.5, (double) targetNanos / delayNanos);
        size = Math.max(MIN_SIZE, Math.min(MAX_SIZE, size + factor - 1));
    }

    /** Records that the oldest of {@code unconfirmedCount} requests has exceeded the target, so that no more may follow them. */
    void recordLateRequest(int unconfirmedCount) {
        size = Math.max(MIN_SIZE, Math.min(size, unconfirmedCount));
    }
}
