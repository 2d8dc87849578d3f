package io.ltq.server;

import io.ltq.api.QueryRequest;
import io.ltq.cluster.ClusterTimes;
import io.ltq.cluster.coordinator.CoordinatorClients;
import io.ltq.cluster.log.BookKeeperLogStore;
import io.ltq.cluster.log.QueryLogStore;
import io.ltq.cluster.log.metadata.MemberFilter;
import io.ltq.cluster.membership.ZooKeeperMembership;
import io.ltq.cluster.peer.transport.Frames;
import io.ltq.engine.execution.QueryEngine;
import io.ltq.engine.spi.QueryLog;
import io.ltq.engine.spi.TimeSource;
import io.ltq.server.admission.LoadReport;
import io.ltq.server.admission.Machine;
import io.ltq.server.directory.Failures;
import io.ltq.server.directory.QueryRecorder;
import io.ltq.server.directory.QueryTracer;
import io.ltq.server.http.JsonBodies;
import io.ltq.server.http.StaticResources;
import io.ltq.server.operator.HealthEndpoints;
import io.ltq.server.operator.NodeLoad;
import io.ltq.server.operator.OperatorEndpoints;
import io.vertx.ext.web.Router;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.apache.curator.framework.CuratorFramework;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One member of a cluster: creates its parts, connects them, and stops them in order.
 */
