package io.ltq.engine.spi;

import java.util.ArrayDeque;
import java.util.Deque;

/** The total length of a union of time intervals, so that requests delayed together count once. Thread-safe. */
public final class IntervalUnion {
    private record Interval(long startNanos, long endNanos) {}

    /** Disjoint, in ascending order. */
    private final Deque<Interval> intervals = new ArrayDeque<>();

    private long totalNanos;

    /** Adds the {@code durationNanos} that end at {@code nowNanos}, and returns the increase of the total. */
    public synchronized long recordDelay(long durationNanos, long nowNanos) {
        long previousTotalNanos = totalNanos;
        long startNanos = nowNanos - durationNanos;
        long endNanos = nowNanos;
        while (!intervals.isEmpty() && intervals.getLast().endNanos() - startNanos >= 0) {
            Interval overlapping = intervals.removeLast();
            totalNanos -= overlapping.endNanos() - overlapping.startNanos();
            startNanos += Math.min(0, overlapping.startNanos() - startNanos);
            endNanos += Math.max(0, overlapping.endNanos() - endNanos);
        }
        intervals.addLast(new Interval(startNanos, endNanos));
        totalNanos += endNanos - startNanos;
        return totalNanos - previousTotalNanos;
    }

    public synchronized long getTotalNanos() {
        return totalNanos;
    }
}
