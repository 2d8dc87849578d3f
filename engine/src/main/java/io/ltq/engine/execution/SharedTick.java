package io.ltq.engine.execution;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;

/**
 * Lets the queries of one executor share a thread wake-up, which costs more than a slice for a few responses; see
 * journal/query-wake-ups.md. A tick is pending only after slices of different queries have run within one period, so a
 * query that runs alone never waits for one, and an idle thread sleeps. Thread-safe.
 */
final class SharedTick {
    /** About 34 ms. A multiple of the shorter ticks of {@link BatchPacer}. */
    static final long PERIOD_NANOS = 1 << 25;

    private List<Runnable> actions = new ArrayList<>();
    private boolean isPending;
    private long lastQueryNumber;
    private long lastSliceAtNanos;

    /** Returns the first tick that is not before {@code atNanos}. */
    static long roundUpToTick(long atNanos) {
        return (atNanos + PERIOD_NANOS - 1) & -PERIOD_NANOS;
    }

    /** Reports a slice on {@code executor} of the query with the positive {@code queryNumber}. */
    synchronized void recordSlice(long queryNumber, long nowNanos, ScheduledExecutorService executor) {
        boolean isShared =
                lastQueryNumber != 0 && queryNumber != lastQueryNumber && nowNanos - lastSliceAtNanos < PERIOD_NANOS;
        lastQueryNumber = queryNumber;
        lastSliceAtNanos = nowNanos;
        if (isShared && !isPending) {
            executor.schedule(this::runActions, roundUpToTick(nowNanos + 1) - nowNanos, TimeUnit.NANOSECONDS);
            isPending = true;
        }
    }

    synchronized boolean isPending() {
        return isPending;
    }

    /** Runs {@code action} at the pending tick, or returns false if there is none. */
    synchronized boolean tryAddAction(Runnable action) {
        return isPending && actions.add(action);
    }

    private void runActions() {
        takeActions().forEach(Runnable::run);
    }

    private synchronized List<Runnable> takeActions() {
        List<Runnable> taken = actions;
        actions = new ArrayList<>();
        isPending = false;
        return taken;
    }
}
