package io.ltq.server.directory;

import java.util.concurrent.CompletableFuture;

/** The step between the creation of a new query's id and its start. */
@FunctionalInterface
public interface IdReservation {
    IdReservation NONE = queryId -> CompletableFuture.completedFuture(null);

    /** May make {@code queryId} known to other nodes. If the future fails, the query does not start. */
    CompletableFuture<Void> reserveId(String queryId);
}
