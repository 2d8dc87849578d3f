package io.ltq.server.admission;

/** Lets the very large queries of a node take turns at the work rate that the other queries leave. Thread-safe. */
final class WorkThrottle {
    private double workPerSecond;
    private long nextFreeAtNanos;

    WorkThrottle(double workPerSecond, long nowNanos) {
        this.workPerSecond = workPerSecond;
        nextFreeAtNanos = nowNanos;
    }

    synchronized void setRate(double newWorkPerSecond) {
        workPerSecond = newWorkPerSecond;
    }

    /** Returns the time, not before {@code nowNanos}, from which the caller may do {@code work}. */
    synchronized long reserveWork(double work, long nowNanos) {
        long startNanos = nowNanos + Math.max(0, nextFreeAtNanos - nowNanos);
        nextFreeAtNanos = startNanos + (long) (1e9 * work / workPerSecond);
        return startNanos;
    }
}
