package io.ltq.cluster.log;

import io.ltq.api.LtqException;
import io.ltq.cluster.ClusterTimes;
import io.ltq.cluster.log.metadata.LogFailures;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.Closeable;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The threads of one log store, other than BookKeeper's own. Thread-safe. */
final class LogExecutors implements Closeable {
    private static final Logger LOG = LoggerFactory.getLogger(LogExecutors.class);
    private static final int MAX_READ_THREADS = 32;
    private static final int MAX_QUEUED_READS = 4096;

    private final List<ExecutorService> executors = new CopyOnWriteArrayList<>();
    private final Executor readPool = createBoundedPool("read", MAX_READ_THREADS);
    private final Executor lookupPool = createBoundedPool("lookup", MAX_READ_THREADS);
    private final Executor renewalThread = createBoundedPool("renewal", 1);

    /** Runs a blocking read or takeover; the future fails with {@code unavailable} if the queue is full. */
    <T> CompletableFuture<T> submitRead(Supplier<T> read) {
        return submitTask(read, readPool);
    }

    /** As {@link #submitRead}, for a task that needs only the coordinators and so must not wait behind slow bookies. */
    <T> CompletableFuture<T> submitLookup(Supplier<T> lookup) {
        return submitTask(lookup, lookupPool);
    }

    /** As {@link #submitRead}, but one at a time, because no memory is reserved for the record that a renewal holds. */
    <T> CompletableFuture<T> submitRenewal(Supplier<T> renewal) {
        return submitTask(renewal, renewalThread);
    }

    private static <T> CompletableFuture<T> submitTask(Supplier<T> task, Executor pool) {
        try {
            return CompletableFuture.supplyAsync(task, pool);
        } catch (RejectedExecutionException e) {
            return CompletableFuture.failedFuture(LogFailures.createUnavailable("queue a read", e));
        }
    }

    private Executor createBoundedPool(String name, int threadCount) {
        ExecutorService pool = new ThreadPoolExecutor(
                threadCount,
                threadCount,
                0,
                TimeUnit.SECONDS,
                new LinkedBlockingQueue<>(MAX_QUEUED_READS),
                createThreadFactory(name));
        executors.add(pool);
        return pool;
    }

    /** Returns a pool whose size is bounded by its callers, each of which awaits one task at a time. */
    Executor createPool(String name) {
        ExecutorService pool = Executors.newCachedThreadPool(createThreadFactory(name));
        executors.add(pool);
        return pool;
    }

    /** Returns a single thread that discards tasks after {@link #close}. */
    ScheduledExecutorService createThread(String name) {
        ScheduledExecutorService thread =
                new ScheduledThreadPoolExecutor(1, createThreadFactory(name), new ThreadPoolExecutor.DiscardPolicy());
        executors.add(thread);
        return thread;
    }

    /** Runs {@code task} periodically on a thread of its own, and logs only the first of consecutive failures. */
    void repeatTask(String name, Duration interval, Runnable task) {
        ScheduledExecutorService thread = createThread(name);
        AtomicBoolean isFailing = new AtomicBoolean();
        Runnable guardedTask = () -> {
            try {
                task.run();
                isFailing.set(false);
            } catch (RuntimeException e) {
                if (!isFailing.getAndSet(true) && !thread.isShutdown()) {
                    LOG.atWarn()
                            .setCause(e instanceof LtqException ? null : e)
                            .log("Query log task '{}' failed and is retried: {}", name, e.getMessage());
                }
            }
        };
        thread.scheduleWithFixedDelay(guardedTask, 0, interval.toNanos(), TimeUnit.NANOSECONDS);
    }

    @Override
    public void close() {
        executors.forEach(ExecutorService::shutdownNow);
        try {
            for (ExecutorService executor : executors) {
                executor.awaitTermination(ClusterTimes.SILENCE_TIMEOUT.toNanos(), TimeUnit.NANOSECONDS);
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }

    private static DefaultThreadFactory createThreadFactory(String name) {
        return new DefaultThreadFactory("log-" + name, true);
    }
}