final class Node implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(Node.class);

    private final NodeConfig config;
    private final ResourceStack resources;
    private final ZooKeeperMembership membership;
    private final EngineLayer engineLayer;
    private final BookKeeperLogStore logStore;
    private final ApiLayer api;

    private Node(NodeConfig config, ResourceStack resources) throws IOException {
        this.config = config;
        this.resources = resources;
        NodeOptions options = config.options();
        QueryTracer tracer = options.createTracer(config.self().nodeId());
        if (tracer != null) {
            resources.addResource(tracer);
        }
        EngineThreads threads = EngineThreads.start(resources);
        CoordinatorClients coordinators =
                new CoordinatorClients(config.coordinators(), config.api().certificates());
        membership = resources.addResource(new ZooKeeperMembership(
                config.self(),
                options.fetch.toPolicy().withIssuers(config.auth().issuers()),
                options.cluster.toMembershipConfig(),
                Frames.VERSIONS,
                coordinators,
                TimeSource.SYSTEM));
        engineLayer = new EngineLayer(
                membership,
                EngineLayer.Config.of(options.fetch.toConfig(), config.api()),
                threads,
                TimeSource.SYSTEM,
                resources);

        CompletableFuture<Void> warmedUp = CompletableFuture.runAsync(() -> warmUp(threads), threads.historyDecoders());
        CompletableFuture<Void> joined = warmedUp.thenCompose(unused -> {
            LOG.info(
                    "Joining the cluster: node_id={} coordinators={}",
                    config.self().nodeId(),
                    config.coordinators());
            return engineLayer.joinCluster(membership);
        });
        CompletableFuture<Void> initialized = initializeEngine(engineLayer.engine, threads.parsers());
        CuratorFramework curator = resources.addResource(coordinators.createCurator());
        awaitConnection(curator);
        logStore = resources.addResource(BookKeeperLogStore.start(config.log(), curator, MemberFilter.of(membership)));

        // Admission would take the warm-up for an overload.
        awaitStartup(warmedUp);
        NodeMetrics metrics = resources.addResource(new NodeMetrics());
        api = new ApiLayer(
                new ApiLayer.Config(
                        config.api(),
                        config.auth(),
                        config.log().directory().resolveSibling("idempotency-keys"),
                        options.retention,
                        config.targetUtilization(),
                        Machine.ofProcess(),
                        LoggerFactory.getLogger(QueryRecorder.class)),
                engineLayer,
                logStore,
                logStore::isReady,
                metrics.getRegistry(),
                resources);
        if (tracer != null) {
            api.queryService.setTracer(tracer);
        }
        logStore.pauseRetentionWhile(() -> !api.keys.hasCaughtUp());
        api.admission.addLoadListener(config.self(), membership::reportLoads);
        bindMetrics(metrics);
        ApiLayer.ApiOpening opening = api.openToNodes(createOperatorRoutes(metrics, coordinators));
        awaitStartup(CompletableFuture.allOf(joined, initialized));
        logStore.startBookie();
        if (!options.warmUpDuration.isZero()) {
            connectToBookies(logStore);
        }
        opening.openToClients();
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
        ApiServer.checkConfig(config.api());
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
        if (api.readiness.isDraining()) {
            return;
        }
        LOG.info("Draining: node_id={}", config.self().nodeId());
        try (resources) {
            api.readiness.startDraining();
            CompletableFuture<?> handover = membership.handOverPods();
            waitUntil(api.queryService::isIdle, config.options().drainTimeout);
            api.queryService.abandonQueries("shutdown");
            waitUntil(
                    () -> handover.isDone()
                            && api.queryService.isIdle()
                            && engineLayer.podFetcher.getOpenDocumentCount() == 0,
                    ClusterTimes.COORDINATOR_TIMEOUT.plus(ClusterTimes.SILENCE_TIMEOUT));
            waitUntil(membership.leaveCluster()::isDone, ClusterTimes.COORDINATOR_TIMEOUT);
            logStore.markDrained();
        } catch (InterruptedException exception) {
            Thread.currentThread().interrupt();
        }
        LOG.info("Stopped: node_id={}", config.self().nodeId());
    }

    private void bindMetrics(NodeMetrics metrics) {
        metrics.bindQueries(engineLayer.engine, api.localQueries);
        metrics.bindAdmission(api.admission, api.readiness);
        metrics.bindFetchers(engineLayer.podFetcher, engineLayer.fetcher);
        metrics.bindMembership(membership);
        metrics.bindLog(logStore);
    }

    private Consumer<Router> createOperatorRoutes(NodeMetrics metrics, CoordinatorClients coordinators) {
        Consumer<Router> routes = new OperatorEndpoints(
                api.authenticator,
                membership,
                logStore,
                api.forwarder,
                coordinators,
                this::getLoad,
                engineLayer.podFetcher::listPodPatternAdvice)::addRoutes;
        return routes.andThen(new HealthEndpoints(api.readiness, metrics.getRegistry())::addRoutes)
                .andThen(new StaticResources()::addRoutes);
    }

    private NodeLoad getLoad() {
        LoadReport report = api.admission.getLoadReport();
        return new NodeLoad(
                api.isReady(),
                engineLayer.engine.getStatistics().getRunningQueryCount(),
                report.utilization(),
                report.foreground().pressure(),
                engineLayer.podFetcher.getHottestPods(OperatorEndpoints.HOTTEST_POD_COUNT),
                api.keys.listAwaitedSourceIds());
    }

    /** A failure only leaves the node cold. */
    private void warmUp(EngineThreads threads) {
        WarmUp warmUp = new WarmUp(
                config.options().fetch.toConfig(),
                config.api().certificates(),
                config.log().directory().resolveSibling("warm-up"),
                threads);
        try {
            long documentCount = warmUp.runQueries(config.options().warmUpDuration);
            if (documentCount > 0) {
                LOG.info("Warmed up: documents_read={}", documentCount);
            }
        } catch (IOException | RuntimeException exception) {
            LOG.warn("The warm-up failed", exception);
        } catch (InterruptedException exception) {
            Thread.currentThread().interrupt();
        }
    }

    /** Writes a log that no query refers to, which loads the client of the bookies and connects it. */
    private static CompletableFuture<Void> connectToBookies(QueryLogStore store) {
        return store.createLog().thenCompose(writable -> {
            QueryLog log = writable.log();
            return log.appendRecord(new byte[1]).whenComplete((unused, failure) -> log.close());
        });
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
