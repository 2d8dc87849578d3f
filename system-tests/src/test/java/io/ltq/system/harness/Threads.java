package io.ltq.system.harness;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** Runs blocking clients concurrently, whatever the number of cores. */
public final class Threads {
    private Threads() {}

    public static <T> CompletableFuture<T> supplyOnNewThread(Supplier<T> supplier) {
        return CompletableFuture.supplyAsync(supplier, task -> new Thread(task).start());
    }

    /** Calls {@code task} with every index below {@code count} at once, and returns the results in index order. */
    public static <T> List<T> runConcurrently(int count, IntFunction<T> task) {
        List<CompletableFuture<T>> results = IntStream.range(0, count)
                .mapToObj(index -> supplyOnNewThread(() -> task.apply(index)))
                .toList();
        return results.stream().map(CompletableFuture::join).toList();
    }
}
