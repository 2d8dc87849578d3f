package io.ltq.engine.traversal.loading;

import io.ltq.engine.spi.TimeSource;

/** Sums the intervals in which a query waits for a resource that other queries hold. Thread-safe. */
final class WaitTimer {
    private final TimeSource timeSource;
    private boolean isWaiting;
    private long waitStartNanos;
    private long completedNanos;

    WaitTimer(TimeSource timeSource) {
        this.timeSource = timeSource;
    }

    synchronized void setWaiting(boolean shouldWait) {
        if (shouldWait != isWaiting) {
            completedNanos = getTotalNanos();
            waitStartNanos = timeSource.getNanos();
            isWaiting = shouldWait;
        }
    }

    /** Returns the length of the wait in progress, or 0. */
    synchronized long getCurrentNanos() {
        return isWaiting ? timeSource.getNanos() - waitStartNanos : 0;
    }

    /** Returns the sum of all waits, including one in progress. */
    synchronized long getTotalNanos() {
        return completedNanos + getCurrentNanos();
    }
}
