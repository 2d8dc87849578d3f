package io.ltq.engine.traversal.loading;

import io.ltq.engine.spi.TimeSource;

/** Sums the intervals in which a query waits for a resource that other queries hold. Thread-safe. */
final class WaitTimer {
    private final TimeSource timeSource;
    private double waitShare;
    private long waitStartNanos;
    private long completedNanos;

    WaitTimer(TimeSource timeSource) {
        this.timeSource = timeSource;
    }

    /** From now on, counts {@code newWaitShare} of the time: 1 while the query has none of the resource, 0 with all it can use. */
    synchronized void setWaitShare(double newWaitShare) {
        if (newWaitShare != waitShare) {
            completedNanos = getTotalNanos();
            waitStartNanos = timeSource.getNanos();
            waitShare = newWaitShare;
        }
    }

    synchronized void addWait(long waitNanos) {
        completedNanos += waitNanos;
    }

    /** Returns the sum of all waits, including one in progress. */
    synchronized long getTotalNanos() {
        return waitShare == 0
                ? completedNanos
                : completedNanos + Math.round(waitShare * (double) (timeSource.getNanos() - waitStartNanos));
    }
}
