package io.ltq.server.directory;

import io.ltq.api.ErrorCode;
import io.ltq.api.LtqException;
import io.ltq.api.PodCredential;
import io.ltq.api.QueryRequest;
import io.ltq.cluster.log.QueryLogStore;
import io.ltq.engine.execution.Caller;
import io.ltq.engine.execution.CapacityException;
import io.ltq.engine.execution.LogReadBudget;
import io.ltq.engine.execution.PreparedQuery;
import io.ltq.engine.execution.QueryEngine;
import io.ltq.engine.execution.QueryHandle;
import io.ltq.engine.spi.QueryLog;
import io.ltq.fetch.credential.CredentialRegistry;
import io.ltq.server.admission.AdmissionController;
import io.ltq.server.auth.Identity;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.function.BiFunction;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Makes new and interrupted queries run on this node. Thread-safe; no method blocks. */
public final class QueryLauncher {
    private final ClusterAccess cluster;
    private final QueryEngine engine;
    private final AdmissionController admission;
    private final LocalQueries localQueries;
    private final QueryRecorder recorder;
    private final Executor workers;
    private final CompilationQueue compilations;
    private final Map<QueryHandle, CredentialUpdater> credentialUpdaters = new ConcurrentHashMap<>();

    /** Queries are compiled and their logs decoded on {@code workers}. */
    public QueryLauncher(
            ClusterAccess cluster,
            QueryEngine engine,
            AdmissionController admission,
            LocalQueries localQueries,
            QueryRecorder recorder,
            Executor workers) {
        this.cluster = cluster;
        this.engine = engine;
        this.admission = admission;
        this.localQueries = localQueries;
        this.recorder = recorder;
        this.workers = workers;
        compilations = new CompilationQueue(workers, Runtime.getRuntime().availableProcessors());
    }

    /** Validates and compiles {@code request} in the turn of {@code user}, unless {@code isNeeded} is false by then. */
    public CompletableFuture<PreparedQuery> prepareQuery(QueryRequest request, String user, BooleanSupplier isNeeded) {
        // Validating a credential can mean parsing a key.
        PreparedQuery cached = request.podCredential() == null ? engine.findPreparedQuery(request) : null;
        if (cached != null) {
            return CompletableFuture.completedFuture(cached);
        }
        return compilations.submitCompilation(user, request, () -> {
            if (!isNeeded.getAsBoolean()) {
                throw new LtqException(ErrorCode.INVALID_REQUEST, "the client has disconnected");
            }
            validateCredential(request.podCredential());
            return engine.prepareQuery(request);
        });
    }

    /**
     * Starts an admitted query. The future completes once its id survives a crash of this node.
     *
     * @param previous the query that {@code request} names as such, if this node has it
     */
    public CompletableFuture<QueryHandle> startQuery(
            QueryRequest request,
            Identity identity,
            AdmissionController.Permit permit,
            IdReservation reservation,
            @Nullable QueryHandle previous) {
        Caller caller = createCaller(identity, request.podCredential());
        CredentialUpdater updater = new CredentialUpdater(caller.credential());
        CompletableFuture<Void> registration = new CompletableFuture<>();
        CompletableFuture<QueryHandle> start = prepareQuery(request, permit.getUser(), () -> true)
                .thenCompose(prepared -> cluster.logStore().createLog().thenCompose(log -> {
                    localQueries.addStartingQuery(log.queryId(), registration);
                    return startWithReservation(
                            log,
                            reservation,
                            reservedLog -> decorateEngine(permit, updater)
                                    .startQuery(prepared, log.queryId(), caller, reservedLog, previous));
                }));
        return registerQuery(start, permit, updater, "submission")
                .whenComplete((query, failure) -> registration.complete(null));
    }

    /** A failure of {@code reservation} is the result, also if the query has begun and its log has thereby failed. */
    private static CompletableFuture<QueryHandle> startWithReservation(
            QueryLogStore.WritableLog log,
            IdReservation reservation,
            Function<QueryLog, CompletableFuture<QueryHandle>> starter) {
        CompletableFuture<Void> reserved = reservation.reserveId(log.queryId());
        if (reservation.isExpectedToSucceed()) {
            return starter.apply(new ReservedLog(log.log(), reserved))
                    .exceptionallyCompose(
                            failure -> reserved.thenCompose(unused -> CompletableFuture.failedFuture(failure)));
        }
        return reserved.whenComplete((unused, failure) -> {
                    if (failure != null) {
                        log.log().close();
                    }
                })
                .thenCompose(unused -> starter.apply(log.log()));
    }

