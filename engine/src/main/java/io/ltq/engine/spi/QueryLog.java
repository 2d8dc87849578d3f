package io.ltq.engine.spi;

import java.util.concurrent.CompletableFuture;

/** The durable record sequence of one query, as its current executor writes it. One thread at a time calls it. */
public interface QueryLog extends AutoCloseable {
    /** The log of a query that ends with its process. */
    QueryLog DISCARDING = new QueryLog() {
        @Override
        public CompletableFuture<Void> appendRecord(byte[] record) {
            return CompletableFuture.completedFuture(null);
        }

        @Override
        public void close() {}
    };

    /**
     * Appends {@code record}, of any size, without blocking. A reader finds it whole or not at all, and only after
     * all earlier records. Futures complete in order, on any thread, once the record is durable. Transient faults
     * only delay them. A failed future is final: this executor has lost the query and must abandon it, and the
     * record may or may not be in the log.
     */
    CompletableFuture<Void> appendRecord(byte[] record);

    /** Hints that the query's first result waits for the records appended so far. */
    default void expediteAppends() {}

    /**
     * Runs {@code listener}, on any thread, once this executor has lost the query, also if no append is pending. The
     * default suits a log that only an append can fail.
     */
    default void addFailureListener(Runnable listener) {}

    /** Declares that this executor appends nothing more, which starts the retention period. */
    @Override
    void close();
}
