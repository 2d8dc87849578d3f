package io.ltq.embedded;

import io.ltq.api.LtqException;
import io.ltq.api.PodCredential;
import io.ltq.api.QueryRequest;
import io.ltq.engine.execution.Caller;
import io.ltq.engine.execution.EngineConfig;
import io.ltq.engine.execution.PreparedQuery;
import io.ltq.engine.execution.QueryEngine;
import io.ltq.engine.execution.QueryHandle;
import io.ltq.engine.memory.MemoryPool;
import io.ltq.engine.spi.QueryLog;
import io.ltq.engine.spi.TimeSource;
import io.ltq.fetch.ExclusiveAuthority;
import io.ltq.fetch.FetchConfig;
import io.ltq.fetch.FetchPolicy;
import io.ltq.fetch.PodFetcher;
import io.ltq.fetch.SendAuthority;
import io.ltq.fetch.Transports;
import io.ltq.fetch.credential.CredentialRegistry;
import io.netty.channel.EventLoopGroup;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Runs queries in this process, with the executor and pod fetcher of a cluster node. Thread-safe. Share one instance:
 * the pod limit and the cache span the queries of an instance. Queries are not logged, so they end with the process.
 *
 * <pre>{@code
 * try (EmbeddedEngine engine = new EmbeddedEngine();
 *         EmbeddedQuery query = engine.submitQuery(QueryRequest.newBuilder(sparql).build())) {
 *     for (QueryEvent event : query) {
 *         System.out.println(event);
 *     }
 *     Manifest manifest = query.getManifest();
 * }
 * }</pre>
 */
public final class EmbeddedEngine implements AutoCloseable {
    private final EventLoopGroup eventLoops;
    /** Not the common pool, whose threads may all be waiting for queries. */
    private final ExecutorService parsers = Executors.newFixedThreadPool(
            Runtime.getRuntime().availableProcessors(), new DefaultThreadFactory("ltq-parser", true));

    private final PodFetcher fetcher;
    private final QueryEngine engine;
    private final Set<QueryHandle> runningQueries = ConcurrentHashMap.newKeySet();
    private final RecentQueries recentQueries = new RecentQueries();
    private boolean closed;

    /** Creates an engine that reads public HTTPS origins and sends no bearer token. */
    public EmbeddedEngine() {
        this(new FetchPolicy(List.of(), List.of(), List.of(), List.of(), false));
    }

    public EmbeddedEngine(FetchPolicy policy) {
        this(policy, FetchConfig.DEFAULT, EngineConfig.DEFAULT);
    }

    public EmbeddedEngine(FetchPolicy policy, FetchConfig fetchConfig, EngineConfig engineConfig) {
        this(policy, fetchConfig, engineConfig, Map.of());
    }

    /**
     * @param requestRates for origins whose operators allow it, the requests per second that each pod may receive instead of 10
     * @throws IllegalArgumentException if an origin is malformed or a rate is not in [1, 1000]
     */
    public EmbeddedEngine(
            FetchPolicy policy, FetchConfig fetchConfig, EngineConfig engineConfig, Map<String, Integer> requestRates) {
        SendAuthority authority = new ExclusiveAuthority(requestRates);
        Libraries.initializeAsync().join();
        eventLoops = Transports.createEventLoopGroup(Runtime.getRuntime().availableProcessors(), "ltq-loop");
        try {
            fetcher = new PodFetcher(fetchConfig, () -> policy, authority, eventLoops, TimeSource.SYSTEM);
        } catch (RuntimeException e) {
            stopEventLoops();
            throw e;
        }
        engine = new QueryEngine(
                        engineConfig,
                        fetchConfig.jsonLdContexts(),
                        fetcher,
                        TimeSource.SYSTEM,
                        eventLoops::next,
                        parsers)
                .withPodKeys(fetcher::findPodKey);
        MemoryPool memoryPool = MemoryPool.ofHeap();
        fetcher.joinMemoryPool(memoryPool);
        engine.joinMemoryPool(memoryPool);
    }

    /**
     * Starts a query, which is anonymous unless {@code request} has a {@code podCredential}.
     *
     * @throws LtqException if the request is invalid or unsupported
     * @throws IllegalStateException if the engine is closed
     */
    public EmbeddedQuery submitQuery(QueryRequest request) throws LtqException {
        if (request.podCredential() != null) {
            CredentialRegistry.validateCredential(request.podCredential());
        }
        return startQuery(engine.prepareQuery(request), request.podCredential());
    }

    private synchronized EmbeddedQuery startQuery(PreparedQuery preparedQuery, @Nullable PodCredential credential) {
        if (closed) {
            throw new IllegalStateException("the engine is closed");
        }
        String id = UUID.randomUUID().toString();
        // Nothing here says which queries share a user, so each is a user of its own.
        Caller caller = new Caller(id, credential, Caller.computeReuseScope(null, null, credential));
        QueryHandle previous =
                recentQueries.findQuery(preparedQuery.getRequest().previous());
        QueryHandle query = engine.startQuery(preparedQuery, id, caller, QueryLog.DISCARDING, previous)
                .join();
        runningQueries.add(query);
        recentQueries.addQuery(query);
        query.getStopFuture().thenRun(() -> runningQueries.remove(query));
        return new EmbeddedQuery(query);
    }

    /** Cancels the running queries, whose streams then end as partial, and stops the engine's threads. */
    @Override
    public synchronized void close() {
        if (closed) {
            return;
        }
        closed = true;
        runningQueries.forEach(QueryHandle::cancelQuery);
        runningQueries.forEach(query -> query.getStopFuture().join());
        recentQueries.removeAllQueries();
        fetcher.close();
        parsers.shutdown();
        stopEventLoops();
    }

    private void stopEventLoops() {
        eventLoops.shutdownGracefully(0, 1, TimeUnit.SECONDS).syncUninterruptibly();
    }
}
