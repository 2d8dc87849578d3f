package io.ltq.cluster.peer.transport;

import java.time.Duration;
import java.util.concurrent.atomic.LongAdder;

/**
 * How long a node's connections batch messages. A packet costs as much CPU as tens of messages, so the interval is the
 * shortest that keeps the node within a budget of flushes: zero at a low message rate, longer with more peers.
 * Thread-safe, with one thread calling {@link #updateInterval}. See journal/peer-transport.md.
 */
final class FlushInterval {
    private static final int FLUSH_BUDGET_PER_SECOND = 4000;
    private static final long NANOS_PER_FLUSH = Duration.ofSeconds(1).toNanos() / FLUSH_BUDGET_PER_SECOND;

    private final long maxIntervalNanos;
    private final LongAdder messageCount = new LongAdder();
    private volatile long intervalNanos;

    FlushInterval(Duration maxInterval) {
        maxIntervalNanos = maxInterval.toNanos();
    }

    void recordMessages(int count) {
        messageCount.add(count);
    }

    /** Adapts the interval to the messages recorded in the last {@code elapsedNanos}. */
    void updateInterval(int connectionCount, long elapsedNanos) {
        long nanosPerMessage = elapsedNanos / Math.max(1, messageCount.sumThenReset());
        intervalNanos = Math.min(maxIntervalNanos, connectionCount * Math.max(0, NANOS_PER_FLUSH - nanosPerMessage));
    }

    /** Flushes are due at multiples of the interval, so that one wake-up of an event loop serves all its connections. */
    long getDelayNanos(long lastFlushNanos, long nowNanos) {
        long interval = intervalNanos;
        return interval == 0 || nowNanos - lastFlushNanos >= interval
                ? 0
                : interval - Math.floorMod(nowNanos, interval);
    }
}
