package io.ltq.engine.execution;

import io.ltq.engine.spi.TimeSource;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ScheduledFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Runs one query's slices on an executor that it shares with other queries. At most one slice is queued or running, so
 * any number of wake-ups during a slice cost one task, and slices never overlap even on a multi-threaded executor.
 *
 * <p>A wait matters in proportion to a query's age, so the slices of younger queries go first; see
 * journal/slice-order.md. Each task of the executor therefore runs the earliest slice of the shared {@link SliceQueue}.
 *
 * <p>{@link #wakeUp} and {@link #wakeUpNow} are thread-safe; the other methods are called from a slice.
 */
final class SliceScheduler {
    /** Without it, a deadline that a fault has paused just before its expiry would make the timer fire continuously. */
    private static final long MIN_TIMER_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(1);

    private static final int AGE_PER_SLACK = 16;

    /** Makes a query that never runs out of work yield to the others, however young it is. */
    private static final long SLACK_NANOS_PER_SLICE = TimeUnit.MILLISECONDS.toNanos(4);

    /** Queries with this slack take turns, so none starves. */
    private static final long MAX_SLACK_NANOS = TimeUnit.MILLISECONDS.toNanos(150);

    /** Puts a batch query behind all others, unless its slice has waited for this long. */
    private static final long BATCH_SLACK_NANOS = TimeUnit.SECONDS.toNanos(1);

    private static final AtomicLong LAST_QUERY_NUMBER = new AtomicLong();

    private final long queryNumber = LAST_QUERY_NUMBER.incrementAndGet();
    private final ScheduledExecutorService executor;
    private final SliceQueue queue;
    private final long createdAtNanos;
    private final TimeSource timeSource;
    private final BooleanSupplier slice;
    private final Runnable rejectionHandler;
    /** The wake-ups that no finished slice has served. The one that raises it from 0 submits the task. */
    private final AtomicInteger wakeUpCount = new AtomicInteger();

    private @Nullable ScheduledFuture<?> timer;
    private long timerAtNanos;
    private long consecutiveSliceCount;
    private boolean isBatch;
    private long submittedAtNanos;
    private long yieldedNanos;
    private volatile boolean hasTimerFired;
    private volatile boolean mayWaitForTick;

    /**
     * Creates an idle scheduler.
     *
     * @param queue shared by all schedulers of {@code executor}
     * @param slice does a bounded amount of work and returns whether more remains
     * @param rejectionHandler runs instead of all further slices if the executor has shut down
     */
    SliceScheduler(
            ScheduledExecutorService executor,
            SliceQueue queue,
            TimeSource timeSource,
            BooleanSupplier slice,
            Runnable rejectionHandler) {
        this.executor = executor;
        this.queue = queue;
        this.timeSource = timeSource;
        this.slice = slice;
        this.rejectionHandler = rejectionHandler;
        createdAtNanos = timeSource.getNanos();
    }

    /** Makes the query yield to all that are no batch queries. Must precede the first wake-up. */
    void markBatch() {
        isBatch = true;
    }

    /** Returns the time for which the slices of a batch query have waited. */
    long getYieldedNanos() {
        return yieldedNanos;
    }

    /** Reports that a slice has begun at {@code nowNanos}. */
    void recordSlice(long nowNanos) {
        queue.getTick().recordSlice(queryNumber, nowNanos, executor);
    }

    /** Returns whether other queries have recently run on the executor too. */
    boolean isThreadShared() {
        return queue.getTick().isPending();
    }

    /** Sets whether wake-ups and timers may wait for the executor's {@link SharedTick}, which saves waking its thread. */
    void setMayWaitForTick(boolean mayWait) {
        mayWaitForTick = mayWait;
    }

    /** Ensures that a slice starts after this call; see {@link #setMayWaitForTick}. */
    void wakeUp() {
        if (!mayWaitForTick || !queue.getTick().tryAddAction(this::wakeUpNow)) {
            wakeUpNow();
        }
    }

    /** As {@link #wakeUp}, but never waits for a tick. */
    void wakeUpNow() {
        if (wakeUpCount.getAndIncrement() == 0) {
            submitSlice(executor);
        }
    }

    /** Ensures that a slice starts by about {@code dueAtNanos}. There is one timer, set to the earliest time. */
    void wakeUpAt(long dueAtNanos) {
        long atNanos = mayWaitForTick && isThreadShared() ? SharedTick.roundUpToTick(dueAtNanos) : dueAtNanos;
        if (timer == null || hasTimerFired || atNanos - timerAtNanos < 0) {
            cancelTimer();
            hasTimerFired = false;
            timerAtNanos = atNanos;
            long delayNanos = Math.max(atNanos - timeSource.getNanos(), MIN_TIMER_DELAY_NANOS);
            timer = executor.schedule(this::fireTimer, delayNanos, TimeUnit.NANOSECONDS);
        }
    }

    void cancelTimer() {
        if (timer != null) {
            timer.cancel(false);
            timer = null;
        }
    }

    private void fireTimer() {
        hasTimerFired = true;
        wakeUpNow();
    }

    private void runSlice() {
        int servedCount = wakeUpCount.get();
        if (isBatch) {
            yieldedNanos += timeSource.getNanos() - submittedAtNanos;
        }
        boolean hasWork = slice.getAsBoolean();
        consecutiveSliceCount = hasWork ? consecutiveSliceCount + 1 : 0;
        if (hasWork || wakeUpCount.addAndGet(-servedCount) > 0) {
            // Unlike a task that resubmits itself, a timer lets the event loop run its other timers first.
            submitSlice(task -> executor.schedule(task, 0, TimeUnit.NANOSECONDS));
        }
    }

    private void submitSlice(Executor submitter) {
        long nowNanos = timeSource.getNanos();
        long slackNanos = (nowNanos - createdAtNanos) / AGE_PER_SLACK + consecutiveSliceCount * SLACK_NANOS_PER_SLICE;
        submittedAtNanos = nowNanos;
        queue.addScheduler(this, nowNanos + Math.min(slackNanos, MAX_SLACK_NANOS) + (isBatch ? BATCH_SLACK_NANOS : 0));
        try {
            submitter.execute(() -> queue.removeEarliest().runSlice());
        } catch (RejectedExecutionException e) {
            queue.removeEarliest().rejectionHandler.run();
        }
    }
}
