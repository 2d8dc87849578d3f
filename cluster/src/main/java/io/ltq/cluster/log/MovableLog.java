package io.ltq.cluster.log;

import static java.util.Objects.requireNonNull;

import io.ltq.api.ErrorCode;
import io.ltq.api.LtqException;
import io.ltq.cluster.log.QueryLogStore.LogWriter;
import io.ltq.cluster.log.ledger.SlotLog;
import io.ltq.engine.spi.QueryLog;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The log of a running query, whose slot {@link LogMover} can replace without the query's noticing. Thread-safe. */
final class MovableLog implements QueryLog {
    /** Where the log is and the writer that its claim names. {@code startNanos} is the time of the last move, even a failed one. */
    record Placement(SlotLog slot, LogWriter writer, long startNanos, boolean hasFailedMove) {}

    private record DeferredAppend(byte[] record, CompletableFuture<Void> completion) {}

    private final QueryId id;
    private final Consumer<MovableLog> closeListener;
    private final CompletableFuture<Void> failure = new CompletableFuture<>();
    private Placement placement;
    private CompletableFuture<Void> lastAppend = CompletableFuture.completedFuture(null);
    private boolean isClosed;

    /** The appends since the start of a move; null if there is no move. */
    private @Nullable List<DeferredAppend> deferredAppends;

    MovableLog(QueryId id, Placement placement, Consumer<MovableLog> closeListener) {
        this.id = id;
        this.placement = placement;
        this.closeListener = closeListener;
        placement.slot().addFailureListener(() -> failure.complete(null));
    }

    QueryId getId() {
        return id;
    }

    synchronized Placement getPlacement() {
        return placement;
    }

    @Override
    public synchronized CompletableFuture<Void> appendRecord(byte[] record) {
        if (failure.isDone()) {
            return CompletableFuture.failedFuture(
                    new LtqException(ErrorCode.UNAVAILABLE, "This node can no longer write the query's log"));
        }
        if (deferredAppends != null) {
            DeferredAppend append = new DeferredAppend(record, new CompletableFuture<>());
            deferredAppends.add(append);
            return append.completion();
        }
        lastAppend = placement.slot().appendRecord(record);
        return lastAppend;
    }

    @Override
    public void expediteAppends() {
        getPlacement().slot().expediteAppends();
    }

    @Override
    public void addFailureListener(Runnable listener) {
        failure.thenRun(listener);
    }

    /**
     * Defers all appends until {@link #finishMove}.
     *
     * @return a future that completes once the earlier appends are durable; empty if the log is closed or has failed
     */
    synchronized Optional<CompletableFuture<Void>> startMove() {
        if (isClosed || failure.isDone()) {
            return Optional.empty();
        }
        deferredAppends = new ArrayList<>();
        return Optional.of(lastAppend);
    }

    /** Fails the log, because this process may no longer be its writer. */
    void failLog() {
        failure.complete(null);
    }

    /** Continues in {@code next}, which is the present placement if the log has not moved. */
    synchronized void finishMove(Placement next) {
        if (!next.slot().equals(placement.slot())) {
            placement.slot().close();
            next.slot().addFailureListener(this::failLog);
        }
        placement = next;
        List<DeferredAppend> appends = requireNonNull(deferredAppends);
        deferredAppends = null;
        for (DeferredAppend append : appends) {
            appendRecord(append.record()).whenComplete((result, cause) -> {
                if (cause == null) {
                    append.completion().complete(null);
                } else {
                    append.completion().completeExceptionally(cause);
                }
            });
        }
        if (isClosed) {
            close();
        }
    }

    @Override
    public synchronized void close() {
        isClosed = true;
        if (deferredAppends == null) {
            placement.slot().close();
            closeListener.accept(this);
        }
    }
}
