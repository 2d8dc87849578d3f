package io.ltq.server.directory;

import io.ltq.engine.spi.QueryLog;
import java.util.concurrent.CompletableFuture;

/**
 * A log that takes records only once its {@link IdReservation} has succeeded, and that its query has lost if that fails.
 * Calls wait for the reservation in their order. One thread at a time calls it.
 */
final class ReservedLog implements QueryLog {
    private final QueryLog log;
    private final CompletableFuture<Void> reservation;

    /** Completes once all calls so far have been passed to {@link #log}. */
    private CompletableFuture<?> lastCall;

    ReservedLog(QueryLog log, CompletableFuture<Void> reservation) {
        this.log = log;
        this.reservation = reservation;
        lastCall = reservation;
    }

    @Override
    public CompletableFuture<Void> appendRecord(byte[] record) {
        CompletableFuture<CompletableFuture<Void>> call = lastCall.thenApply(unused -> log.appendRecord(record));
        lastCall = call;
        return call.thenCompose(durable -> durable);
    }

    @Override
    public void expediteAppends() {
        lastCall = lastCall.thenRun(log::expediteAppends);
    }

    @Override
    public void addFailureListener(Runnable listener) {
        log.addFailureListener(listener);
        reservation.whenComplete((unused, failure) -> {
            if (failure != null) {
                listener.run();
            }
        });
    }

    @Override
    public void close() {
        lastCall.whenComplete((unused, failure) -> log.close());
    }
}
