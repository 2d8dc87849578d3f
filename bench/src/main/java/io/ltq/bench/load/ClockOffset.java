package io.ltq.bench.load;

import java.util.ArrayDeque;
import java.util.LongSummaryStatistics;
import java.util.Queue;

/**
 * Bounds how far a server's wall clock was ahead of this process's during a run. The server reads its clock between a
 * request and its response, so each exchange bounds the offset on both sides. Only the tightest bounds among
 * consecutive exchanges count, which discards those that a pause delayed and still follows drift. Thread-safe.
 */
final class ClockOffset {
    private static final int WINDOW_SIZE = 10;

    private record Bounds(long minMillis, long maxMillis) {}

    private final Queue<Bounds> window = new ArrayDeque<>();
    private final LongSummaryStatistics earlierBounds = new LongSummaryStatistics();

    synchronized void addExchange(long requestEpochMillis, long serverEpochMillis, long responseEpochMillis) {
        if (window.size() == WINDOW_SIZE) {
            addWindowBoundsTo(earlierBounds);
            window.remove();
        }
        window.add(new Bounds(serverEpochMillis - responseEpochMillis, serverEpochMillis - requestEpochMillis));
    }

    synchronized boolean isMeasured() {
        return !window.isEmpty();
    }

    /** Returns the midpoint of the current bounds, or 0 before the first exchange. */
    synchronized long estimateMillis() {
        LongSummaryStatistics bounds = new LongSummaryStatistics();
        addWindowBoundsTo(bounds);
        return Math.round(bounds.getAverage());
    }

    /** Extends the range of {@code offsetsMillis} to include every offset that the server may have had. */
    synchronized void addBoundsTo(LongSummaryStatistics offsetsMillis) {
        offsetsMillis.combine(earlierBounds);
        addWindowBoundsTo(offsetsMillis);
    }

    private void addWindowBoundsTo(LongSummaryStatistics offsetsMillis) {
        window.stream().mapToLong(Bounds::minMillis).max().ifPresent(offsetsMillis);
        window.stream().mapToLong(Bounds::maxMillis).min().ifPresent(offsetsMillis);
    }
}
