package io.ltq.engine.traversal.loading;

import io.ltq.engine.memory.MemoryAccount;
import io.ltq.engine.memory.MemoryPool;
import io.ltq.engine.rdf.IndexedDocument;
import io.ltq.engine.rdf.ParseResult;
import io.ltq.engine.rdf.PredicateSet;
import io.ltq.engine.rdf.SourceDocument;
import io.ltq.engine.rdf.jsonld.JsonLdContexts;
import io.ltq.engine.spi.TimeSource;
import io.ltq.engine.traversal.loading.DocumentIndexCache.IndexKey;
import io.ltq.engine.traversal.loading.DocumentIndexCache.SharedIndex;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Indexes the bodies that are too large or slow for an event loop. Queries take turns, and none gets every thread.
 *
 * <p>A task reserves its memory before it starts: an amount in proportion to its body, and if that proves too little,
 * the limit for one document in a second attempt. The reservations never exceed one and a half times that limit, so
 * small tasks pass while a large one runs. While the {@link MemoryPool} is full, one task runs at a time. A query's tasks
 * wait while its unread indexes exceed a quarter of that limit, or while it has one and those of all queries exceed the limit.
 * The second bound is needed because a query's memory includes an index only from its next slice on.
 *
 * <p>Thread-safe: all state is guarded by this object, which is not held while a task is handed to the executor.
 */
public final class ParserPool {
    private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();
    private static final long MIN_RESERVATION_BYTES = 1 << 20;
    private static final long RESERVED_BYTES_PER_BODY_BYTE = 6;
    private static final int UNREAD_INDEX_DIVISOR = 4;

    /**
     * A body to index.
     *
     * @param key null if the index depends on a query's remote contexts, so that it cannot be shared
     */
    record Job(
            SourceDocument source,
            JsonLdContexts contexts,
            @Nullable PredicateSet predicates,
            @Nullable IndexKey key) {}

    private record Task(Client client, Job job, long memoryBytes, CompletableFuture<SharedIndex> result) {}

    private final Executor executor;
    private final int threadCount;
    private final int maxTasksPerClient;
    private final long maxDocumentBytes;
    private final MemoryAccount cacheMemory;
    /** The reservations of the running tasks. */
    private final MemoryAccount taskMemory;

    private final DocumentIndexCache indexes;
    private final TimeSource timeSource;
    private final AtomicLong cpuNanos = new AtomicLong();
    /** The clients that have tasks, in the order of their turns. */
    private final Set<Client> waitingClients = new LinkedHashSet<>();
    /** A task for one of these keys waits for the running one, and then finds its index. */
    private final Set<IndexKey> runningKeys = new HashSet<>();

    private int runningCount;

    /** {@code maxDocumentBytes} is the memory that indexing one document may take, apart from its body. */
    public ParserPool(
            Executor executor, int threadCount, long maxDocumentBytes, long cacheBytes, TimeSource timeSource) {
        this.executor = executor;
        this.threadCount = threadCount;
        maxTasksPerClient = Math.max(1, threadCount - 1);
        this.maxDocumentBytes = maxDocumentBytes;
        this.timeSource = timeSource;
        cacheMemory = MemoryAccount.ofCache("document_indexes", cacheBytes);
        taskMemory = MemoryAccount.ofWorkingMemory("indexing", 0, maxDocumentBytes + maxDocumentBytes / 2);
        indexes = new DocumentIndexCache(cacheMemory, timeSource::getNanos);
    }

    public void joinMemoryPool(MemoryPool pool) {
        pool.addAccounts(List.of(cacheMemory, taskMemory));
    }

    /** Returns the CPU time of all tasks that have ended. */
    public long getCpuNanos() {
        return cpuNanos.get();
    }

    Client openClient() {
        return new Client();
    }

    /** Returns the result of a task that ran out of memory in its last attempt. */
    ParseResult describeMemoryLimit() {
        return new ParseResult.TooLarge(
                "indexing the document needs more than " + maxDocumentBytes + " bytes of memory");
    }

    private void startTasks() {
        for (Task task = pollTask(); task != null; task = pollTask()) {
            Task started = task;
            try {
                executor.execute(() -> runTask(started));
            } catch (RejectedExecutionException e) {
                endTask(started);
                started.result().completeExceptionally(e);
            }
        }
    }

    /** Takes the first task that may start, and gives its client the last turn. */
    private synchronized @Nullable Task pollTask() {
        for (Client client : runningCount < threadCount ? waitingClients : Set.<Client>of()) {
            Task task = client.tasks.element();
            if (client.mayStartTask()
                    && (runningCount == 0 || taskMemory.hasRoom(task.memoryBytes()))
                    && (task.job().key() == null || runningKeys.add(task.job().key()))) {
                runningCount++;
                taskMemory.addUsage(task.memoryBytes());
                client.runningTaskCount++;
                client.tasks.remove();
                waitingClients.remove(client);
                client.updateWaiting();
                return task;
            }
        }
        return null;
    }

    private void runTask(Task task) {
        long startNanos = timeSource.getNanos();
        long startCpuNanos = THREADS.getCurrentThreadCpuTime();
        try {
            SharedIndex index = findOrBuildIndex(task);
            long taskCpuNanos = THREADS.getCurrentThreadCpuTime() - startCpuNanos;
            cpuNanos.addAndGet(taskCpuNanos);
            task.client().unreportedCpuNanos.addAndGet(taskCpuNanos);
            task.client().recordPreemption(timeSource.getNanos() - startNanos - taskCpuNanos);
            if (index == null) {
                task.client().addTask(new Task(task.client(), task.job(), maxDocumentBytes, task.result()), true);
            } else {
                task.client().deliverIndex(index, task.result());
            }
        } catch (RuntimeException | Error e) {
            task.result().completeExceptionally(e);
        } finally {
            endTask(task);
            startTasks();
        }
    }

