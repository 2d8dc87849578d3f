package io.ltq.server.queries;

import io.ltq.api.ErrorCode;
import io.ltq.api.LtqException;
import io.ltq.api.QueryDelay;
import io.ltq.api.QueryRequest;
import io.ltq.engine.execution.QueryHandle;
import io.ltq.server.auth.Identity;
import io.ltq.server.directory.Failures;
import io.ltq.server.directory.IdReservation;
import io.ltq.server.directory.QueryIntent;
import io.ltq.server.directory.QueryLocation;
import io.ltq.server.http.ApiCall;
import io.ltq.server.idempotency.IdempotencyKey;
import io.ltq.server.idempotency.KeyRegistry;
import io.vertx.core.Future;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;

/**
 * Submits a request with an {@code Idempotency-Key}, or replays the query to which the key is bound. Thread-safe.
 *
 * <p>Nearly every key is new, so a request is first treated as a new query. Its key is bound after admission and
 * compilation, so that a refusal binds none, and before the first fetch, so that a repetition costs the pods nothing.
 * If the client declares the key new, the first fetches overlap with the binding, and only the log and the response wait for it.
 */
final class KeyedSubmitter {
    private final QuerySubmitter submitter;
    private final QueryRouter router;
    private final KeyRegistry keys;

    KeyedSubmitter(QuerySubmitter submitter, QueryRouter router, KeyRegistry keys) {
        this.submitter = submitter;
        this.router = router;
        this.keys = keys;
    }

    /** {@code responder} sends the response if the query, new or not, is on this node. */
    Future<?> submitQuery(
            ApiCall call, Identity owner, QueryRequest request, Function<QueryHandle, Future<Void>> responder) {
        return new KeyedCall(call, owner, request, responder).submitQuery();
    }

    /** Keeps a query from starting because its key belongs to {@link #queryId}. */
    private static final class KeyBoundException extends RuntimeException {
        private static final long serialVersionUID = 1L;

        final String queryId;

        KeyBoundException(String queryId) {
            super(null, null, false, false);
            this.queryId = queryId;
        }
    }

    private final class KeyedCall implements IdReservation {
        private final ApiCall call;
        private final Identity owner;
        private final QueryRequest request;
        private final Function<QueryHandle, Future<Void>> responder;

        /** One for each credential of the call, since a later repetition may bring either. */
        private final List<IdempotencyKey> ownerKeys;

        private final String user;
        private final boolean isFirstAttempt;

        /** The bound queries that have expired or never started, this call's own attempts included. */
        private final Set<String> staleIds = ConcurrentHashMap.newKeySet();

        KeyedCall(ApiCall call, Identity owner, QueryRequest request, Function<QueryHandle, Future<Void>> responder) {
            this.call = call;
            this.owner = owner;
            this.request = request;
            this.responder = responder;
            user = Objects.requireNonNullElseGet(owner.user(), call::getClientAddress);
            isFirstAttempt = Boolean.parseBoolean(call.getRequest().getHeader(IdempotencyKey.FIRST_ATTEMPT_HEADER));
            List<String> values = call.getRequest().headers().getAll(IdempotencyKey.HEADER);
            ownerKeys = owner.keyOwners().isEmpty()
                    ? List.of(IdempotencyKey.parseKey(values, null))
                    : owner.keyOwners().stream()
                            .map(keyOwner -> IdempotencyKey.parseKey(values, keyOwner))
                            .toList();
        }

        Future<Void> submitQuery() {
            return Future.succeededFuture()
                    .compose(unused -> submitter
                            .submitQuery(call, owner, request, this, QueryRouter.TAKEOVER_TIMEOUT, responder)
                            .<Void>mapEmpty())
                    .recover(this::handleRefusal);
        }

        @Override
        public boolean isExpectedToSucceed() {
            return isFirstAttempt && staleIds.isEmpty();
        }

        @Override
        public CompletableFuture<Void> reserveId(String queryId) {
            // The registry allows for the delays of an interactive query.
            Duration timeout = (request.isBatch()
                            ? QueryDelay.MAX_BATCH_TOTAL.minus(QueryDelay.MAX_TOTAL)
                            : Duration.ZERO)
                    .plusMillis(request.timeoutMs());
            CompletableFuture<Void> reservation = CompletableFuture.completedFuture(null);
            for (IdempotencyKey key : ownerKeys) {
                reservation = reservation
                        .thenCompose(unused -> keys.bindKey(key, user, queryId, timeout, staleIds))
                        .thenAccept(boundId -> {
                            if (!boundId.equals(queryId)) {
                                throw new KeyBoundException(boundId);
                            }
                        });
            }
            return reservation.whenComplete((unused, failure) -> {
                if (failure != null) {
                    staleIds.add(queryId);
                }
            });
        }

        private CompletableFuture<Optional<String>> findQueryId() {
            CompletableFuture<Optional<String>> search = CompletableFuture.completedFuture(Optional.empty());
            for (IdempotencyKey key : ownerKeys) {
                search = search.thenCompose(queryId -> queryId.isPresent()
                        ? CompletableFuture.completedFuture(queryId)
                        : keys.findQueryId(key, staleIds));
            }
            return search;
        }

        /** A repetition is a resume, and so needs neither capacity nor a ready node. A key that may be one gets {@code unavailable}. */
        private Future<Void> handleRefusal(Throwable failure) {
            if (Failures.unwrapFailure(failure) instanceof KeyBoundException bound) {
                return replayQuery(bound.queryId);
            }
            boolean isUnready = Failures.hasCode(failure, ErrorCode.UNAVAILABLE) && !submitter.isReady();
            if (!isUnready && !Failures.hasCode(failure, ErrorCode.BUSY)) {
                return Future.failedFuture(failure);
            }
            return call.adaptFuture(findQueryId())
                    .compose(queryId -> queryId.map(this::replayQuery).orElseGet(() -> Future.failedFuture(failure)));
        }

        /** Compares the requests before the resume, which would take the query over or replace its credential. */
        private Future<Void> replayQuery(String queryId) {
            return router.attemptCall(call, queryId, owner, new QueryIntent.Read(), this::resumeQuery)
                    .recover(failure -> {
                        if (Failures.hasCode(failure, ErrorCode.QUERY_NOT_FOUND) && staleIds.add(queryId)) {
                            return submitQuery();
                        }
                        // A retry asks the registrars again: the query's node may have found it stale, and its
                        // successor elsewhere.
                        return Failures.hasCode(failure, ErrorCode.UNAVAILABLE)
                                        && call.mayRetry(QueryRouter.TAKEOVER_TIMEOUT)
                                ? call.awaitRetryInterval().compose(unused -> submitQuery())
                                : Future.failedFuture(failure);
                    });
        }

        private Future<Void> resumeQuery(QueryLocation.Local found) {
            if (!found.query().getRequest().equals(request.withoutCredential())) {
                throw new LtqException(
                        ErrorCode.IDEMPOTENCY_KEY_REUSED,
                        "this " + IdempotencyKey.HEADER + " belongs to a query with another body; send a new key");
            }
            return router.routeCall(
                            call,
                            found.query().getAccepted().id(),
                            owner,
                            new QueryIntent.Resume(request.podCredential()),
                            local -> responder.apply(local.query()))
                    .mapEmpty();
        }
    }
}
