package io.ltq.server.directory;

import io.ltq.api.ErrorCode;
import io.ltq.api.LtqException;
import io.ltq.cluster.Member;
import io.ltq.cluster.log.QueryLogStore.LogWriter;
import io.ltq.cluster.log.QueryLogStore.RecoveredLog;
import io.ltq.cluster.membership.Membership;
import io.ltq.engine.execution.LogReadBudget;
import io.ltq.engine.execution.QueryHandle;
import io.ltq.engine.record.RecordReader;
import io.ltq.engine.spi.KeyedSequencer;
import io.ltq.server.auth.Identity;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Finds a query by its id: in this node's memory, else on the live node that writes its log, else in the log.
 * Thread-safe; no method blocks.
 *
 * <p>Invariant: the lookups of one id that miss in memory run one at a time. Concurrent resumes therefore cause one
 * takeover, and no lookup can mistake a log that this node has just claimed for one that it has abandoned. For
 * the same reason a lookup waits for a query that is starting here, whose id an idempotency key may have revealed.
 *
 * <p>A caller that stops waiting cancels the future. Its lookup then ends unless it has begun to search the log, so that
 * the retries for a slow log do not queue up.
 */
public final class QueryDirectory {
    private record Lookup(
            String queryId,
            Identity identity,
            QueryIntent intent,
            @Nullable LogWriter releasingWriter,
            AtomicBoolean isCancelled) {
        Lookup(String queryId, Identity identity, QueryIntent intent, @Nullable LogWriter releasingWriter) {
            this(queryId, identity, intent, releasingWriter, new AtomicBoolean());
        }
    }

    private record RetentionRequest(
            String queryId, @Nullable String owner) {}

    private final ClusterAccess cluster;
    private final LocalQueries localQueries;
    private final QueryLauncher launcher;
    private final Executor workers;
    private final KeyedSequencer<String> logSearches;
    private final Set<RetentionRequest> pendingRenewals = ConcurrentHashMap.newKeySet();

    /** Logs are decoded on {@code workers}. */
    public QueryDirectory(ClusterAccess cluster, LocalQueries localQueries, QueryLauncher launcher, Executor workers) {
        this.cluster = cluster;
        this.localQueries = localQueries;
        this.launcher = launcher;
        this.workers = workers;
        logSearches = new KeyedSequencer<>(workers);
    }

    /**
     * Locates a query of {@code identity}, and takes it over if it is interrupted and {@code intent} says so. The
     * future fails with {@code unavailable}, with an {@link UnverifiedRenewalException}, or with the same {@code
     * query_not_found} for every other cause.
     */
    public CompletableFuture<QueryLocation> locateQuery(String queryId, Identity identity, QueryIntent intent) {
        return runLookup(new Lookup(queryId, identity, intent, null), this::enqueueLogSearch);
    }

    /**
     * Locates a query for a node that found this one to be its writer. If this node is not ready and does not have the
     * query in memory, the future fails with a {@link QueryReleasedException}.
     */
    public CompletableFuture<QueryLocation> locateForwardedQuery(
            String queryId, Identity identity, QueryIntent intent) {
        return runLookup(
                new Lookup(queryId, identity, intent, null),
                lookup -> cluster.readiness().isReady()
                        ? enqueueLogSearch(lookup)
                        : CompletableFuture.failedFuture(new QueryReleasedException(queryId)));
    }

    /** Locates a query that {@code writer} has released, as if that process had left the cluster. */
    public CompletableFuture<QueryLocation> locateReleasedQuery(
            String queryId, Identity identity, QueryIntent intent, LogWriter writer) {
        return runLookup(new Lookup(queryId, identity, intent, writer), this::enqueueLogSearch);
    }

    private CompletableFuture<QueryLocation> runLookup(
            Lookup lookup, Function<Lookup, CompletableFuture<QueryLocation>> fallback) {
        CompletableFuture<QueryLocation> result = localQueries
                .awaitStart(lookup.queryId())
                .thenCompose(unused -> searchMemory(lookup, fallback))
                .exceptionallyCompose(failure -> CompletableFuture.failedFuture(
                        Failures.hasCode(failure, ErrorCode.QUERY_NOT_FOUND) ? createNotFound() : failure));
        result.whenComplete((location, failure) -> lookup.isCancelled().set(result.isCancelled()));
        return result;
    }

    private CompletableFuture<QueryLocation> searchMemory(
            Lookup lookup, Function<Lookup, CompletableFuture<QueryLocation>> fallback) {
        QueryLocation.Local local = localQueries.findQuery(lookup.queryId());
        if (local == null || local.query().isAbandoned()) {
            return fallback.apply(lookup);
        }
        requireOwner(local.query(), lookup.identity());
        if (lookup.intent() instanceof QueryIntent.Resume resume) {
            return launcher.renewCredential(local.query(), lookup.identity(), resume)
                    .thenApply(unused -> local);
        }
        if (local.query().getTerminalEvent() != null || lookup.intent() instanceof QueryIntent.Cancel) {
            return CompletableFuture.completedFuture(local);
        }
        // An executor learns of a takeover only at its next append. Until then it would call an ended query running.
        return cluster.logStore()
                .findWriter(lookup.queryId())
                .thenCompose(writer -> isSameProcess(cluster.membership().getSelf(), writer)
                        ? CompletableFuture.completedFuture(local)
                        : fallback.apply(lookup));
    }

