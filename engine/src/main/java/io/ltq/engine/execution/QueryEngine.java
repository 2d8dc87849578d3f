package io.ltq.engine.execution;

import com.github.benmanes.caffeine.cache.Caffeine;
import io.ltq.api.ErrorCode;
import io.ltq.api.LtqException;
import io.ltq.api.QueryEvent;
import io.ltq.api.QueryRequest;
import io.ltq.engine.memory.MemoryPool;
import io.ltq.engine.rdf.jsonld.PreloadedContexts;
import io.ltq.engine.rdf.jsonld.SharedContexts;
import io.ltq.engine.record.LoggedQuery;
import io.ltq.engine.record.QueryHeader;
import io.ltq.engine.record.RecordReader;
import io.ltq.engine.spi.DocumentFetcher;
import io.ltq.engine.spi.FetchSession;
import io.ltq.engine.spi.QueryLog;
import io.ltq.engine.spi.TimeSource;
import io.ltq.engine.traversal.loading.BodyBudget;
import io.ltq.engine.traversal.loading.ExpansionPermits;
import io.ltq.engine.traversal.loading.LoaderResources;
import io.ltq.engine.traversal.loading.ParserPool;
import io.ltq.engine.traversal.refresh.RetentionBudget;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ScheduledExecutorService;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Starts queries, and resumes them from their logs. It does no I/O and owns no thread. Thread-safe. */
public final class QueryEngine {
    private final EngineServices services;
    private final Executor backgroundPool;
    private final QueryCompiler compiler;

    /**
     * Creates an engine.
     *
     * @param queryThreads returns, once per query, the executor on which that query runs in short slices
     * @param backgroundPool runs work too long for a slice: indexing large documents and decoding logs
     */
    public QueryEngine(
            EngineConfig config,
            DocumentFetcher fetcher,
            TimeSource timeSource,
            Supplier<? extends ScheduledExecutorService> queryThreads,
            Executor backgroundPool) {
        this(config, PreloadedContexts.DEFAULT, fetcher, timeSource, queryThreads, backgroundPool);
    }

    /** Creates an engine that requests none of {@code jsonLdContexts}. */
    public QueryEngine(
            EngineConfig config,
            PreloadedContexts jsonLdContexts,
            DocumentFetcher fetcher,
            TimeSource timeSource,
            Supplier<? extends ScheduledExecutorService> queryThreads,
            Executor backgroundPool) {
        this.backgroundPool = backgroundPool;
        compiler = new QueryCompiler();
        LoaderResources loaderResources = new LoaderResources(
                fetcher,
                new BodyBudget(config.getMaxUnparsedBytes(), timeSource),
                new ParserPool(
                        backgroundPool,
                        Runtime.getRuntime().availableProcessors(),
                        config.getMaxIndexingBytes(),
                        config.documentIndexCacheBytes(),
                        timeSource),
                new ExpansionPermits(config.maxTotalMemoryBytes()),
                jsonLdContexts,
                new SharedContexts(config.documentIndexCacheBytes() / 2),
                timeSource);
        RetentionBudget retentionBudget = new RetentionBudget(config.getMaxRetainedDocumentBytes());
        EngineStatistics statistics = new EngineStatistics(config, loaderResources, retentionBudget);
        ResumedQueries resumedQueries = new ResumedQueries(config, statistics);
        services = new EngineServices(
                config,
                loaderResources,
                statistics,
                resumedQueries,
                new LogReadBudget(config, statistics, resumedQueries),
                retentionBudget,
                queryThreads,
                Caffeine.newBuilder().weakKeys().executor(Runnable::run).build(executor -> new SliceQueue()),
                UnaryOperator.identity(),
                UnaryOperator.identity());
    }

    private QueryEngine(QueryEngine original, EngineServices services) {
        this.services = services;
        backgroundPool = original.backgroundPool;
        compiler = original.compiler;
    }

    /** Returns a view of this engine that passes the fetch sessions of its queries through {@code decorator}. */
    public QueryEngine withSessionDecorator(UnaryOperator<FetchSession> decorator) {
        return new QueryEngine(this, services.withFunctions(decorator, services.podKeys()));
    }

    /**
     * Returns a view of this engine whose {@code settled} events allow for the pod limit. {@code podKeys} maps a URL to
     * the URL prefix of its pod. Without it, each URL is a pod.
     */
    public QueryEngine withPodKeys(UnaryOperator<String> podKeys) {
        return new QueryEngine(this, services.withFunctions(services.sessionDecorator(), podKeys));
    }

    /** Returns a read-only view of a log. It is abandoned unless the records include the query's end. */
    public static QueryHandle readQuery(List<byte[]> records) {
        return QueryState.ofStoppedQuery(RecordReader.readRecords(records));
    }

