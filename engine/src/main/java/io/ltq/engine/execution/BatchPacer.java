package io.ltq.engine.execution;

import java.util.concurrent.TimeUnit;

/**
 * Decides when a query's responses and rows wait for more of their kind. A slice starts with cold caches, and each
 * batch of requests or rows costs system calls, so fewer and larger batches are cheaper; see journal/executor-cost.md.
 *
 * <p>Nothing waits before the client has a row or a preview, and no wait exceeds a fixed fraction of the query's age.
 * {@link #onResponse} is thread-safe; the other methods are called from a slice.
 */
final class BatchPacer {
    /** With fewer open requests, a batch would be small, and the last hops of the query would pay for it. */
    static final int MIN_OPEN_REQUESTS = 64;

    private static final long MAX_RESPONSE_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(40);
    private static final long MAX_COMMIT_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(50);
    private static final int AGE_PER_RESPONSE_DELAY = 64;
    private static final int AGE_PER_COMMIT_DELAY = 48;

    private final SliceScheduler scheduler;
    private final QueryTimings timings;
    /** True only while a timer guarantees another slice. */
    private volatile boolean isDeferringResponses;

    private long batchDueAtNanos;
    private long commitDueAtNanos;

    BatchPacer(SliceScheduler scheduler, QueryTimings timings) {
        this.scheduler = scheduler;
        this.timings = timings;
        batchDueAtNanos = timings.getNowNanos();
        commitDueAtNanos = batchDueAtNanos;
    }

    /** Ensures a slice for a response that has been queued. */
    void onResponse() {
        if (!isDeferringResponses) {
            scheduler.wakeUp();
        }
    }

    /**
     * Starts a batch interval if {@code shouldDefer} and none is running. The caller must check for queued responses
     * afterwards, because those that arrived during an interval have caused no wake-up.
     */
    void paceResponses(boolean shouldDefer) {
        if (isDue(batchDueAtNanos)) {
            if (!shouldDefer) {
                isDeferringResponses = false;
                return;
            }
            batchDueAtNanos = computeDueTime(AGE_PER_RESPONSE_DELAY, MAX_RESPONSE_DELAY_NANOS);
            isDeferringResponses = true;
        }
        scheduler.wakeUpAt(batchDueAtNanos);
    }

    /** Returns whether pending rows may be appended now. If not, a slice starts when they may. */
    boolean tryStartCommit() {
        if (!isDue(commitDueAtNanos)) {
            scheduler.wakeUpAt(commitDueAtNanos);
            return false;
        }
        commitDueAtNanos = computeDueTime(AGE_PER_COMMIT_DELAY, MAX_COMMIT_DELAY_NANOS);
        return true;
    }

    private boolean isDue(long atNanos) {
        return timings.getNowNanos() - atNanos >= 0;
    }

    private long computeDueTime(int agePerDelay, long maxDelayNanos) {
        long ageNanos = timings.getNowNanos() - timings.getStartedAtNanos();
        return timings.getNowNanos() + Math.min(ageNanos / agePerDelay, maxDelayNanos);
    }
}
