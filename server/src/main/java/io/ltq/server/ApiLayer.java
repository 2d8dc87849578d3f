package io.ltq.server;

import io.ltq.cluster.log.QueryLogStore;
import io.ltq.cluster.membership.Membership;
import io.ltq.engine.memory.MemoryPool;
import io.ltq.engine.spi.TimeSource;
import io.ltq.server.admission.AdmissionController;
import io.ltq.server.admission.Machine;
import io.ltq.server.auth.AuthConfig;
import io.ltq.server.auth.Authenticator;
import io.ltq.server.auth.PodLookups;
import io.ltq.server.directory.ClusterAccess;
import io.ltq.server.directory.LocalQueries;
import io.ltq.server.directory.QueryRecorder;
import io.ltq.server.directory.Readiness;
import io.ltq.server.http.ConnectionLimiter;
import io.ltq.server.http.Forwarder;
import io.ltq.server.idempotency.KeyRegistry;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.vertx.ext.web.Router;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.slf4j.Logger;

/**
 * The parts of a node between a client's call and the {@link EngineLayer}. The API, token verification and query
 * compilation have their own threads, so that none of them waits for another.
 */
final class ApiLayer {
    private static final double ENDED_QUERY_HEAP_SHARE = 0.1;

    /** {@code queryLogger} gets a line for each query. */
    record Config(
            ApiConfig api,
            AuthConfig auth,
            Path keyDirectory,
            Duration retention,
            double targetUtilization,
            Machine machine,
            Logger queryLogger) {}

    final Forwarder forwarder;
    final KeyRegistry keys;
    final Readiness readiness;
    final AdmissionController admission;
    final LocalQueries localQueries;
    final QueryService queryService;
    final Authenticator authenticator;

    private final EngineLayer engineLayer;
    private final ApiServer server;
    private volatile boolean isServing;

    /** The last step of a start. */
    interface ApiOpening {
        void openToClients() throws IOException;
    }

    ApiLayer(
            Config config,
            EngineLayer engineLayer,
            QueryLogStore logStore,
            BooleanSupplier logWritable,
            MeterRegistry registry,
            ResourceStack resources)
            throws IOException {
        this.engineLayer = engineLayer;
        TimeSource time = TimeSource.SYSTEM;
        Membership membership = engineLayer.membership;
        server = resources.addResource(new ApiServer(config.api(), ConnectionLimiter.Limits.ofProcess(), registry));
        forwarder = new Forwarder(server.getVertx(), membership, config.api().certificates());
        keys = resources.addResource(new KeyRegistry(
                config.keyDirectory(),
                config.retention(),
                membership,
                forwarder,
                engineLayer.fetcher,
                logStore::selectStoredIds,
                time));
        readiness = new Readiness(membership, logWritable, keys::hasCaughtUp);
        keys.refuseRequestsWhile(readiness::isPartitioned);
        admission = resources.addResource(
                new AdmissionController(engineLayer.createLoadSources(), config.targetUtilization(), config.machine()));
        localQueries = new LocalQueries(
                config.retention(),
                (long) (ENDED_QUERY_HEAP_SHARE * Runtime.getRuntime().maxMemory()),
                time);
        MemoryPool memoryPool = engineLayer.memoryPool;
        memoryPool.addAccounts(List.of(localQueries.getMemoryAccount()));
        server.joinMemoryPool(memoryPool);
        Gauge.builder("ltq.memory.working", memoryPool::getWorkingBytes)
                .baseUnit("bytes")
                .register(registry);
        Gauge.builder("ltq.memory.cache.limit", memoryPool::getCacheLimitBytes)
                .baseUnit("bytes")
                .register(registry);
        queryService = resources.addResource(new QueryService(
                new ClusterAccess(membership, logStore, readiness),
                engineLayer.engine,
                admission,
                localQueries,
                new QueryRecorder(registry, config.queryLogger())));
        Executor workers = resources.addPool(ThreadPools.createCpuPool("ltq-auth"));
        authenticator = new Authenticator(
                config.auth(),
                new Authenticator.ClusterServices(
                        () -> membership.getPolicy().issuers(),
                        new PodLookups(
                                engineLayer.engine,
                                engineLayer.fetcher,
                                engineLayer.podFetcher::isBlocked,
                                workers,
                                time),
                        new ProofRegistry(keys)::spendProof),
                workers,
                time);
        membership.addListener(
                () -> authenticator.recordIssuers(membership.getPolicy().issuers()));
        resources.<AutoCloseable>addResource(server::stopListening);
    }

    /** Opens the forward port. Nodes may call before clients, since a joining member is a registrar. */
    ApiOpening openToNodes(Consumer<Router> furtherRoutes) throws IOException {
        engineLayer.attachAdmission(admission, this::isReady);
        Consumer<Router> routes = queryService
                .createRoutes(server.getVertx(), authenticator, forwarder, keys)
                .andThen(furtherRoutes);
        server.listenToNodes(routes);
        keys.startImports();
        return () -> {
            authenticator.preloadKeys();
            server.listenToClients(routes);
            isServing = true;
        };
    }

    boolean isReady() {
        return isServing && readiness.isReady();
    }
}
