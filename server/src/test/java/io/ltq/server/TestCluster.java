package io.ltq.server;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import io.ltq.cluster.ClusterCertificates;
import io.ltq.cluster.Member;
import io.ltq.cluster.membership.Membership;
import io.ltq.cluster.peer.transport.PeerLoad;
import io.ltq.engine.execution.EngineConfig;
import io.ltq.engine.execution.QueryEngine;
import io.ltq.engine.spi.TimeSource;
import io.ltq.fetch.BacklogExtent;
import io.ltq.server.admission.AdmissionController;
import io.ltq.server.admission.LoadSources;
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
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.vertx.ext.web.Router;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.slf4j.LoggerFactory;

/** Nodes with the real API, directory and engine on loopback ports, over fake membership, logs and pods. */
final class TestCluster implements AutoCloseable {
    static final Duration RETENTION = Duration.ofMinutes(5);
    static final String PUBLIC_URL = "https://ltq.example/api";
    static final String CORS_ORIGIN = "https://app.example";

    /** A started node, with a client that is signed in as alice. */
    record TestNode(
            Member member,
            QueryEngine engine,
            ApiClient client,
            QueryService service,
            Readiness readiness,
            LocalQueries localQueries) {}

    final FakePods pods = new FakePods();
    final OffsetClock clock = new OffsetClock();
    final OffsetClock authClock = new OffsetClock();
    final List<Member> members = new CopyOnWriteArrayList<>();
    final Map<Member, PeerLoad> peerLoads = new ConcurrentHashMap<>();
    final Set<Member> membersWithoutMemory = ConcurrentHashMap.newKeySet();
    ConnectionLimiter.Limits connectionLimits = ConnectionLimiter.Limits.ofProcess();
    long maxEndedBytes;
    volatile boolean isLogWritable = true;
    /** Each recovery of a log first awaits a future of this supplier. */
    volatile Supplier<CompletableFuture<Void>> recoveryDelay = () -> CompletableFuture.completedFuture(null);

    final Set<String> renewedQueryIds = ConcurrentHashMap.newKeySet();
    private final Map<Member, Path> keyDirectories = new ConcurrentHashMap<>();
    private final Map<Member, Function<byte[], CompletableFuture<byte[]>>> callHandlers = new ConcurrentHashMap<>();
    private final ResourceStack resources = new ResourceStack();
    final FakeIssuer issuer = resources.addResource(new FakeIssuer());
    volatile Executor authWorkers = Runnable::run;
    volatile List<String> trustedIssuers = List.of(issuer.getUrl());
    final Map<String, InMemoryLogStore.StoredLog> logs = new ConcurrentHashMap<>();

    TestNode startNode() {
        return startNode(null);
    }

    /** Starts two nodes that have {@code peer} and each other as members, while no other node has learned of them. */
    List<TestNode> startJoiningNodes(TestNode peer) {
        List<Member> ownMembers = new CopyOnWriteArrayList<>(List.of(peer.member()));
        return List.of(startNode(null, ownMembers), startNode(null, ownMembers));
    }

    TestNode startNode(ClusterCertificates certificates) {
        return startNode(certificates, members);
    }

