package io.ltq.server;

import io.ltq.api.QueryRequest;
import io.ltq.cluster.ClusterTimes;
import io.ltq.cluster.coordinator.CoordinatorClients;
import io.ltq.cluster.log.BookKeeperLogStore;
import io.ltq.cluster.membership.ZooKeeperMembership;
import io.ltq.cluster.peer.ClusterFetcher;
import io.ltq.cluster.peer.LocalFetcher;
import io.ltq.cluster.peer.PeerConfig;
import io.ltq.engine.execution.EngineConfig;
import io.ltq.engine.execution.QueryEngine;
import io.ltq.engine.spi.TimeSource;
import io.ltq.fetch.FetchConfig;
import io.ltq.fetch.PodFetcher;
import io.ltq.fetch.Transports;
import io.ltq.server.admission.AdmissionController;
import io.ltq.server.admission.LoadReport;
import io.ltq.server.admission.LoadSources;
import io.ltq.server.auth.Authenticator;
import io.ltq.server.auth.PodLookups;
import io.ltq.server.directory.ClusterAccess;
import io.ltq.server.directory.Failures;
import io.ltq.server.directory.LocalQueries;
import io.ltq.server.directory.Readiness;
import io.ltq.server.http.ConnectionLimiter;
import io.ltq.server.http.Forwarder;
import io.ltq.server.http.JsonBodies;
import io.ltq.server.http.StaticResources;
import io.ltq.server.idempotency.KeyRegistry;
import io.ltq.server.operator.HealthEndpoints;
import io.ltq.server.operator.NodeLoad;
import io.ltq.server.operator.OperatorEndpoints;
import io.ltq.server.warmup.WarmUp;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import io.netty.channel.EventLoopGroup;
import io.netty.util.concurrent.EventExecutor;
import io.vertx.ext.web.Router;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.StreamSupport;
import org.apache.curator.framework.CuratorFramework;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One member of a cluster: creates its parts, connects them, and stops them in order.
 *
 * <p>Queries run on other event loops than the connections to pods and peers; see journal/thread-layout.md.
 * The API, token verification, query compilation and the parsing of large documents have their own threads, so that none
 * of them waits for another.
 */
