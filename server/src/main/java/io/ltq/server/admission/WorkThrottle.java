package io.ltq.server.admission;

import java.util.NavigableSet;
import java.util.TreeSet;

/**
 * A token bucket that gives a node's throttled queries the work rate that the others leave. The oldest query that has
 * work goes first, so that few of them hold much memory at a time. Thread-safe.
 */
final class WorkThrottle {
    /** About one homepage, which a node absorbs all the time. */
    private static final double MAX_BURST_WORK = 10_000;

    private final NavigableSet<Long> waitingSequenceNumbers = new TreeSet<>();
    private long nextSequenceNumber;
    private double workPerSecond;
    private double availableWork = MAX_BURST_WORK;
    private long refilledAtNanos;

    WorkThrottle(double workPerSecond, long nowNanos) {
        this.workPerSecond = workPerSecond;
        refilledAtNanos = nowNanos;
    }

    synchronized void setRate(double newWorkPerSecond) {
        workPerSecond = newWorkPerSecond;
    }

    synchronized long allocateSequenceNumber() {
        return nextSequenceNumber++;
    }

    /**
     * Takes {@code work}, if necessary on credit. After false, younger queries wait for this one, so it must call again
     * soon or call {@link #cancelWait}.
     */
    synchronized boolean tryAcquireWork(long sequenceNumber, double work, long nowNanos) {
        long elapsedNanos = Math.max(0, nowNanos - refilledAtNanos);
        refilledAtNanos += elapsedNanos;
        availableWork = Math.min(MAX_BURST_WORK, availableWork + workPerSecond * (double) elapsedNanos / 1e9);
        if (availableWork <= 0 || waitingSequenceNumbers.lower(sequenceNumber) != null) {
            waitingSequenceNumbers.add(sequenceNumber);
            return false;
        }
        cancelWait(sequenceNumber);
        availableWork -= work;
        return true;
    }

    synchronized void cancelWait(long sequenceNumber) {
        waitingSequenceNumbers.remove(sequenceNumber);
    }
}
