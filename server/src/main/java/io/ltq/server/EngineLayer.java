package io.ltq.server;

import com.google.common.collect.ImmutableMap;
import io.ltq.cluster.ClusterCertificates;
import io.ltq.cluster.membership.Membership;
import io.ltq.cluster.membership.ZooKeeperMembership;
import io.ltq.cluster.peer.ClusterFetcher;
import io.ltq.cluster.peer.LocalFetcher;
import io.ltq.cluster.peer.PeerConfig;
import io.ltq.engine.execution.EngineConfig;
import io.ltq.engine.execution.QueryEngine;
import io.ltq.engine.memory.MemoryPool;
import io.ltq.engine.spi.TimeSource;
import io.ltq.fetch.FetchConfig;
import io.ltq.fetch.PodFetcher;
import io.ltq.fetch.credential.ClientCredentialsFetcher;
import io.ltq.server.admission.AdmissionController;
import io.ltq.server.admission.LoadReport;
import io.ltq.server.admission.LoadSources;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The parts of a node that fetch documents and evaluate queries. They need no log, so a node can join with them alone. The
 * cluster simulation uses this assembly too, so these parts must take all their threads, sockets and time from it.
 */
public final class EngineLayer {
    /** {@code certificates} is null for plain text between peers. */
    public record Config(
            FetchConfig fetch,
            EngineConfig engine,
            String bindAddress,
            @Nullable ClusterCertificates certificates) {
        static Config of(FetchConfig fetch, ApiConfig api) {
            return new Config(
                    fetch,
                    EngineConfig.DEFAULT.limitIndexCache(fetch.cacheBytes()),
                    api.bindAddress(),
                    api.certificates());
        }
    }

    private record Admission(AdmissionController controller, BooleanSupplier isReady) {
        byte[] encodeLoadReport() {
            return isReady.getAsBoolean() ? controller.getLoadReport().encodeBytes() : LoadReport.encodeNotReady();
        }
    }

    final Membership membership;
    final PodFetcher podFetcher;
    final ClusterFetcher fetcher;
    final QueryEngine engine;
    final MemoryPool memoryPool = MemoryPool.ofHeap();

    private final EngineThreads threads;
    private final EngineConfig engineConfig;

    /** Peers ask for the load before admission exists, which in turn needs this one. */
    private final CompletableFuture<Admission> admission = new CompletableFuture<>();

    public EngineLayer(
            Membership membership, Config config, EngineThreads threads, TimeSource time, ResourceStack resources)
            throws IOException {
        this.membership = membership;
        this.threads = threads;
        FetchConfig fetchConfig = config.fetch();
        podFetcher = resources.addResource(
                new PodFetcher(fetchConfig, membership::getPolicy, membership, threads.networkLoops(), time));
        fetcher = resources.addResource(ClusterFetcher.start(
                new PeerConfig(
                        config.bindAddress(),
                        membership.getSelf().peerPort(),
                        config.certificates(),
                        fetchConfig.cacheBytes()),
                membership,
                LocalFetcher.of(podFetcher),
                () -> admission.isDone() ? admission.join().encodeLoadReport() : LoadReport.encodeNotReady(),
                threads.peerLoops(),
                threads.historyDecoders(),
                time));
        engineConfig = config.engine();
        engine = new QueryEngine(
                        engineConfig,
                        config.fetch().jsonLdContexts(),
                        new ClientCredentialsFetcher(fetcher, threads.queryLoops(), time),
                        time,
                        () -> admission.join().controller().selectEventLoop(),
                        threads.parsers())
                .withPodKeys(podFetcher::findPodKey);
        podFetcher.joinMemoryPool(memoryPool);
        fetcher.joinMemoryPool(memoryPool);
        engine.joinMemoryPool(memoryPool);
    }

    public QueryEngine getEngine() {
        return engine;
    }

    /** Must precede the first query. Peers get the load of {@code controller} while {@code isReady} holds. */
    public void attachAdmission(AdmissionController controller, BooleanSupplier isReady) {
        admission.complete(new Admission(controller, isReady));
    }

    /** Joins with the membership that this layer was created with, which may then revoke its permission to send. */
    public CompletableFuture<Void> joinCluster(ZooKeeperMembership joiningMembership) {
        joiningMembership.monitorRoutes(podFetcher.getRouteMonitor());
        return joiningMembership.joinCluster(podFetcher::stopUnauthorizedSends);
    }

    public LoadSources createLoadSources() {
        return new LoadSources(
                EngineThreads.listLoops(threads.queryLoops()),
                // Ordered, because a simulation's trace depends on the order of the probes.
                ImmutableMap.of(
                        "network_loops", EngineThreads.listLoops(threads.networkLoops()),
                        "parsers", List.of(threads.parsers())),
                fetcher::getPeerLoads,
                podFetcher::getBacklogDelayNanos,
                engine.getStatistics()::getParserWaitNanos,
                podFetcher::getBacklogExtent,
                () -> fetcher.countPoolDelayedQueries() + engine.getStatistics().getPermitWaitingCount(),
                () -> (double) engine.getStatistics().getRetainedBytes() / engineConfig.maxTotalMemoryBytes());
    }
}
