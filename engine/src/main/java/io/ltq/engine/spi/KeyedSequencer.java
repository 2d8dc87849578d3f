package io.ltq.engine.spi;

import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.function.Supplier;

/**
 * Starts the tasks of one key one after another. With users as keys, each user has at most one task in a shared pool's
 * queue, so users take turns. Thread-safe.
 */
public final class KeyedSequencer<K> {
    private final Executor executor;
    private final Map<K, CompletableFuture<Void>> latestTasks = new ConcurrentHashMap<>();

    /** Tasks start on {@code executor}. */
    public KeyedSequencer(Executor executor) {
        this.executor = executor;
    }

    /** Starts {@code task} once the futures of all earlier tasks of {@code key} have completed, in any way. */
    public <T> CompletableFuture<T> submitTask(K key, Supplier<CompletableFuture<T>> task) {
        CompletableFuture<Void> completion = new CompletableFuture<>();
        CompletableFuture<Void> predecessor = latestTasks.put(key, completion);
        return (predecessor == null ? CompletableFuture.<Void>completedFuture(null) : predecessor)
                .thenComposeAsync(unused -> task.get(), executor)
                .whenComplete((result, failure) -> {
                    latestTasks.remove(key, completion);
                    completion.complete(null);
                });
    }
}
