package io.ltq.cluster.log.metadata;

import com.google.common.base.Throwables;
import io.ltq.api.ErrorCode;
import io.ltq.api.LtqException;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.apache.bookkeeper.client.BKException;

/** Converts the failures of ZooKeeper and BookKeeper to the two that callers of the log store handle. */
public final class LogFailures {
    /** Exceeds BookKeeper's own timeouts, so it only ends a wait for a callback that was lost. */
    private static final int TIMEOUT_SECONDS = 45;

    private LogFailures() {}

    public static LtqException createNotFound() {
        return new LtqException(ErrorCode.QUERY_NOT_FOUND, "The query id is unknown or past retention");
    }

    /** Returns the failure of {@code operation}, a verb phrase such as "read ledger 7". */
    public static LtqException createUnavailable(String operation, Throwable cause) {
        if (cause instanceof InterruptedException) {
            Thread.currentThread().interrupt();
        }
        Throwable rootCause = Throwables.getRootCause(cause);
        String reason = Objects.requireNonNullElse(
                rootCause.getMessage(), rootCause.getClass().getSimpleName());
        return new LtqException(ErrorCode.UNAVAILABLE, "The query log could not " + operation + ": " + reason, cause);
    }

    public static <T> T awaitResult(String operation, Future<T> future) {
        try {
            return future.get(TIMEOUT_SECONDS, TimeUnit.SECONDS);
        } catch (ExecutionException | InterruptedException | TimeoutException e) {
            boolean isDeleted = e.getCause() instanceof BKException.BKNoSuchLedgerExistsOnMetadataServerException;
            throw isDeleted ? createNotFound() : createUnavailable(operation, e);
        }
    }

    public static <T> List<T> awaitResults(String operation, List<CompletableFuture<T>> futures) {
        return futures.stream().map(future -> awaitResult(operation, future)).toList();
    }
}
