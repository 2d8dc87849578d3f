package io.ltq.fetch;

import static io.ltq.fetch.FetchTimes.LATE_NANOS;
import static io.ltq.fetch.FetchTimes.MAX_TICK_NANOS;

import io.ltq.engine.spi.TimeSource;
import java.util.concurrent.Executor;

/**
 * The time for which an event loop has been reading its sockets. The loop ticks at least every {@link FetchTimes#MAX_TICK_NANOS}
 * and polls between ticks, so a much longer gap is a stall (garbage collection, SIGSTOP, a backlog of tasks) and is
 * left out: it must not count against a pod.
 * It starts at 0 and never runs faster than the monotonic clock, so a second on it is at least a second.
 */
public final class RunningClock {

    /** What a loop does on each tick happens again within this time, unless the loop stalls. */
    public static final long MAX_GAP_NANOS = 2 * MAX_TICK_NANOS;

    private final TimeSource timeSource;
    private long monotonicNanos;
    private long runningNanos;
    private long stalledNanos;
    private long lastTickNanos;
    private long drainedNanos;
    private long lastPauseNanos = -1;
    private boolean isMarkQueued;
    private volatile long drainedMonotonicNanos;

    public RunningClock(TimeSource timeSource) {
        this.timeSource = timeSource;
        monotonicNanos = timeSource.getNanos();
        drainedMonotonicNanos = monotonicNanos;
    }

    /** Reads the time source and returns the running time. */
    public long updateTime() {
        long gapNanos = timeSource.getNanos() - monotonicNanos;
        monotonicNanos += gapNanos;
        long advanceNanos = Math.min(gapNanos, lastTickNanos + MAX_GAP_NANOS - runningNanos);
        runningNanos += advanceNanos;
        stalledNanos += gapNanos - advanceNanos;
        if (gapNanos - advanceNanos >= LATE_NANOS) {
            lastPauseNanos = runningNanos;
        }
        return runningNanos;
    }

    /** Updates the time at the start of a tick. */
    public void beginTick() {
        lastTickNanos = updateTime();
    }

    /** Advances {@link #getDrainedNanos} to the current time once {@code eventLoop} has run what it has queued now. One mark is queued at a time. */
    void markQueue(Executor eventLoop) {
        if (isMarkQueued) {
            return;
        }
        isMarkQueued = true;
        long markNanos = runningNanos;
        long monotonicMarkNanos = monotonicNanos;
        eventLoop.execute(() -> {
            isMarkQueued = false;
            drainedNanos = markNanos;
            drainedMonotonicNanos = monotonicMarkNanos;
        });
    }

    /** Returns how far, stalls included, the loop is behind its events at the monotonic time {@code nowNanos}. Thread-safe. */
    long getLagNanos(long nowNanos) {
        return nowNanos - drainedMonotonicNanos;
    }

    /** Returns until when the loop has handled its events. Timers overtake those, so a server's silence is known only until then. */
    public long getDrainedNanos() {
        return drainedNanos;
    }

    /** Returns the running time at the last update. */
    public long getNanos() {
        return runningNanos;
    }

    /** Returns the running time of the last stall of {@link FetchTimes#LATE_NANOS} or more, or -1. */
    public long getLastPauseNanos() {
        return lastPauseNanos;
    }

    /** Returns the total length of the stalls before the last update. */
    public long getStalledNanos() {
        return stalledNanos;
    }

    /** Returns the running time plus the stalls at the last update, by which a pod's own periods pass. */
    public long getElapsedNanos() {
        return runningNanos + stalledNanos;
    }

    /** Returns the process's monotonic time at the last update; leases, deadlines and freshness use that clock. */
    public long getMonotonicNanos() {
        return monotonicNanos;
    }

    public long getEpochMillis() {
        return timeSource.getEpochMillis();
    }
}
