package io.ltq.cluster.peer.transport;

import java.time.Duration;
import java.util.concurrent.TimeUnit;

/**
 * The period at which a node's busy connections flush. A packet costs as much CPU time as tens of messages, so a node
 * sends a bounded number per second, however many peers it has. Flushes fall on multiples of the period on the monotonic
 * clock, so that they share a wake-up. See journal/peer-transport.md.
 */
final class FlushInterval {
    private static final int MAX_FLUSHES_PER_SECOND = 3000;

    /** A shorter period would save little time, and make the batches of all later stages smaller. */
    private static final long MIN_NANOS = Duration.ofMillis(10).toNanos();

    private static final long MAX_NANOS = Duration.ofMillis(50).toNanos();

    private FlushInterval() {}

    /** Returns the time from {@code nowNanos} to the next flush. */
    static long getDelayNanos(int peerCount, long nowNanos) {
        long intervalNanos =
                Math.max(MIN_NANOS, Math.min(MAX_NANOS, TimeUnit.SECONDS.toNanos(peerCount) / MAX_FLUSHES_PER_SECOND));
        return intervalNanos - Math.floorMod(nowNanos, intervalNanos);
    }
}
