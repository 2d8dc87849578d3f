package io.ltq.cluster.peer;

import com.github.benmanes.caffeine.cache.Cache;
import io.ltq.cluster.Member;
import io.ltq.cluster.membership.Membership;
import io.ltq.cluster.peer.replay.ReplayingFetcher;
import io.ltq.cluster.peer.transport.PeerConnection;
import io.ltq.cluster.peer.transport.PeerCounters;
import io.ltq.cluster.peer.transport.PeerLoad;
import io.ltq.cluster.peer.transport.PeerNetwork;
import io.ltq.cluster.peer.transport.TransportContext;
import io.ltq.engine.memory.MemoryAccount;
import io.ltq.engine.memory.MemoryPool;
import io.ltq.engine.spi.DocumentFetcher;
import io.ltq.engine.spi.FetchContext;
import io.ltq.engine.spi.FetchListener;
import io.ltq.engine.spi.FetchSession;
import io.ltq.engine.spi.TimeSource;
import io.ltq.engine.traversal.loading.BodyBudget;
import io.netty.channel.EventLoopGroup;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Fetches each document through the node that owns its pod, and serves the other nodes' requests for this node's pods.
 * The loss of an owner delays requests and never fails them. Thread-safe.
 */
public final class ClusterFetcher implements DocumentFetcher, PeerCalls, AutoCloseable {
    private final TransportContext context;
    private final BodyBudget announcedBodyBudget;
    private final ReplayingFetcher localFetcher;
    private final Cache<ByteBuffer, byte[]> largeBodies;
    private final MemoryAccount largeBodyMemory;
    private final RequestRouter router;
    private final PeerNetwork<FetchEndpoint> network;
    private final AtomicLong nextSessionId = new AtomicLong();
    private int port;
    private volatile Function<byte[], CompletableFuture<byte[]>> callHandler =
            request -> CallRelay.createFailure("this node serves no calls yet");

    private ClusterFetcher(
            PeerConfig config, TransportContext context, LocalFetcher localFetcher, EventLoopGroup eventLoops)
            throws IOException {
        this.context = context;
        announcedBodyBudget = new BodyBudget(Runtime.getRuntime().maxMemory() / 8, context.time());
        this.localFetcher = new ReplayingFetcher(localFetcher, context.counters(), context.time()::getNanos);
        largeBodyMemory = BodyDownloader.createMemoryAccount(config.maxCacheBytes());
        this.largeBodies = BodyDownloader.createCache(largeBodyMemory);
        this.router = new RequestRouter(context, this::findSender, eventLoops, config.maxCacheBytes());
        this.network = new PeerNetwork<>(config, context, eventLoops, this::createEndpoint);
    }

    /**
     * Binds the peer port and starts to follow {@code membership}.
     *
     * @param loadSupplier returns the load report for other nodes; called on the event loops
     * @param backgroundExecutor decodes the result history of a lost connection
     */
    public static ClusterFetcher start(
            PeerConfig config,
            Membership membership,
            LocalFetcher localFetcher,
            Supplier<byte[]> loadSupplier,
            EventLoopGroup eventLoops,
            Executor backgroundExecutor,
            TimeSource time)
            throws IOException {
        TransportContext context =
                new TransportContext(membership, loadSupplier, new PeerCounters(), backgroundExecutor, time);
        ClusterFetcher fetcher = new ClusterFetcher(config, context, localFetcher, eventLoops);
        fetcher.port = fetcher.network.start(() -> {
            fetcher.router.processChanges();
            fetcher.localFetcher.closeExpiredSessions();
        });
        return fetcher;
    }

    @Override
    public FetchSession openSession(FetchContext fetchContext, FetchListener listener) {
        ClusterSession session = new ClusterSession(
                nextSessionId.getAndIncrement(),
                fetchContext,
                listener,
                router,
                router.selectDispatcher(),
                localFetcher,
                context.time());
        router.addSession(session);
        return session;
    }

    @Override
    public CompletableFuture<byte[]> sendCall(Member member, byte[] request) {
        FetchEndpoint endpoint = network.findHandler(member);
        return endpoint == null
                ? CallRelay.createFailure("there is no peer connection with node " + member.nodeId())
                : endpoint.callRelay().sendCall(request);
    }

    @Override
    public void serveCalls(Function<byte[], CompletableFuture<byte[]>> handler) {
        callHandler = handler;
    }

    public void joinMemoryPool(MemoryPool pool) {
        pool.addAccounts(List.of(
                announcedBodyBudget.getMemoryAccount(),
                localFetcher.getMemoryAccount(),
                largeBodyMemory,
                router.getMemoryAccount()));
    }

    public int getPort() {
        return port;
    }

    /** Returns the latest load report of each other member whose connection is responsive. */
    public Map<Member, PeerLoad> getPeerLoads() {
        return network.getPeerLoads();
    }

    public int getConnectionCount() {
        return network.getConnectionCount();
    }

    /** Returns the number of requests that wait at this node because their owners hold too many. */
    public long getQueuedRequestCount() {
        return context.membership().getMembers().stream()
                .map(this::findSender)
                .filter(Objects::nonNull)
                .mapToLong(RequestSender::getQueuedCount)
                .sum();
    }

    /** Returns the number of this node's queries that have waited for a connection and are past their original deadline. */
    public int countPoolDelayedQueries() {
        long nowNanos = context.time().getNanos();
        return (int) router.getSessions().stream()
                .filter(session -> session.hasPoolDelay()
                        && nowNanos - session.getContext().deadlineNanos() > 0)
                .count();
    }

    public long getCount(PeerCounter counter) {
        return context.counters().getCount(counter);
    }

    /** Blocks until all connections are closed. Call it before the event loops shut down, and not on one of them. */
    @Override
    public void close() {
        network.close();
    }

    private FetchEndpoint createEndpoint(PeerConnection connection) {
        BodyDownloader bodyDownloader = new BodyDownloader(connection, largeBodies, context.counters());
        return new FetchEndpoint(
                new RequestSender(connection, context, router, bodyDownloader),
                bodyDownloader,
                new RequestServer(connection, context, localFetcher, router::getShard, announcedBodyBudget),
                new PauseRelay(connection, localFetcher.getSharedPauses(), context.time()),
                new StorageRootRelay(connection, localFetcher.getSharedRoots()),
                new CallRelay(connection, request -> callHandler.apply(request), context.time()),
                new ServerQueueRelay(connection, localFetcher.getServerQueues(), context.time()));
    }

    private @Nullable RequestSender findSender(Member member) {
        FetchEndpoint endpoint = network.findHandler(member);
        return endpoint == null ? null : endpoint.sender();
    }
}