    private TestNode startNode(ClusterCertificates certificates, List<Member> nodeMembers) {
        int port = TestPorts.reserveRange();
        Member self = new Member("node-" + port, 1, "127.0.0.1", 0, port + 2, "http://127.0.0.1:" + port);
        Membership membership = new FakeMembership(self, nodeMembers);
        Readiness readiness = new Readiness(membership, () -> isLogWritable, () -> true);
        ScheduledExecutorService loop = Executors.newSingleThreadScheduledExecutor();
        resources.<AutoCloseable>addResource(loop::shutdownNow);
        QueryEngine engine = new QueryEngine(EngineConfig.DEFAULT, pods, TimeSource.SYSTEM, () -> loop, loop);
        ScheduledExecutorService idleLoop = Executors.newSingleThreadScheduledExecutor();
        resources.<AutoCloseable>addResource(idleLoop::shutdownNow);
        AdmissionController admission = resources.addResource(new AdmissionController(
                new LoadSources(
                        List.of(idleLoop),
                        Map.of(),
                        () -> peerLoads,
                        () -> 0,
                        () -> 0,
                        () -> BacklogExtent.NONE,
                        () -> 0,
                        () -> membersWithoutMemory.contains(self) ? 1 : 0),
                1));
        MeterRegistry registry = new SimpleMeterRegistry();
        ClusterAccess cluster = new ClusterAccess(membership, createLogStore(self), readiness);
        LocalQueries localQueries = new LocalQueries(RETENTION, maxEndedBytes, clock);
        QueryService service = resources.addResource(new QueryService(
                cluster,
                engine,
                admission,
                localQueries,
                new QueryRecorder(registry, LoggerFactory.getLogger(QueryRecorder.class))));
        ApiServer server = resources.addResource(new ApiServer(
                new ApiConfig(self.host(), port, self.forwardPort(), List.of(CORS_ORIGIN), null, certificates),
                connectionLimits,
                registry));
        resources.<AutoCloseable>addResource(() -> service.abandonQueries("shutdown"));
        Forwarder forwarder = new Forwarder(server.getVertx(), membership, certificates);
        try {
            Path keyDirectory = Files.createTempDirectory("ltq-keys");
            resources.<AutoCloseable>addResource(
                    () -> MoreFiles.deleteRecursively(keyDirectory, RecursiveDeleteOption.ALLOW_INSECURE));
            KeyRegistry keys = resources.addResource(new KeyRegistry(
                    keyDirectory,
                    RETENTION,
                    membership,
                    forwarder,
                    new FakePeerCalls(self, callHandlers),
                    cluster.logStore()::selectStoredIds,
                    clock));
            keyDirectories.put(self, keyDirectory);
            ProofRegistry proofs = new ProofRegistry(keys);
            Authenticator authenticator = new Authenticator(
                    new AuthConfig(trustedIssuers, List.of(), true, List.of(), null, List.of(PUBLIC_URL, self.url())),
                    new Authenticator.ClusterServices(
                            () -> trustedIssuers,
                            new PodLookups(
                                    engine,
                                    pods,
                                    url -> !url.startsWith(FakePods.ORIGIN),
                                    task -> authWorkers.execute(task),
                                    TimeSource.SYSTEM),
                            proofs::spendProof),
                    Runnable::run,
                    authClock);
            Consumer<Router> routes = service.createRoutes(server.getVertx(), authenticator, forwarder, keys);
            server.listenToNodes(routes);
            keys.startImports();
            server.listenToClients(routes);
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
        nodeMembers.add(self);
        return new TestNode(
                self, engine, new ApiClient(self.url(), issuer.mintToken("alice")), service, readiness, localQueries);
    }

    private InMemoryLogStore createLogStore(Member self) {
        return new InMemoryLogStore(logs, self, clock::getNanos) {
            @Override
            public CompletableFuture<RecoveredLog> recoverRecords(String queryId, LogWriter writer) {
                return recoveryDelay.get().thenCompose(unused -> super.recoverRecords(queryId, writer));
            }

            @Override
            public CompletableFuture<Void> renewRetention(String queryId, BiPredicate<byte[], byte[]> isNeeded) {
                if (logs.containsKey(queryId) && logs.get(queryId).testBoundaryRecords(isNeeded)) {
                    renewedQueryIds.add(queryId);
                }
                return CompletableFuture.completedFuture(null);
            }
        };
    }

    /** Adds a member on whose reserved ports nothing listens. */
    void addUnreachableMember() {
        int port = TestPorts.reserveRange();
        members.add(new Member("unreachable", 1, "127.0.0.1", 0, port + 2, "http://127.0.0.1:" + port));
    }

    void setLogRetention(String queryId, Duration retention) {
        logs.get(queryId).setRetention(retention);
    }

    void underestimateLogAge(String queryId, Duration error) {
        logs.get(queryId).underestimateAge(error);
    }

    /** Returns whether {@code node} has imported the idempotency keys of the other members. */
    boolean hasCaughtUp(TestNode node) {
        return Files.exists(keyDirectories.get(node.member()).resolve("members.json"));
    }

    /** Every operation on the log waits for its monitor. */
    InMemoryLogStore.StoredLog getStoredLog(String queryId) {
        return logs.get(queryId);
    }

    int getClaimCount(String queryId) {
        return logs.get(queryId).getWriter().generation();
    }

    @Override
    public void close() {
        pods.releaseHeldDocument();
        resources.close();
    }
}
