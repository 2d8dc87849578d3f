package io.ltq.server;

import io.ltq.cluster.membership.Membership;
import io.ltq.cluster.peer.ClusterFetcher;
import io.ltq.cluster.peer.LocalFetcher;
import io.ltq.cluster.peer.PeerConfig;
import io.ltq.engine.execution.EngineConfig;
import io.ltq.engine.execution.QueryEngine;
import io.ltq.engine.spi.TimeSource;
import io.ltq.fetch.FetchConfig;
import io.ltq.fetch.PodFetcher;
import io.ltq.fetch.credential.ClientCredentialsFetcher;
import io.ltq.fetch.credential.OpaqueTokenFetcher;
import io.ltq.server.admission.LoadReport;
import io.ltq.server.admission.LoadSources;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** The parts of a node that fetch documents and evaluate queries. They need no log, so a node can join with them alone. */
final class EngineLayer {
    final Membership membership;
    final PodFetcher podFetcher;
    final ClusterFetcher fetcher;
    final QueryEngine engine;

    private final EngineThreads threads;
    private final EngineConfig engineConfig;

    /** Peers ask for the load before the API layer exists, which in turn needs this one. */
    private final CompletableFuture<ApiLayer> api = new CompletableFuture<>();

    EngineLayer(
            Membership membership,
            FetchConfig fetchConfig,
            ApiConfig apiConfig,
            EngineThreads threads,
            ResourceStack resources)
            throws IOException {
        this.membership = membership;
        this.threads = threads;
        TimeSource time = TimeSource.SYSTEM;
        podFetcher = resources.addResource(
                new PodFetcher(fetchConfig, membership::getPolicy, membership, threads.networkLoops(), time));
        fetcher = resources.addResource(ClusterFetcher.start(
                new PeerConfig(
                        apiConfig.bindAddress(),
                        membership.getSelf().peerPort(),
                        apiConfig.certificates(),
                        fetchConfig.cacheBytes()),
                membership,
                LocalFetcher.of(podFetcher),
                () -> api.isDone() ? api.join().encodeLoadReport() : LoadReport.encodeNotReady(),
                threads.peerLoops(),
                threads.historyDecoders(),
                time));
        engineConfig = EngineConfig.DEFAULT.limitIndexCache(fetchConfig.cacheBytes());
        engine = new QueryEngine(
                engineConfig,
                new OpaqueTokenFetcher(new ClientCredentialsFetcher(fetcher, time), time),
                time,
                () -> api.join().admission.selectEventLoop(),
                threads.parsers());
    }

    /** Must precede the first query. */
    void attachApi(ApiLayer layer) {
        api.complete(layer);
    }

    LoadSources createLoadSources() {
        return new LoadSources(
                EngineThreads.listLoops(threads.queryLoops()),
                Map.of(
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
