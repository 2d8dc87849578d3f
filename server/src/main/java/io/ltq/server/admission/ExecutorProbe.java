package io.ltq.server.admission;

import java.util.concurrent.Executor;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.function.LongSupplier;

/** Measures how long tasks wait for an executor, with at most one task of its own queued there. Thread-safe. */
final class ExecutorProbe {
    private final Executor executor;
    private final LongSupplier nanoClock;
    private boolean isPending;
    private long submittedAtNanos;
    private long totalWaitNanos;
    private int finishedCount;

    ExecutorProbe(Executor executor, LongSupplier nanoClock) {
        this.executor = executor;
        this.nanoClock = nanoClock;
    }

    synchronized void submitProbe() {
        if (!isPending && !hasIdleThread()) {
            isPending = true;
            submittedAtNanos = nanoClock.getAsLong();
            executor.execute(this::finishProbe);
        }
    }

    /** Returns the mean wait since the previous call, or the age of the pending probe if that is longer. */
    synchronized double sampleDelaySeconds() {
        long meanNanos = totalWaitNanos / Math.max(1, finishedCount);
        totalWaitNanos = 0;
        finishedCount = 0;
        return (double) Math.max(meanNanos, isPending ? nanoClock.getAsLong() - submittedAtNanos : 0) / 1e9;
    }

    /** A task waits for no other in such a pool, so a probe would only wake a thread. */
    private boolean hasIdleThread() {
        return executor instanceof ThreadPoolExecutor pool && pool.getActiveCount() < pool.getCorePoolSize();
    }

    private synchronized void finishProbe() {
        isPending = false;
        totalWaitNanos += nanoClock.getAsLong() - submittedAtNanos;
        finishedCount++;
    }
}
