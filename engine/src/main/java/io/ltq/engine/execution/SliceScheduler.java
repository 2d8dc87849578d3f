package io.ltq.engine.execution;

import io.ltq.engine.spi.TimeSource;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ScheduledFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Runs one query's slices on an executor that it shares with other queries. At most one slice is queued or running, so
 * any number of wake-ups during a slice cost one task, and slices never overlap even on a multi-threaded executor.
 *
 * <p>{@link #wakeUp} is thread-safe; the other methods are called from a slice.
 */
final class SliceScheduler {
    /** Without it, a deadline that a fault has paused just before its expiry would make the timer fire continuously. */
    private static final long MIN_TIMER_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(1);

    private final ScheduledExecutorService executor;
    private final TimeSource timeSource;
    private final BooleanSupplier slice;
    private final Runnable rejectionHandler;
    /** The wake-ups that no finished slice has served. The one that raises it from 0 submits the task. */
    private final AtomicInteger wakeUpCount = new AtomicInteger();

    private @Nullable ScheduledFuture<?> timer;
    private long timerAtNanos;
    private volatile boolean hasTimerFired;

    /**
     * Creates an idle scheduler.
     *
     * @param slice does a bounded amount of work and returns whether more remains
     * @param rejectionHandler runs instead of all further slices if the executor has shut down
     */
    SliceScheduler(
            ScheduledExecutorService executor,
            TimeSource timeSource,
            BooleanSupplier slice,
            Runnable rejectionHandler) {
        this.executor = executor;
        this.timeSource = timeSource;
        this.slice = slice;
        this.rejectionHandler = rejectionHandler;
    }

    /** Ensures that a slice starts after this call. */
    void wakeUp() {
        if (wakeUpCount.getAndIncrement() == 0) {
            try {
                executor.execute(this::runSlice);
            } catch (RejectedExecutionException e) {
                rejectionHandler.run();
            }
        }
    }

    /** Ensures that a slice starts by about {@code atNanos}. There is one timer, set to the earliest time. */
    void wakeUpAt(long atNanos) {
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
        wakeUp();
    }

    private void runSlice() {
        int servedCount = wakeUpCount.get();
        if (slice.getAsBoolean() || wakeUpCount.addAndGet(-servedCount) > 0) {
            try {
                // Unlike a task that resubmits itself, a timer lets the event loop poll its sockets first.
                executor.schedule(this::runSlice, 0, TimeUnit.NANOSECONDS);
            } catch (RejectedExecutionException e) {
                rejectionHandler.run();
            }
        }
    }
}
