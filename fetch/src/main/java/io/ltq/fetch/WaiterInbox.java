package io.ltq.fetch;

import io.ltq.fetch.schedule.Waiter;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;

/**
 * Passes submitted waiters to an event loop in batches, within a time budget per tick. Other threads can submit faster than
 * an overloaded loop accepts, and that must not keep the loop from sending requests and reading responses.
 * Confined to that loop, except where a method says otherwise.
 */
final class WaiterInbox {
    private static final int BATCH_SIZE = 128;
    /** For how long after a tick new waiters are accepted. */
    private static final long ACCEPT_WINDOW_NANOS = RunningClock.MAX_TICK_NANOS;
    /**
     * The shares of a tick's period for accepting background requests, which is about a fifth of their total cost. They make
     * a backlog wait here, where other requests pass it, instead of in the sockets. See journal/thread-layout.md.
     */
    private static final double BACKGROUND_SHARE = 0.5;

    private static final double SATURATED_BACKGROUND_SHARE = 0.2;

    private final RunningClock clock;
    private final Consumer<List<Waiter>> batchConsumer;
    private final Queue<List<Waiter>> submissions = new ConcurrentLinkedQueue<>();
    private final Queue<Waiter> backgroundWaiters = new ArrayDeque<>();
    private final List<Waiter> batch = new ArrayList<>();
    private final AtomicInteger backlogCount = new AtomicInteger();
    private long acceptUntilNanos;

    /** {@code batchConsumer} must not retain its argument. */
    WaiterInbox(RunningClock clock, Consumer<List<Waiter>> batchConsumer) {
        this.clock = clock;
        this.batchConsumer = batchConsumer;
    }

    /** Thread-safe. */
    void addWaiters(List<Waiter> waiters) {
        backlogCount.addAndGet(waiters.size());
        submissions.add(waiters);
    }

    /** Thread-safe. */
    int getBacklogCount() {
        return backlogCount.get();
    }

    /** Returns whether {@link #acceptSubmissions} has work before the next tick. */
    boolean hasAcceptableSubmissions() {
        return !submissions.isEmpty() && clock.getMonotonicNanos() - acceptUntilNanos < 0;
    }

    /** With {@code batching}, background waiters are left for the next tick. */
    void acceptSubmissions(boolean batching) {
        while (hasAcceptableSubmissions()) {
            for (Waiter waiter : submissions.remove()) {
                if (batching && waiter.isBackground()) {
                    backgroundWaiters.add(waiter);
                } else {
                    addToBatch(waiter);
                }
            }
        }
        flushBatch();
    }

    /** Renews the budgets and uses them. {@code saturated} is whether the tick, of {@code periodNanos}, began late. */
    void runTick(boolean batching, long periodNanos, boolean saturated) {
        clock.updateTime();
        acceptUntilNanos = clock.getMonotonicNanos() + ACCEPT_WINDOW_NANOS;
        acceptSubmissions(batching);
        clock.updateTime();
        long deadlineNanos = clock.getMonotonicNanos()
                + (long) (periodNanos * (saturated ? SATURATED_BACKGROUND_SHARE : BACKGROUND_SHARE));
        while (!backgroundWaiters.isEmpty() && clock.getMonotonicNanos() - deadlineNanos < 0) {
            addToBatch(backgroundWaiters.remove());
        }
        flushBatch();
    }

    private void addToBatch(Waiter waiter) {
        batch.add(waiter);
        if (batch.size() == BATCH_SIZE) {
            flushBatch();
            clock.updateTime();
        }
    }

    private void flushBatch() {
        backlogCount.addAndGet(-batch.size());
        try {
            batchConsumer.accept(batch);
        } finally {
            batch.clear();
        }
    }
}
