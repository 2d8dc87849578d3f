package io.ltq.engine.spi;

import io.ltq.api.QueryDelay;
import java.time.Duration;
import java.util.Collections;
import java.util.EnumMap;
import java.util.IdentityHashMap;
import java.util.Map;

/**
 * The one account of the time by which a query's deadline is extended. Each source of delay reports its running total,
 * and an increase counts as the interval that ends at the report.
 *
 * <p>Invariant: the total is the length of the union of those intervals, at least that of any one source, and at most
 * a limit. Thread-safe.
 */
public final class DelayAccount {
    private static final long NANOS_PER_MILLI = 1_000_000;

    private final TimeSource time;
    private final long maxTotalNanos;
    private final IntervalUnion union = new IntervalUnion();
    private final Map<QueryDelay.Cause, Long> nanosByCause = new EnumMap<>(QueryDelay.Cause.class);
    private final IdentityHashMap<Object, Map<QueryDelay.Cause, Long>> reportedNanos = new IdentityHashMap<>(2);
    private long totalNanos;

    public DelayAccount(TimeSource time) {
        this(time, QueryDelay.MAX_TOTAL);
    }

    public DelayAccount(TimeSource time, Duration maxTotal) {
        maxTotalNanos = maxTotal.toNanos();
        this.time = time;
    }

    /** Records that {@code source} has delayed the query by {@code sourceNanos} so far, including a wait in progress. */
    public synchronized void recordTotal(Object source, QueryDelay.Cause cause, long sourceNanos) {
        if (sourceNanos == 0) {
            return;
        }
        Long previousNanos = reportedNanos
                .computeIfAbsent(source, unused -> new EnumMap<>(QueryDelay.Cause.class))
                .put(cause, sourceNanos);
        long increaseNanos = sourceNanos - (previousNanos == null ? 0 : previousNanos);
        if (increaseNanos > 0) {
            nanosByCause.merge(cause, increaseNanos, Long::sum);
            union.recordDelay(increaseNanos, time.getNanos());
            // A source may learn of a delay late, and its increase then overlaps its own earlier intervals.
            totalNanos = Math.max(totalNanos, Math.max(union.getTotalNanos(), sourceNanos));
        }
    }

    public synchronized long getTotalNanos() {
        return Math.min(totalNanos, maxTotalNanos);
    }

    public synchronized QueryDelay summarizeDelay() {
        Map<QueryDelay.Cause, Long> msByCause = new EnumMap<>(nanosByCause);
        msByCause.replaceAll((cause, nanos) -> nanos / NANOS_PER_MILLI);
        msByCause.values().removeIf(millis -> millis == 0);
        return new QueryDelay(getTotalNanos() / NANOS_PER_MILLI, Collections.unmodifiableMap(msByCause));
    }
}