    /**
     * Compiles {@code request} on the calling thread.
     *
     * @throws LtqException if the request is invalid, unsupported or too large
     */
    public PreparedQuery prepareQuery(QueryRequest request) {
        return compiler.compileQuery(request);
    }

    /** As {@link #prepareQuery}, but short enough for an event loop. Returns null unless a query of that shape is cached. */
    public @Nullable PreparedQuery findPreparedQuery(QueryRequest request) {
        return compiler.findQuery(request);
    }

    /**
     * Starts a query. The future completes once the request is durable, or fails with {@code unavailable}. The engine
     * closes {@code log} when the query stops.
     */
    public CompletableFuture<QueryHandle> startQuery(PreparedQuery query, String id, Caller caller, QueryLog log) {
        return startQuery(query, id, caller, log, null);
    }

    /**
     * Starts a query from the one that its request names as {@code previous}. That is ignored if it is null or has
     * another {@link Caller#reuseScope}.
     */
    public CompletableFuture<QueryHandle> startQuery(
            PreparedQuery query, String id, Caller caller, QueryLog log, @Nullable QueryHandle previous) {
        QueryState usedPrevious =
                previous instanceof QueryState state && state.hasReuseScope(caller.reuseScope()) ? state : null;
        long acceptedAtMillis = services.getTimeSource().getEpochMillis();
        QueryHeader header = new QueryHeader(
                caller.user(),
                query.getRequest(),
                query.getRequest().podCredential() != null,
                new QueryEvent.Accepted(
                        id,
                        query.getForm(),
                        query.getVariables(),
                        query.isOrdered(),
                        query.getSeeds(),
                        query.getRule().createReachability(acceptedAtMillis),
                        query.getRequest().previous() == null ? null : usedPrevious != null),
                acceptedAtMillis,
                query.describePlan(),
                caller.reuseScope());
        return new QueryRunner(services, query, LoggedQuery.ofHeader(header), caller, log).startNewQuery(usedPrevious);
    }

    /**
     * Takes over a query, as {@link #startQuery} starts one. Its timeout starts again, because the traversal that was
     * not pinned has to be repeated. If the query has ended, the result is its read-only view.
     *
     * @param records the records of all earlier executors, none of which can append any more
     */
    public CompletableFuture<QueryHandle> resumeQuery(List<byte[]> records, Caller caller, QueryLog log) {
        return takeOverQuery(records, caller, log);
    }

    /** Takes over a query and cancels it without a request, so that it ends over its pinned documents. */
    public CompletableFuture<QueryHandle> cancelInterruptedQuery(List<byte[]> records, QueryLog log) {
        return takeOverQuery(records, null, log);
    }

    /** Returns an empty reservation for the reading of one log, which the caller must close. */
    public LogReadBudget.Reservation openLogReservation() {
        return services.logReadBudget().openReservation();
    }

    /** Unparsed bodies have no account of their own there, because they count as their queries' memory. */
    public void joinMemoryPool(MemoryPool pool) {
        pool.addAccounts(List.of(
                services.statistics().queryMemory,
                services.logReadBudget().getMemoryAccount(),
                services.retentionBudget().getMemoryAccount(),
                services.loaderResources().sharedContexts().getMemoryAccount()));
        services.loaderResources().parserPool().joinMemoryPool(pool);
    }

    public EngineStatistics getStatistics() {
        return services.statistics();
    }

    /** Resumes a query for {@code caller}, or cancels it if that is null. */
    private CompletableFuture<QueryHandle> takeOverQuery(List<byte[]> records, @Nullable Caller caller, QueryLog log) {
        return CompletableFuture.completedFuture(records)
                .thenComposeAsync(
                        unused -> {
                            try {
                                return continueQuery(RecordReader.readRecords(records), caller, log);
                            } catch (RuntimeException e) {
                                log.close();
                                throw e;
                            }
                        },
                        backgroundPool);
    }

    private CompletableFuture<QueryHandle> continueQuery(LoggedQuery logged, @Nullable Caller caller, QueryLog log) {
        if (caller != null && !logged.header().isOwnedBy(caller.user())) {
            throw new LtqException(ErrorCode.QUERY_NOT_FOUND, "no query has this id");
        }
        if (logged.ending() != null) {
            log.close();
            return CompletableFuture.completedFuture(QueryState.ofStoppedQuery(logged));
        }
        PreparedQuery query = prepareQuery(logged.header().request());
        return new QueryRunner(services, query, logged, Objects.requireNonNullElse(caller, Caller.ANONYMOUS), log)
                .resumeQuery(caller == null);
    }
}
