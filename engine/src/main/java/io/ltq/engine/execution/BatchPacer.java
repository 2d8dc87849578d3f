package io.ltq.engine.execution;

import io.ltq.engine.traversal.Traversal;
import java.util.concurrent.TimeUnit;

/**
 * Decides when a query's responses, background requests and rows wait for more of their kind. A slice starts with cold caches, and each
 * batch of requests or rows costs packets, so fewer and larger batches are cheaper; see journal/executor-cost.md.
 *
 * <p>Requests that may add rows never wait, nothing waits before the client has a row or a preview, and
 * no wait exceeds a fixed fraction of the query's age. Confined to the query's thread.
 */
final class BatchPacer {
    /** With fewer open requests, a batch would be small, and the last hops of the query would pay for it. */
    private static final int MIN_OPEN_REQUESTS = 64;

    /** With fewer, the next response may be the last, or one of a chain. */
    private static final int MIN_OPEN_REQUESTS_FOR_SHARED_TICK = 8;

    private static final long MAX_BACKGROUND_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
    private static final int AGE_PER_BACKGROUND_DELAY = 24;

    private static final int AGE_PER_TICK = 32;

    private final SliceScheduler scheduler;
    private final QueryTimings timings;
    private final Traversal traversal;
    private long backgroundDueAtNanos;
    private long commitDueAtNanos;
    private int previousOpenForegroundCount;
    private int previousUrlCount;

    BatchPacer(SliceScheduler scheduler, QueryTimings timings, Traversal traversal) {
        this.scheduler = scheduler;
        this.timings = timings;
        this.traversal = traversal;
        commitDueAtNanos = timings.getNowNanos();
    }

    void resumeBackgroundIfDue() {
        if (traversal.isBackgroundPaused() && isDue(backgroundDueAtNanos)) {
            traversal.setBackgroundPaused(false);
        }
    }

    /** Ends a slice. If {@code mayPause}, the following responses may wait for a timer. */
    void paceResponses(boolean mayPause) {
        paceWakeUps(mayPause);
        paceForeground(mayPause);
        paceBackground(mayPause);
    }

    /** A query whose responses have stopped leading to further URLs only waits for its stragglers. */
    private void paceWakeUps(boolean mayPause) {
        int urlCount = traversal.getDocuments().getSize();
        scheduler.setMayWaitForTick(mayPause
                && urlCount == previousUrlCount
                && traversal.getOpenRequestCount() >= MIN_OPEN_REQUESTS_FOR_SHARED_TICK
                && !traversal.hasUnparsedBodies()
                && computeTickPeriod() == SharedTick.PERIOD_NANOS);
        previousUrlCount = urlCount;
    }

    /** Responses and commits wait for the same tick, so their delays do not add up. */
    private void paceForeground(boolean mayPause) {
        int openCount = traversal.getOpenForegroundRequestCount();
        // An unchanged count ends the pacing, so that requests to stalled pods do not keep the timer running.
        boolean isPaced = mayPause && openCount >= MIN_OPEN_REQUESTS && openCount != previousOpenForegroundCount;
        previousOpenForegroundCount = openCount;
        traversal.setForegroundWakeUpSuppressed(isPaced);
        if (isPaced) {
            scheduler.wakeUpAt(computeNextTick());
        }
    }

    /** Starts a pause if {@code mayPause} and the last batch is done, and ensures a slice at its end. */
    private void paceBackground(boolean mayPause) {
        if (mayPause
                && !traversal.isBackgroundPaused()
                && traversal.getOpenRequestCount() >= MIN_OPEN_REQUESTS
                && traversal.hasFinishedBackgroundBatch()) {
            backgroundDueAtNanos = computeBackgroundDueTime();
            traversal.setBackgroundPaused(true);
        }
        if (traversal.isBackgroundPaused()) {
            scheduler.wakeUpAt(backgroundDueAtNanos);
        }
    }

    /** Returns whether pending rows may be appended now. If not, a slice starts when they may. */
    boolean tryStartCommit() {
        if (!isDue(commitDueAtNanos)) {
            scheduler.wakeUpAt(commitDueAtNanos);
            return false;
        }
        commitDueAtNanos = computeNextTick();
        return true;
    }

    private boolean isDue(long atNanos) {
        return timings.getNowNanos() - atNanos >= 0;
    }

    /** Ticks are multiples of a power of two, so the queries of one thread share a wake-up and the code in its caches. */
    private long computeNextTick() {
        long periodNanos = computeTickPeriod();
        return (timings.getNowNanos() + periodNanos) & -periodNanos;
    }

    private long computeBackgroundDueTime() {
        long dueAtNanos = timings.getNowNanos() + computeDelay(AGE_PER_BACKGROUND_DELAY, MAX_BACKGROUND_DELAY_NANOS);
        long periodNanos = computeTickPeriod();
        return scheduler.isThreadShared() ? (dueAtNanos + periodNanos / 2) & -periodNanos : dueAtNanos;
    }

    private long computeTickPeriod() {
        return Long.highestOneBit(Math.max(1, computeDelay(AGE_PER_TICK, SharedTick.PERIOD_NANOS)));
    }

    private long computeDelay(int agePerDelay, long maxDelayNanos) {
        long ageNanos = timings.getNowNanos() - timings.getStartedAtNanos();
        return Math.min(ageNanos / agePerDelay, maxDelayNanos);
    }
}