    LogReadBudget.Reservation openLogReservation() {
        return engine.openLogReservation();
    }

    /** Claims an interrupted query of {@code identity} from {@code writer}, and resumes or cancels it. */
    CompletableFuture<QueryHandle> takeOverQuery(
            QueryHandle interrupted, QueryLogStore.LogWriter writer, Identity identity, QueryIntent intent) {
        BiFunction<QueryEngine, QueryLogStore.WritableLog, CompletableFuture<QueryHandle>> continuation;
        PodCredential credential = null;
        if (intent instanceof QueryIntent.Resume resume) {
            if (interrupted.requiresPodCredential() && resume.podCredential() == null) {
                throw new LtqException(
                        ErrorCode.INVALID_REQUEST,
                        "the query was interrupted and credentials are never stored; POST its podCredential to this URL to resume it");
            }
            validateCredential(resume.podCredential());
            if (!admission.hasRoomForTakeover()) {
                throw new CapacityException("the takeover must wait for this node's earlier queries");
            }
            Caller caller = createCaller(identity, resume.podCredential());
            credential = caller.credential();
            continuation =
                    (regulatedEngine, log) -> regulatedEngine.resumeQuery(log.earlierRecords(), caller, log.log());
        } else {
            continuation =
                    (regulatedEngine, log) -> regulatedEngine.cancelInterruptedQuery(log.earlierRecords(), log.log());
        }
        CredentialUpdater updater = new CredentialUpdater(credential);
        String queryId = interrupted.getAccepted().id();
        CompletableFuture<QueryLogStore.WritableLog> claim = cluster.logStore().claimLog(queryId, writer);
        AdmissionController.Permit permit = admission.admitResumedQuery(
                Objects.requireNonNullElse(identity.user(), queryId), interrupted.getRequest());
        CompletableFuture<QueryHandle> start =
                claim.thenComposeAsync(log -> continuation.apply(decorateEngine(permit, updater), log), workers);
        return registerQuery(start, permit, updater, "takeover");
    }

    /** Gives {@code query}, if it runs here, the credential that a takeover by this resume would give it. */
    CompletableFuture<Void> renewCredential(QueryHandle query, Identity identity, QueryIntent.Resume resume) {
        CredentialUpdater updater = credentialUpdaters.get(query);
        Caller caller = createCaller(identity, resume.podCredential());
        PodCredential credential = query.requiresPodCredential() ? resume.podCredential() : caller.credential();
        if (updater == null || credential == null || updater.hasCredential(credential)) {
            return CompletableFuture.completedFuture(null);
        }
        return CompletableFuture.runAsync(
                () -> {
                    validateCredential(credential);
                    query.changeCaller(caller);
                    updater.updateCredential(credential);
                },
                workers);
    }

    private QueryEngine decorateEngine(AdmissionController.Permit permit, CredentialUpdater updater) {
        return engine.withSessionDecorator(session -> permit.regulateSession(updater.attachSession(session)));
    }

    private CompletableFuture<QueryHandle> registerQuery(
            CompletableFuture<QueryHandle> start,
            AdmissionController.Permit permit,
            CredentialUpdater updater,
            String cause) {
        return start.whenComplete((query, failure) -> {
            if (failure != null) {
                permit.releaseUnused();
                return;
            }
            permit.trackQuery(query);
            credentialUpdaters.put(query, updater);
            query.getStopFuture().thenRun(() -> credentialUpdaters.remove(query));
            recorder.recordStart(query, cause);
            localQueries.addRunningQuery(new QueryLocation.Local(
                    query, cluster.membership().getSelf().nodeId()));
        });
    }

    private static void validateCredential(@Nullable PodCredential credential) {
        if (credential != null) {
            CredentialRegistry.validateCredential(credential);
        }
    }

    private static Caller createCaller(Identity identity, @Nullable PodCredential podCredential) {
        return new Caller(
                identity.bindTo(podCredential).owner(),
                podCredential != null ? podCredential : identity.credential(),
                Caller.computeReuseScope(identity.user(), identity.clientId(), podCredential));
    }
}
