package io.ltq.server;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import io.ltq.cluster.ClusterCertificates;
import io.ltq.cluster.ClusterTimes;
import io.ltq.cluster.Member;
import io.ltq.cluster.log.LogStoreConfig;
import io.ltq.cluster.membership.Membership;
import io.ltq.engine.execution.QueryEngine;
import io.ltq.engine.execution.QueryHandle;
import io.ltq.engine.spi.TimeSource;
import io.ltq.fetch.FetchConfig;
import io.ltq.fetch.FetchPolicy;
import io.ltq.server.admission.Machine;
import io.ltq.server.auth.AuthConfig;
import io.ltq.server.warmup.DiscardingLogStore;
import io.ltq.server.warmup.FixedMembership;
import io.ltq.server.warmup.WarmUpClients;
import io.ltq.server.warmup.WarmUpIssuer;
import io.ltq.server.warmup.WarmUpPods;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import io.vertx.core.Vertx;
import io.vertx.core.VertxOptions;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.helpers.NOPLogger;

/**
 * Sends queries to a private cluster of two nodes in this process, so that the JVM has loaded and compiled the path of a
 * query before the real node joins. The private nodes have the real one's layers, but no coordinators and no log. They
 * share only threads and certificates with it, and contact only their own loopback ports. See journal/cold-start.md.
 *
 * @param directory is deleted before and after a run
 */
record WarmUp(
        FetchConfig fetchConfig, @Nullable ClusterCertificates certificates, Path directory, EngineThreads threads) {
    private static final String HOST = WarmUpPods.HOST;

    /** So many that admission does not limit the clients, whose latency does not matter. */
    private static final int ADMISSION_CORE_COUNT = 1000;

    /** Holds the ports of a private node until it binds them, because each member must know the other's at its start. */
    private record PortReservation(ServerSocket api, ServerSocket peer, ServerSocket forward) {
        Member createMember() {
            return new Member(
                    "warm-up-" + api.getLocalPort(),
                    1,
                    HOST,
                    peer.getLocalPort(),
                    forward.getLocalPort(),
                    "http://" + HOST + ":" + api.getLocalPort());
        }
    }

    /** Blocks for {@code duration}, and returns the number of documents that the queries read. */
    long runQueries(Duration duration) throws IOException, InterruptedException {
        if (duration.isZero()) {
            deleteDirectory();
            return 0;
        }
        long startNanos = System.nanoTime();
        return runQueries(clients -> System.nanoTime() - startNanos >= duration.toNanos());
    }

    /** Blocks until {@code isFinished} accepts the calls so far, and returns the number of documents that the queries read. */
    long runQueries(Predicate<WarmUpClients> isFinished) throws IOException, InterruptedException {
        deleteDirectory();
        try (ResourceStack resources = new ResourceStack()) {
            resources.<AutoCloseable>addResource(this::deleteDirectory);
            Vertx vertx = Vertx.vertx(new VertxOptions().setEventLoopPoolSize(1));
            resources.<AutoCloseable>addResource(() -> vertx.close().await());
            WarmUpIssuer issuer = new WarmUpIssuer(vertx);
            WarmUpPods pods = new WarmUpPods(vertx);
            FetchPolicy policy = pods.createPolicy().withIssuers(List.of(issuer.getUrl()));
            List<PortReservation> reservations = List.of(reservePorts(resources), reservePorts(resources));
            List<Member> members =
                    reservations.stream().map(PortReservation::createMember).toList();
            List<QueryEngine> engines = new ArrayList<>();
            for (PortReservation ports : reservations) {
                engines.add(startNode(new FixedMembership(ports.createMember(), members, policy), ports, resources));
            }
            WarmUpClients clients = resources.addResource(new WarmUpClients(vertx, members, pods, issuer));
            clients.startClients();
            while (!isFinished.test(clients)) {
                Thread.sleep(ClusterTimes.RETRY_INTERVAL.toMillis());
            }
            return engines.stream()
                    .mapToLong(engine -> engine.getStatistics().getDocumentsRead())
                    .sum();
        }
    }

    private QueryEngine startNode(Membership membership, PortReservation ports, ResourceStack resources)
            throws IOException {
        Member self = membership.getSelf();
        ApiLayer.Config config = new ApiLayer.Config(
                new ApiConfig(HOST, ports.api().getLocalPort(), self.forwardPort(), List.of(), null, certificates),
                new AuthConfig(
                        membership.getPolicy().issuers(),
                        List.of(WarmUpIssuer.AUDIENCE),
                        false,
                        List.of(),
                        null,
                        List.of(self.url())),
                directory.resolve(self.nodeId()),
                LogStoreConfig.DEFAULT_RETENTION,
                1,
                Machine.ofProcess().withCoreCount(ADMISSION_CORE_COUNT),
                NOPLogger.NOP_LOGGER);
        ports.peer().close();
        EngineLayer engineLayer = new EngineLayer(
                membership, EngineLayer.Config.of(fetchConfig, config.api()), threads, TimeSource.SYSTEM, resources);
        ApiLayer api = new ApiLayer(
                config,
                engineLayer,
                new DiscardingLogStore(self),
                () -> true,
                new PrometheusMeterRegistry(PrometheusConfig.DEFAULT),
                resources);
        resources.<AutoCloseable>addResource(() -> {
            api.readiness.startDraining();
            api.localQueries.listRunningQueries().forEach(QueryHandle::cancelQuery);
        });
        ports.forward().close();
        ApiLayer.ApiOpening opening = api.openToNodes(router -> {});
        ports.api().close();
        opening.openToClients();
        return engineLayer.engine;
    }

    private static PortReservation reservePorts(ResourceStack resources) throws IOException {
        return new PortReservation(reservePort(resources), reservePort(resources), reservePort(resources));
    }

    private static ServerSocket reservePort(ResourceStack resources) throws IOException {
        return resources.addResource(new ServerSocket(0, 0, InetAddress.getLoopbackAddress()));
    }

    private void deleteDirectory() throws IOException {
        if (Files.exists(directory)) {
            MoreFiles.deleteRecursively(directory, RecursiveDeleteOption.ALLOW_INSECURE);
        }
    }
}
