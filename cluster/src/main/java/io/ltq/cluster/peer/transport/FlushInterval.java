package io.ltq.cluster.peer.transport;

import java.time.Duration;
import java.util.concurrent.atomic.LongAdder;

/**
 * Decides when a node's connections flush: at once at a low message rate, else at multiples of the interval on the
 * monotonic clock. A wake-up of the network stack costs as much CPU as tens of messages, and on a common schedule all
 * connections share one. Thread-safe, with one thread calling {@link #updateRate}. See journal/peer-transport.md.
 */
final class FlushInterval {
    private static final int MAX_UNBATCHED_MESSAGES_PER_SECOND = 4000;
    private static final long MIN_UNBATCHED_SPACING_NANOS =
            Duration.ofSeconds(1).toNanos() / MAX_UNBATCHED_MESSAGES_PER_SECOND;

    /** Each connection costs a packet per interval, so only a node with more connections uses the longest interval. */
    private static final int MAX_SHORT_INTERVAL_CONNECTION_COUNT = 32;

    private static final long SHORT_INTERVAL_NANOS = Duration.ofMillis(10).toNanos();

    private final long maxIntervalNanos;
    private final LongAdder messageCount = new LongAdder();
    private volatile long intervalNanos;

    FlushInterval(Duration maxInterval) {
        maxIntervalNanos = maxInterval.toNanos();
    }

    void recordMessages(int count) {
        messageCount.add(count);
    }

    /** Adapts to the messages recorded in the last {@code elapsedNanos}. */
    void updateRate(int connectionCount, long elapsedNanos) {
        boolean loaded = messageCount.sumThenReset() * MIN_UNBATCHED_SPACING_NANOS > elapsedNanos;
        long loadedIntervalNanos = connectionCount > MAX_SHORT_INTERVAL_CONNECTION_COUNT
                ? maxIntervalNanos
                : Math.min(maxIntervalNanos, SHORT_INTERVAL_NANOS);
        intervalNanos = loaded ? loadedIntervalNanos : 0;
    }

    long getDelayNanos(long nowNanos) {
        long interval = intervalNanos;
        return interval == 0 ? 0 : interval - Math.floorMod(nowNanos, interval);
    }
}