final class Node implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(Node.class);

    /** Bounds each step of a shutdown that needs the coordinators or other nodes. */
    private static final Duration SHUTDOWN_STEP_TIMEOUT = Duration.ofSeconds(7);

    private static final double ENDED_QUERY_HEAP_SHARE = 0.1;

    private final NodeConfig config;
    private final ResourceStack resources;
    private final ZooKeeperMembership membership;
    private final PodFetcher podFetcher;
    private final BookKeeperLogStore logStore;
    private final QueryEngine engine;
    private final AdmissionController admission;
    private final Readiness readiness;
    private final QueryService queryService;

    /** Peers ask for the load before the rest of the node exists. */
    private volatile Supplier<byte[]> loadSource = LoadReport::encodeNotReady;

    /** The key registry is created after {@link #readiness}, with the API. */
    private volatile BooleanSupplier keysImported = () -> false;

    private volatile boolean isServing;

    private interface ApiOpening {
        void openToClients() throws IOException;
    }

    private Node(NodeConfig config, ResourceStack resources) throws IOException {
        this.config = config;
        this.resources = resources;
        NodeOptions options = config.options();
        TimeSource time = TimeSource.SYSTEM;
        int coreCount = Runtime.getRuntime().availableProcessors();
        EventLoopGroup networkLoops = createEventLoops(coreCount - coreCount / 4, "ltq-network");
        EventLoopGroup queryLoops = createEventLoops(coreCount - coreCount / 2, "ltq-query");

        CoordinatorClients coordinators =
                new CoordinatorClients(config.coordinators(), config.api().certificates());
        membership = resources.addResource(new ZooKeeperMembership(
                config.self(),
                options.fetch.toPolicy().withIssuers(config.auth().issuers()),
                options.cluster.toMembershipConfig(),
                coordinators,
                time));
        FetchConfig fetchConfig = options.fetch.toConfig();
        podFetcher = resources.addResource(
                new PodFetcher(fetchConfig, membership::getPolicy, membership, networkLoops, time));

        PeerConfig peerConfig = new PeerConfig(
                config.api().bindAddress(),
                config.self().peerPort(),
                config.api().certificates(),
                fetchConfig.cacheBytes());
        Executor historyDecoders = resources.addPool(ThreadPools.createCpuPool("ltq-replay"));
        ClusterFetcher fetcher = resources.addResource(ClusterFetcher.start(
                peerConfig,
                membership,
                LocalFetcher.of(podFetcher),
                () -> loadSource.get(),
                networkLoops,
                historyDecoders,
                time));
        Executor parsers = resources.addPool(ThreadPools.createCpuPool("ltq-parser"));
        EngineConfig engineConfig = EngineConfig.DEFAULT.limitIndexCache(fetchConfig.cacheBytes());
        engine = new QueryEngine(engineConfig, fetcher, time, this::selectEventLoop, parsers);

        CompletableFuture<Void> warmedUp = CompletableFuture.runAsync(
                () -> warmUp(new WarmUp(fetchConfig, peerConfig, networkLoops, queryLoops, parsers)), historyDecoders);
        CompletableFuture<Void> joined = warmedUp.thenCompose(unused -> {
            LOG.info(
                    "Joining the cluster: node_id={} coordinators={}",
                    config.self().nodeId(),
                    config.coordinators());
            return membership.joinCluster(podFetcher::stopUnauthorizedSends);
        });
        CompletableFuture<Void> initialized = initializeEngine(engine, parsers);
        CuratorFramework curator = resources.addResource(coordinators.createCurator());
        awaitConnection(curator);
        logStore = resources.addResource(BookKeeperLogStore.start(config.log(), curator));
        readiness = new Readiness(membership, logStore::isReady, () -> keysImported.getAsBoolean());
        LoadSources loadSources = new LoadSources(
                listLoops(queryLoops),
                Map.of("network_loops", listLoops(networkLoops), "parsers", List.of(parsers)),
                fetcher::getPeerLoads,
                podFetcher::getBacklogDelayNanos,
                engine.getStatistics()::getParserWaitNanos,
                podFetcher::getBacklogExtent,
                fetcher::countPoolDelayedQueries,
                () -> (double) engine.getStatistics().getRetainedBytes() / engineConfig.maxTotalMemoryBytes());
        admission = resources.addResource(new AdmissionController(loadSources, config.targetUtilization()));
        admission.addLoadListener(config.self(), membership::reportLoads);

        LocalQueries localQueries = new LocalQueries(
                options.retention,
                (long) (ENDED_QUERY_HEAP_SHARE * Runtime.getRuntime().maxMemory()),
                time);
        NodeMetrics metrics = resources.addResource(new NodeMetrics());
        queryService = resources.addResource(new QueryService(
                new ClusterAccess(membership, logStore, readiness),
                engine,
                admission,
                localQueries,
                metrics.getRegistry()));
        bindMetrics(metrics, fetcher, localQueries);

        ApiOpening api = startApi(metrics.getRegistry(), fetcher);
        awaitStartup(CompletableFuture.allOf(joined, initialized));
        if (!options.warmUpDuration.isZero() && logStore.isReady()) {
            WarmUp.writeLog(logStore);
        }
        api.openToClients();
        loadSource = () -> readiness.isReady() ? admission.getLoadReport().encodeBytes() : LoadReport.encodeNotReady();
        LOG.info(
                "Serving the API: node_id={} url={}",
                config.self().nodeId(),
                config.self().url());
    }

    /** After a power loss all processes start at once, and the coordinators may need longer than a node. */
    private static void awaitConnection(CuratorFramework curator) throws IOException {
        try {
            curator.blockUntilConnected();
        } catch (InterruptedException exception) {
            Thread.currentThread().interrupt();
            throw new IOException("interrupted while waiting for the coordinators", exception);
        }
    }

    /** Blocks until the node has joined the cluster and serves its API. */
    static Node start(NodeConfig config) throws IOException {
        ResourceStack resources = new ResourceStack();
        try {
            return new Node(config, resources);
        } catch (IOException | RuntimeException exception) {
            resources.close();
            throw exception;
        }
    }

    /** Hands over this node's pods, lets its queries end, leaves the cluster and releases everything. */
    @Override
    public void close() {
        if (readiness.isDraining()) {
            return;
        }
        LOG.info("Draining: node_id={}", config.self().nodeId());
        try (resources) {
            readiness.startDraining();
            CompletableFuture<?> handover = membership.handOverPods();
            waitUntil(queryService::isIdle, config.options().drainTimeout);
            queryService.abandonQueries("shutdown");
            waitUntil(
                    () -> handover.isDone() && queryService.isIdle() && podFetcher.getOpenDocumentCount() == 0,
                    SHUTDOWN_STEP_TIMEOUT);
            waitUntil(membership.leaveCluster()::isDone, SHUTDOWN_STEP_TIMEOUT);
        } catch (InterruptedException exception) {
            Thread.currentThread().interrupt();
        }
        LOG.info("Stopped: node_id={}", config.self().nodeId());
    }

    private void bindMetrics(NodeMetrics metrics, ClusterFetcher fetcher, LocalQueries localQueries) {
        metrics.bindQueries(engine, localQueries);
        metrics.bindAdmission(admission, readiness);
        metrics.bindFetchers(podFetcher, fetcher);
        metrics.bindMembership(membership);
        metrics.bindLog(logStore);
    }

    /** Returns the step that opens the API to clients. Nodes may call at once, since a joining member is a registrar. */
    private ApiOpening startApi(PrometheusMeterRegistry registry, ClusterFetcher fetcher) throws IOException {
        ApiServer server =
                resources.addResource(new ApiServer(config.api(), ConnectionLimiter.Limits.ofProcess(), registry));
        Forwarder forwarder =
                new Forwarder(server.getVertx(), membership, config.api().certificates());
        KeyRegistry keys = resources.addResource(new KeyRegistry(
                config.log().directory().resolveSibling("idempotency-keys"),
                config.options().retention,
                membership,
                forwarder,
                TimeSource.SYSTEM));
        keysImported = keys::hasCaughtUp;
        Executor workers = resources.addPool(ThreadPools.createCpuPool("ltq-auth"));
        ProofRegistry proofs = new ProofRegistry(keys);
        Authenticator authenticator = new Authenticator(
                config.auth(),
                new Authenticator.ClusterServices(
                        () -> membership.getPolicy().issuers(),
                        new PodLookups(engine, fetcher, workers, TimeSource.SYSTEM),
                        proofs::spendProof),
                workers,
                TimeSource.SYSTEM);
        Consumer<Router> routes = queryService
                .createRoutes(server.getVertx(), authenticator, forwarder, keys)
                .andThen(
                        new OperatorEndpoints(authenticator, membership, logStore, forwarder, () -> getLoad(keys))
                                ::addRoutes)
                .andThen(new HealthEndpoints(readiness, registry)::addRoutes)
                .andThen(new StaticResources()::addRoutes);
        server.listenToNodes(routes);
        keys.startImports();
        return () -> {
            authenticator.preloadKeys();
            server.listenToClients(routes);
            isServing = true;
        };
    }

    private EventLoopGroup createEventLoops(int loopCount, String threadName) {
        EventLoopGroup group = Transports.createEventLoopGroup(loopCount, threadName);
        resources.<AutoCloseable>addResource(
                () -> group.shutdownGracefully(0, 1, TimeUnit.SECONDS).await());
        return group;
    }

    private static List<EventExecutor> listLoops(EventLoopGroup group) {
        return StreamSupport.stream(group.spliterator(), false).toList();
    }

    private ScheduledExecutorService selectEventLoop() {
        return admission.selectEventLoop();
    }

    private NodeLoad getLoad(KeyRegistry keys) {
        LoadReport report = admission.getLoadReport();
        return new NodeLoad(
                isServing && readiness.isReady(),
                engine.getStatistics().getRunningQueryCount(),
                report.utilization(),
                report.foreground().pressure(),
                podFetcher.getHottestPods(OperatorEndpoints.HOTTEST_POD_COUNT),
                keys.listAwaitedSourceIds());
    }

    /** A failure only leaves the node cold. */
    private void warmUp(WarmUp warmUp) {
        Duration duration = config.options().warmUpDuration;
        try {
            if (!duration.isZero()) {
                LOG.info("Warmed up: documents_read={}", warmUp.runQueries(duration));
            }
        } catch (IOException | RuntimeException exception) {
            LOG.warn("The warm-up failed", exception);
        } catch (InterruptedException exception) {
            Thread.currentThread().interrupt();
        }
    }

    /** Initializes Jena and Jackson, which would otherwise delay the first queries by about a second. Nothing is fetched. */
    private static CompletableFuture<Void> initializeEngine(QueryEngine engine, Executor executor) {
        String request = "{\"query\":\"SELECT * { <https://pod.invalid/> ?p ?o FILTER(?o > 0) } ORDER BY ?o\"}";
        return CompletableFuture.runAsync(
                () -> engine.prepareQuery(JsonBodies.decodeObject(request, QueryRequest.class)), executor);
    }

    private static void awaitStartup(CompletableFuture<Void> startup) throws IOException {
        try {
            startup.join();
        } catch (CompletionException exception) {
            throw new IOException(Failures.unwrapFailure(exception).getMessage(), exception);
        }
    }

    private static void waitUntil(BooleanSupplier condition, Duration timeout) throws InterruptedException {
        long deadlineNanos = System.nanoTime() + timeout.toNanos();
        while (!condition.getAsBoolean() && deadlineNanos - System.nanoTime() > 0) {
            Thread.sleep(ClusterTimes.RETRY_INTERVAL.toMillis());
        }
    }
}
