package io.ltq.engine.simulation;

import io.ltq.engine.spi.TimeSource;
import java.time.Duration;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.AbstractExecutorService;
import java.util.concurrent.Callable;
import java.util.concurrent.Delayed;
import java.util.concurrent.FutureTask;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ScheduledFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;

/** A clock and an executor that run tasks on the test's thread in the order of their due times. Tasks take no time. */
public final class SimulatedScheduler extends AbstractExecutorService implements ScheduledExecutorService, TimeSource {
    private static final long START_EPOCH_MILLIS = 1_800_000_000_000L;

    private final Queue<ScheduledTask<?>> tasks = new PriorityQueue<>();
    private long nowNanos;
    private long nextSequence;
    private long readingsUntilPause = Long.MAX_VALUE;
    private long pauseNanos;

    /** Runs tasks until {@code condition} holds, and fails if they run out before. */
    public void runUntil(BooleanSupplier condition) {
        while (!condition.getAsBoolean()) {
            ScheduledTask<?> task = tasks.poll();
            if (task == null) {
                throw new AssertionError("no task is scheduled at " + getElapsedMillis() + " ms");
            }
            if (!task.isCancelled()) {
                nowNanos = Math.max(nowNanos, task.dueAtNanos);
                task.run();
            }
        }
    }

    public void advanceMillis(long millis) {
        runUntil(schedule(() -> {}, millis, TimeUnit.MILLISECONDS)::isDone);
    }

    /** Advances the clock after {@code readingCount} more readings, as a garbage collection does in the middle of a task. */
    public void schedulePause(int readingCount, long pauseMillis) {
        readingsUntilPause = readingCount;
        pauseNanos = TimeUnit.MILLISECONDS.toNanos(pauseMillis);
    }

    public long getElapsedMillis() {
        return TimeUnit.NANOSECONDS.toMillis(nowNanos);
    }

    @Override
    public long getNanos() {
        if (readingsUntilPause-- == 0) {
            nowNanos += pauseNanos;
        }
        return nowNanos;
    }

    @Override
    public long getEpochMillis() {
        return START_EPOCH_MILLIS + getElapsedMillis();
    }

    @Override
    public void execute(Runnable command) {
        schedule(command, 0, TimeUnit.NANOSECONDS);
    }

    @Override
    public ScheduledFuture<?> schedule(Runnable command, long delay, TimeUnit unit) {
        ScheduledTask<Void> task = new ScheduledTask<>(command, nowNanos + Math.max(0, unit.toNanos(delay)));
        tasks.add(task);
        return task;
    }

    @Override
    public <V> ScheduledFuture<V> schedule(Callable<V> callable, long delay, TimeUnit unit) {
        throw new UnsupportedOperationException();
    }

    @Override
    public ScheduledFuture<?> scheduleAtFixedRate(Runnable command, long initialDelay, long period, TimeUnit unit) {
        throw new UnsupportedOperationException();
    }

    @Override
    public ScheduledFuture<?> scheduleWithFixedDelay(Runnable command, long initialDelay, long delay, TimeUnit unit) {
        throw new UnsupportedOperationException();
    }

    @Override
    public void shutdown() {
        throw new UnsupportedOperationException();
    }

    @Override
    public List<Runnable> shutdownNow() {
        throw new UnsupportedOperationException();
    }

    @Override
    public boolean awaitTermination(long timeout, TimeUnit unit) {
        throw new UnsupportedOperationException();
    }

    @Override
    public boolean isShutdown() {
        return false;
    }

    @Override
    public boolean isTerminated() {
        return false;
    }

    private final class ScheduledTask<V> extends FutureTask<V> implements ScheduledFuture<V> {
        final long dueAtNanos;
        final long sequence = nextSequence++;

        ScheduledTask(Runnable command, long dueAtNanos) {
            super(command, null);
            this.dueAtNanos = dueAtNanos;
        }

        @Override
        protected void setException(Throwable cause) {
            throw new AssertionError("a task failed at " + getElapsedMillis() + " ms", cause);
        }

        @Override
        public long getDelay(TimeUnit unit) {
            return unit.convert(Duration.ofNanos(dueAtNanos - nowNanos));
        }

        @Override
        public int compareTo(Delayed delayed) {
            ScheduledTask<?> other = (ScheduledTask<?>) delayed;
            int order = Long.compare(dueAtNanos, other.dueAtNanos);
            return order != 0 ? order : Long.compare(sequence, other.sequence);
        }
    }
}
