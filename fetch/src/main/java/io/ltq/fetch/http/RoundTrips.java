package io.ltq.fetch.http;

/**
 * The latest evidence that a server and the network path to it work. Times are on the running clock, and -1 before the
 * first event. Confined to its event loop.
 */
final class RoundTrips {
    private long latestStartNanos = -1;
    private long lastReceiptNanos = -1;

    /** Records that the server answered a request, probe or connection attempt that was sent at {@code startNanos}. */
    void recordRoundTrip(long startNanos, long nowNanos) {
        latestStartNanos = Math.max(latestStartNanos, startNanos);
        lastReceiptNanos = nowNanos;
    }

    void recordReceipt(long nowNanos) {
        lastReceiptNanos = nowNanos;
    }

    /** Returns whether a round trip that began at {@code timeNanos} or later has completed. */
    boolean hasRoundTripSince(long timeNanos) {
        return latestStartNanos >= timeNanos;
    }

    long getLastReceiptNanos() {
        return lastReceiptNanos;
    }
}
