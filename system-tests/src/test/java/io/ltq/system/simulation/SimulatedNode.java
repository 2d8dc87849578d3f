package io.ltq.system.simulation;

import io.ltq.api.QueryRequest;
import io.ltq.cluster.ClusterTimes;
import io.ltq.cluster.Member;
import io.ltq.cluster.log.LogStoreConfig;
import io.ltq.cluster.membership.ZooKeeperMembership;
import io.ltq.engine.execution.EngineConfig;
import io.ltq.engine.execution.QueryHandle;
import io.ltq.fetch.FetchConfig;
import io.ltq.server.EngineLayer;
import io.ltq.server.EngineThreads;
import io.ltq.server.ResourceStack;
import io.ltq.server.admission.AdmissionController;
import io.ltq.server.admission.Machine;
import io.ltq.server.admission.Submission;
import io.ltq.server.auth.Identity;
import io.ltq.server.directory.ClusterAccess;
import io.ltq.server.directory.IdReservation;
import io.ltq.server.directory.LocalQueries;
import io.ltq.server.directory.PartitionDetector;
import io.ltq.server.directory.QueryDirectory;
import io.ltq.server.directory.QueryLauncher;
import io.ltq.server.directory.QueryRecorder;
import io.ltq.server.directory.Readiness;
import io.ltq.system.simulation.SimulatedCluster.Feature;
import io.ltq.system.simulation.os.Host;
import io.ltq.system.simulation.os.SimulatedProcess;
import io.micrometer.core.instrument.composite.CompositeMeterRegistry;
import io.netty.channel.EventLoop;
import java.io.IOException;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.DoubleUnaryOperator;
import org.slf4j.LoggerFactory;

/** One node process, with the production {@link EngineLayer}, admission and query directory, and without the HTTP API and BookKeeper. */
final class SimulatedNode {
    private static final int PEER_PORT = 7001;
    private static final int CORE_COUNT = 3;
    private static final int MIB = 1 << 20;

    // The default sizes depend on the machine that runs the test.
    private static final EngineConfig ENGINE_CONFIG = new EngineConfig(
            256 * MIB,
            800 * MIB,
            EngineConfig.DEFAULT.maxQueryCpuTime(),
            64 * MIB,
            EngineConfig.DEFAULT.linkPriority());

    final Member member;
    final SimulatedProcess process;
    final ZooKeeperMembership membership;
    final Readiness readiness;
    final AdmissionController admission;
    final QueryDirectory directory;
    final EventLoop apiThread;

    private final QueryLauncher launcher;
    private final LocalQueries localQueries;

    /** To be called from {@link SimulatedProcess#runMain}. */
    SimulatedNode(SimulatedCluster cluster, Host host, SimulatedProcess process) throws IOException {
        this.process = process;
        Random random = cluster.simulation.getRandom();
        member = new Member(
                "node-" + host.getAddress(), random.nextLong(Long.MAX_VALUE), host.getAddress(), PEER_PORT, 0, "");
        apiThread = process.createThread();
        EngineThreads threads = EngineThreads.create(
                CORE_COUNT, (loopCount, name) -> process.createThreads(loopCount), name -> process.createThread());
        EventLoop workers = process.createThread();

        membership = cluster.coordinator.createMembership(
                member,
                process,
                process.createThread(),
                request -> cluster.network.sendPacket(host, cluster.coordinatorHost, request),
                response -> cluster.network.sendPacket(cluster.coordinatorHost, host, response));
        EngineLayer engineLayer = new EngineLayer(
                membership,
                new EngineLayer.Config(createFetchConfig(cluster), ENGINE_CONFIG, host.getAddress(), null),
                threads,
                process,
                new ResourceStack());
        readiness = new Readiness(membership, () -> true, () -> true);
        admission = new AdmissionController(
                engineLayer.createLoadSources(),
                1,
                new Machine(CORE_COUNT, createCpuMonitor(), process, process.createThread(), random));
        engineLayer.attachAdmission(admission, readiness::isReady);
        admission.addLoadListener(member, membership::reportLoads);

        ClusterAccess access = new ClusterAccess(
                membership, new SimulatedLogStore(cluster, member, host, process.createThread()), readiness);
        localQueries = new LocalQueries(LogStoreConfig.DEFAULT_RETENTION, 64 * MIB, process);
        launcher = new QueryLauncher(
                access,
                engineLayer.getEngine(),
                admission,
                localQueries,
                new QueryRecorder(new CompositeMeterRegistry(), LoggerFactory.getLogger(QueryRecorder.class)),
                workers);
        directory = new QueryDirectory(access, localQueries, launcher, workers);
        startPartitionDetector();
        engineLayer.joinCluster(membership);
    }

    /** Fails with {@code unavailable} or {@code busy} as the API would. */
    CompletableFuture<QueryHandle> startQuery(QueryRequest request, Identity identity, Submission submission) {
        return launcher.prepareQuery(request, submission.user(), () -> true)
                .thenComposeAsync(
                        prepared -> {
                            readiness.requireReady();
                            if (!admission.containsTemplate(submission)) {
                                admission.addTemplate(submission, prepared);
                            }
                            return launcher.startQuery(
                                    request, identity, admission.admitQuery(submission), IdReservation.NONE, null);
                        },
                        apiThread);
    }

    /** Hands over the pods, leaves the cluster and exits, as after SIGTERM. */
    void shutDown() {
        readiness.startDraining();
        membership
                .handOverPods()
                .thenCompose(unused -> membership.leaveCluster())
                .thenRun(process::kill);
    }

    private static FetchConfig createFetchConfig(SimulatedCluster cluster) {
        return new FetchConfig(
                        64 * MIB,
                        32 * MIB,
                        10_000,
                        FetchConfig.DEFAULT.maxFlushInterval(),
                        FetchConfig.DEFAULT.hedgeDelay(),
                        List.of(),
                        cluster.features.contains(Feature.DIRECT_ORIGINS)
                                ? cluster.servers.stream()
                                        .map(server -> "http://" + server.host.getAddress())
                                        .toList()
                                : List.of())
                .withThresholds(cluster.thresholds);
    }

    private DoubleUnaryOperator createCpuMonitor() {
        AtomicLong sampledNanos = new AtomicLong();
        return seconds -> (double) (process.getCpuNanos() - sampledNanos.getAndSet(process.getCpuNanos()))
                / (1e9 * seconds * CORE_COUNT);
    }

    private void startPartitionDetector() {
        PartitionDetector detector = new PartitionDetector(membership, admission::countPeerReports);
        apiThread.scheduleWithFixedDelay(
                () -> {
                    if (detector.detectPartition(ClusterTimes.TICK_INTERVAL)) {
                        localQueries.listRunningQueries().forEach(QueryHandle::abandonQuery);
                    }
                },
                0,
                ClusterTimes.TICK_INTERVAL.toNanos(),
                TimeUnit.NANOSECONDS);
    }
}
