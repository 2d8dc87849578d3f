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

    private final long intervalNanos;
    private final LongAdder messageCount = new LongAdder();
    private volatile boolean batching;

    FlushInterval(Duration interval) {
        intervalNanos = interval.toNanos();
    }

    void recordMessages(int count) {
        messageCount.add(count);
    }

    /** Adapts to the messages recorded in the last {@code elapsedNanos}. */
    void updateRate(long elapsedNanos) {
        batching = messageCount.sumThenReset() * MIN_UNBATCHED_SPACING_NANOS > elapsedNanos && intervalNanos > 0;
    }

    long getDelayNanos(long nowNanos) {
        return batching ? intervalNanos - Math.floorMod(nowNanos, intervalNanos) : 0;
    }
}