    private CompletableFuture<QueryLocation> enqueueLogSearch(Lookup lookup) {
        return logSearches.submitTask(
                lookup.queryId(),
                () -> lookup.isCancelled().get()
                        ? CompletableFuture.failedFuture(new CancellationException())
                        : searchMemory(lookup, this::searchLog));
    }

    /** A query must not expire while its owner's calls are refused. If this fails, the client's retry repeats it. */
    private void renewRetention(Lookup lookup) {
        // A renewed DPoP token is verified only after the log has been read, which may be what was refused.
        RetentionRequest renewal =
                new RetentionRequest(lookup.queryId(), lookup.identity().getUnverifiedOwner());
        if (pendingRenewals.add(renewal)) {
            cluster.logStore()
                    .renewRetention(
                            renewal.queryId(),
                            (first, last) -> RecordReader.isInterruptedQueryOf(renewal.owner(), first, last))
                    .whenComplete((unused, failure) -> pendingRenewals.remove(renewal));
        }
    }

    private CompletableFuture<QueryLocation> searchLog(Lookup lookup) {
        CompletableFuture<QueryLocation> search = cluster.logStore()
                .findWriter(lookup.queryId())
                .thenCompose(writer -> {
                    Membership membership = cluster.membership();
                    if (!isSameProcess(membership.getSelf(), writer)) {
                        for (Member member : membership.getMembers()) {
                            if (isSameProcess(member, writer) && !writer.equals(lookup.releasingWriter())) {
                                return CompletableFuture.completedFuture(new QueryLocation.Remote(member, writer));
                            }
                        }
                        // Recovery fences the writer, which a node with an outdated member list must not do.
                        cluster.readiness().requireReadyToRead();
                    }
                    QueryLocation.Local interrupted = localQueries.findInterruptedQuery(lookup.queryId(), writer);
                    if (interrupted != null) {
                        requireOwner(interrupted.query(), lookup.identity());
                        if (lookup.intent() instanceof QueryIntent.Read) {
                            return CompletableFuture.completedFuture(interrupted);
                        }
                        cluster.readiness().requireReady();
                    }
                    return readLog(lookup, writer);
                });
        return search.whenComplete((location, failure) -> {
            if (failure != null && Failures.hasCode(failure, ErrorCode.UNAVAILABLE)) {
                renewRetention(lookup);
            }
        });
    }

    private CompletableFuture<QueryLocation> readLog(Lookup lookup, LogWriter writer) {
        LogReadBudget.Reservation memory = launcher.openLogReservation();
        return cluster.logStore()
                .recoverRecords(lookup.queryId(), writer, memory::addRecordBytes)
                .thenComposeAsync(log -> resolveStoppedQuery(lookup, writer, log, memory), workers)
                .whenComplete((location, failure) -> memory.close());
    }

    private CompletableFuture<QueryLocation> resolveStoppedQuery(
            Lookup lookup, LogWriter writer, RecoveredLog log, LogReadBudget.Reservation memory) {
        if (log.records().isEmpty()) {
            throw createNotFound();
        }
        QueryHandle query = memory.readQuery(log.records());
        QueryLocation.Local logged = new QueryLocation.Local(query, writer.nodeId());

        if (!localQueries.retainLoggedQuery(logged, log.age(), log.retention())) {
            throw createNotFound();
        }
        requireOwner(query, lookup.identity());
        if (!query.isAbandoned()) {
            return CompletableFuture.completedFuture(logged);
        }
        boolean isRead = lookup.intent() instanceof QueryIntent.Read;
        if (isRead || !cluster.readiness().isReady()) {
            // If the read has outlasted its call or the takeover is refused, the retry finds the query.
            localQueries.retainInterruptedQuery(logged, writer);
        }
        if (isRead) {
            return CompletableFuture.completedFuture(logged);
        }
        cluster.readiness().requireReady();
        memory.requireRoomForTakeover(query);
        return launcher.takeOverQuery(query, writer, lookup.identity(), lookup.intent())
                .thenApply(resumed -> new QueryLocation.Local(
                        resumed, cluster.membership().getSelf().nodeId()));
    }

    private static boolean isSameProcess(Member member, LogWriter writer) {
        return writer.isProcess(member.nodeId(), member.incarnation());
    }

    private static void requireOwner(QueryHandle query, Identity identity) {
        if (!query.isOwnedBy(identity.owner())) {
            List<Identity.Renewal> renewals = identity.renewals().stream()
                    .filter(renewal -> query.isOwnedBy(renewal.owner()))
                    .toList();
            throw renewals.isEmpty() ? createNotFound() : new UnverifiedRenewalException(renewals);
        }
    }

    private static LtqException createNotFound() {
        return new LtqException(
                ErrorCode.QUERY_NOT_FOUND,
                "the query id is unknown, past retention or belongs to another user or podCredential");
    }
}
