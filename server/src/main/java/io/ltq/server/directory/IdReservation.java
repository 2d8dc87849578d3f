package io.ltq.server.directory;

import java.util.concurrent.CompletableFuture;

/** The step between the creation of a new query's id and its first record. */
@FunctionalInterface
public interface IdReservation {
    IdReservation NONE = queryId -> CompletableFuture.completedFuture(null);

    /** May make {@code queryId} known to other nodes. If the future fails, the query is neither logged nor accepted. */
    CompletableFuture<Void> reserveId(String queryId);

    /** Returns whether a failure is so unlikely that the query may send requests before the result is known. */
    default boolean isExpectedToSucceed() {
        return false;
    }
}
