package io.ltq.cluster.peer.transport;

import static io.ltq.fetch.FetchTimes.MAX_TICK_NANOS;
import static io.ltq.fetch.FetchTimes.TICK_NANOS;

import java.util.concurrent.TimeUnit;

/**
 * The period at which a node's busy connections flush. A packet costs as much CPU time as tens of messages, so a node
 * sends a bounded number per second and core, however many peers it has. Flushes fall on multiples of the period on the monotonic
 * clock, so that they share a wake-up. See journal/mesh.md.
 */
final class FlushInterval {
    private static final int MAX_FLUSHES_PER_CORE_SECOND = 750;

    /** A smaller node keeps the budget of this size, because a longer interval would miss the bound on the first result. */
    private static final int MIN_CORE_COUNT = 4;

    /** The pods' loops read their responses at the start of a tick, and have passed most results on after this time. */
    static final long PHASE_NANOS = TimeUnit.MILLISECONDS.toNanos(4);

    private FlushInterval() {}

    /** Returns the time from {@code nowNanos} to the next flush. */
    static long getDelayNanos(int peerCount, int coreCount, long nowNanos) {
        int flushesPerSecond = MAX_FLUSHES_PER_CORE_SECOND * Math.max(MIN_CORE_COUNT, coreCount);
        long tickCount = Math.round((double) TimeUnit.SECONDS.toNanos(peerCount) / flushesPerSecond / TICK_NANOS);
        long intervalNanos = Math.min(MAX_TICK_NANOS, Math.max(1, tickCount) * TICK_NANOS);
        return intervalNanos - Math.floorMod(nowNanos - PHASE_NANOS, intervalNanos);
    }
}