    /** Returns null if the task must run again with more memory. */
    private @Nullable SharedIndex findOrBuildIndex(Task task) {
        Job job = task.job();
        SharedIndex existing = job.key() == null ? null : indexes.acquireIndex(job.key());
        if (existing != null) {
            return existing;
        }
        IndexedDocument document = new IndexedDocument(
                job.source(), job.contexts(), job.predicates(), task.memoryBytes(), () -> task.client().isClosed);
        if (document.getParseResult() instanceof ParseResult.OverBudget
                && (task.memoryBytes() < maxDocumentBytes || task.client().isClosed)) {
            return null;
        }
        return indexes.addIndex(job.key(), document);
    }

    private synchronized void endTask(Task task) {
        runningCount--;
        taskMemory.addUsage(-task.memoryBytes());
        runningKeys.remove(task.job().key());
        task.client().runningTaskCount--;
        task.client().updateWaiting();
    }

    /** The tasks of one query, and the indexes that it has not yet released. */
    final class Client {
        private final Deque<Task> tasks = new ArrayDeque<>();
        private final List<SharedIndex> heldIndexes = new ArrayList<>();
        private final WaitTimer waitTimer = new WaitTimer(timeSource);
        private final AtomicLong unreportedCpuNanos = new AtomicLong();
        private volatile long heldBytes;
        private volatile boolean isClosed;
        private int runningTaskCount;

        /**
         * Returns a future of the index, which the caller must release. It never completes if the client is closed first.
         * Its result is {@link ParseResult.OverBudget} only beyond the limit for one document.
         */
        CompletableFuture<SharedIndex> submitJob(Job job) {
            CompletableFuture<SharedIndex> result = new CompletableFuture<>();
            SharedIndex existing = job.key() == null ? null : indexes.acquireIndex(job.key());
            if (existing != null) {
                deliverIndex(existing, result);
            } else {
                long memoryBytes = MIN_RESERVATION_BYTES
                        + RESERVED_BYTES_PER_BODY_BYTE * job.source().body().length;
                addTask(new Task(this, job, Math.min(memoryBytes, maxDocumentBytes), result), false);
                startTasks();
            }
            return result;
        }

        void releaseIndex(SharedIndex index) {
            synchronized (ParserPool.this) {
                heldIndexes.remove(index);
                addHeldBytes(-index.getDocument().getRetainedBytes());
            }
            index.releaseIndex();
            startTasks();
        }

        /** Returns this query's share of the indexes that it holds. */
        long getRetainedBytes() {
            if (heldBytes == 0) {
                return 0;
            }
            synchronized (ParserPool.this) {
                return heldIndexes.stream()
                        .mapToLong(SharedIndex::getBytesPerHolder)
                        .sum();
            }
        }

        /** Returns the CPU time of the tasks that have ended since the last call. */
        long takeCpuNanos() {
            return unreportedCpuNanos.get() == 0 ? 0 : unreportedCpuNanos.getAndSet(0);
        }

        /** Returns the time that this query has lost because other work had threads or cores that it could have used. */
        long getWaitNanos() {
            return waitTimer.getTotalNanos();
        }

        /** Drops the waiting tasks, stops the running ones and releases the indexes. */
        void close() {
            synchronized (ParserPool.this) {
                isClosed = true;
                tasks.clear();
                heldIndexes.forEach(SharedIndex::releaseIndex);
                heldIndexes.clear();
                addHeldBytes(-heldBytes);
            }
        }

        private void addTask(Task task, boolean isRetry) {
            synchronized (ParserPool.this) {
                if (isClosed) {
                    return;
                }
                if (isRetry) {
                    tasks.addFirst(task);
                } else {
                    tasks.addLast(task);
                }
                updateWaiting();
            }
        }

        private void deliverIndex(SharedIndex index, CompletableFuture<SharedIndex> result) {
            synchronized (ParserPool.this) {
                if (isClosed) {
                    index.releaseIndex();
                    return;
                }
                heldIndexes.add(index);
                addHeldBytes(index.getDocument().getRetainedBytes());
            }
            result.complete(index);
        }

        @SuppressWarnings("NonAtomicVolatileUpdate") // Writers hold the pool's lock.
        private void addHeldBytes(long byteCount) {
            heldBytes += byteCount;
            updateWaiting();
        }

        /** A running task competes for a core with the event loops, the collector and other processes. */
        private void recordPreemption(long preemptedNanos) {
            synchronized (ParserPool.this) {
                waitTimer.addWait(Math.max(0, preemptedNanos) / countUsableThreads());
            }
        }

        private int countUsableThreads() {
            return Math.min(maxTasksPerClient, runningTaskCount + tasks.size());
        }

        private boolean mayStartTask() {
            return runningTaskCount < maxTasksPerClient
                    && (heldBytes == 0
                            || (heldBytes <= maxDocumentBytes / UNREAD_INDEX_DIVISOR
                                    && indexes.getHeldBytes() <= maxDocumentBytes));
        }

        private void updateWaiting() {
            if (tasks.isEmpty()) {
                waitingClients.remove(this);
            } else {
                waitingClients.add(this);
            }
            waitTimer.setWaitShare(tasks.isEmpty() || !mayStartTask() ? 0 : computeWaitShare());
        }

        /** Requires a task that may start. One that only this query's own tasks keep from starting is no wait. */
        private double computeWaitShare() {
            int usableCount = countUsableThreads();
            int lostCount = Math.min(usableCount, runningCount) - runningTaskCount;
            return runningTaskCount == 0 ? 1 : (double) lostCount / usableCount;
        }
    }
}
