package io.ltq.fetch;

import io.ltq.engine.spi.TimeSource;
import io.ltq.fetch.http.ExchangePrefetcher;
import io.ltq.fetch.schedule.Waiter;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;

/**
 * Passes submitted waiters of one priority class to an event loop in batches, for a bounded time per call. Other threads can
 * submit faster than an overloaded loop accepts, and that must not keep the loop from sending requests and reading responses.
 * Confined to that loop, except where a method says otherwise.
 */
final class WaiterInbox {
    private static final int BATCH_SIZE = ExchangePrefetcher.MAX_BATCH_SIZE;

    private record Submission(List<Waiter> waiters, long submittedAtNanos) {}

    private final RunningClock clock;
    private final TimeSource time;
    private final Consumer<List<Waiter>> batchConsumer;
    private final Queue<Submission> submissions = new ConcurrentLinkedQueue<>();
    private final List<Waiter> batch = new ArrayList<>(BATCH_SIZE);
    private final AtomicInteger backlogCount = new AtomicInteger();
    private volatile long delayNanos;

    /** The number of waiters of the first submission that have been passed on. */
    private int acceptedCount;

    /** {@code batchConsumer} must not retain its argument. */
    WaiterInbox(RunningClock clock, TimeSource time, Consumer<List<Waiter>> batchConsumer) {
        this.clock = clock;
        this.time = time;
        this.batchConsumer = batchConsumer;
    }

    /** Takes a non-empty list. Thread-safe. */
    void addWaiters(List<Waiter> waiters) {
        backlogCount.addAndGet(waiters.size());
        submissions.add(new Submission(waiters, time.getNanos()));
    }

    /** Thread-safe. */
    int getBacklogCount() {
        return backlogCount.get();
    }

    /** Returns the age of the oldest waiter that the last {@link #acceptWaiters} left, or 0. Thread-safe. */
    long getDelayNanos() {
        return delayNanos;
    }

    boolean isEmpty() {
        return submissions.isEmpty();
    }

    /** Passes batches on until none is left or the monotonic clock reaches {@code deadlineNanos}. */
    void acceptWaiters(long deadlineNanos) {
        while (!isEmpty() && clock.getMonotonicNanos() - deadlineNanos < 0) {
            fillBatch();
            backlogCount.addAndGet(-batch.size());
            try {
                batchConsumer.accept(batch);
            } finally {
                batch.clear();
            }
            clock.updateTime();
        }
        Submission oldest = submissions.peek();
        delayNanos = oldest == null ? 0 : time.getNanos() - oldest.submittedAtNanos();
    }

    private void fillBatch() {
        for (Submission first = submissions.peek(); first != null; first = submissions.peek()) {
            for (; acceptedCount < first.waiters().size(); acceptedCount++) {
                if (batch.size() == BATCH_SIZE) {
                    return;
                }
                batch.add(first.waiters().get(acceptedCount));
            }
            submissions.remove();
            acceptedCount = 0;
        }
    }
}
