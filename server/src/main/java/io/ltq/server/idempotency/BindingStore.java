package io.ltq.server.idempotency;

import com.google.common.util.concurrent.MoreExecutors;
import io.ltq.engine.spi.TimeSource;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a {@link BindingTable} and its journal in step, and ends expired bindings. Thread-safe; only its own thread
 * does I/O, and one sync serves all the writes that have arrived during the previous one.
 */
final class BindingStore implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(BindingStore.class);
    private static final Duration EXPIRY_INTERVAL = Duration.ofSeconds(10);

    /** How long an expired key whose query still has a log is kept until the next check. */
    private static final Duration RENEWAL_PERIOD = Duration.ofMinutes(1);

    private static final Duration WARNING_INTERVAL = Duration.ofMinutes(1);

    private record Batch(List<KeyBinding> bindings, CompletableFuture<Void> synced) {
        Batch() {
            this(new ArrayList<>(), new CompletableFuture<>());
        }
    }

    final BindingTable table;

    private final BindingJournal journal;
    private final KeyRegistry.StoredQueries storedQueries;
    private final TimeSource time;
    private final ScheduledExecutorService thread = new ScheduledThreadPoolExecutor(
            1, new DefaultThreadFactory("ltq-key-journal", true), new ThreadPoolExecutor.DiscardPolicy());
    private Batch pendingBatch = new Batch();

    // Confined to the thread.
    private long nextWarningNanos;
    private CompletableFuture<Void> expiry = CompletableFuture.completedFuture(null);

    /** Loads {@code directory}. */
    BindingStore(Path directory, int maxSize, KeyRegistry.StoredQueries storedQueries, TimeSource time)
            throws IOException {
        this.storedQueries = storedQueries;
        this.time = time;
        nextWarningNanos = time.getNanos();
        table = new BindingTable(maxSize, time);
        journal = new BindingJournal(directory, time, table::applyBinding);
        long intervalMillis = EXPIRY_INTERVAL.toMillis();
        thread.scheduleWithFixedDelay(
                () -> expiry = expiry.isDone() ? expireBindings() : expiry,
                intervalMillis,
                intervalMillis,
                TimeUnit.MILLISECONDS);
    }

    /** Adds or removes {@code binding}, and does not wait for the disk. */
    synchronized void applyBinding(KeyBinding binding) {
        if (table.applyBinding(binding)) {
            appendBinding(binding);
        }
    }

    /** Adds {@code binding}. The future completes once it is durable, also if an earlier write of it has failed. */
    synchronized CompletableFuture<Void> commitBinding(KeyBinding binding) {
        table.applyBinding(binding);
        return appendBinding(binding);
    }

    /** Runs {@code task} on the store's thread, after the writes so far. */
    void runAfterWrites(Runnable task) {
        thread.execute(task);
    }

    /**
     * Removes the expired bindings, except the keys whose queries may still have a log. A takeover or an outage prolongs a
     * query without bound. The segments that had the renewed keys are deleted after the write of their renewals.
     */
    CompletableFuture<Void> expireBindings() {
        long nowNanos = time.getNanos();
        List<KeyBinding> expiredKeys = table.pollExpiredKeys(nowNanos);
        Set<String> queryIds = expiredKeys.stream().map(KeyBinding::queryId).collect(Collectors.toSet());
        return CompletableFuture.completedFuture(queryIds)
                .thenCompose(
                        ids -> ids.isEmpty() ? CompletableFuture.completedFuture(ids) : storedQueries.selectIds(ids))
                .exceptionally(unavailable -> queryIds)
                .thenAcceptAsync(
                        storedIds -> {
                            expiredKeys.forEach(key -> renewKey(key, storedIds.contains(key.queryId())));
                            writeBatch();
                            journal.maintainSegments(nowNanos);
                        },
                        thread);
    }

    @Override
    public void close() throws IOException {
        MoreExecutors.shutdownAndAwaitTermination(thread, 2, TimeUnit.SECONDS);
        journal.close();
    }

    private synchronized void renewKey(KeyBinding key, boolean isStored) {
        KeyBinding renewed = key.withLifetime(isStored ? RENEWAL_PERIOD.toMillis() : 0);
        if (table.renewBinding(renewed) && isStored) {
            appendBinding(renewed);
        }
    }

    private CompletableFuture<Void> appendBinding(KeyBinding binding) {
        if (pendingBatch.bindings().isEmpty()) {
            thread.execute(this::writeBatch);
        }
        pendingBatch.bindings().add(binding);
        return pendingBatch.synced();
    }

    private void writeBatch() {
        Batch batch;
        synchronized (this) {
            batch = pendingBatch;
            pendingBatch = new Batch();
        }
        try {
            if (!batch.bindings().isEmpty()) {
                journal.appendBindings(batch.bindings());
            }
            batch.synced().complete(null);
        } catch (IOException e) {
            if (time.getNanos() - nextWarningNanos >= 0) {
                nextWarningNanos = time.getNanos() + WARNING_INTERVAL.toNanos();
                LOG.warn("Cannot write the journal of idempotency keys and DPoP proofs: {}", e.toString());
            }
            batch.synced().completeExceptionally(e);
        }
    }
}
