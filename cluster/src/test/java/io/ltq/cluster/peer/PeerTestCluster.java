package io.ltq.cluster.peer;

import static org.awaitility.Awaitility.await;

import io.ltq.cluster.Member;
import io.ltq.cluster.membership.Membership;
import io.ltq.engine.spi.TimeSource;
import io.ltq.fetch.FetchPolicy;
import io.ltq.fetch.PermitGrant;
import io.ltq.fetch.Transports;
import io.netty.channel.EventLoopGroup;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.IntFunction;

/** Cluster fetchers on loopback sockets, each with its own event loops and clock, under a scripted membership. */
final class PeerTestCluster implements AutoCloseable {
    static final Duration TIMEOUT = Duration.ofSeconds(60);
    static final String ORIGIN = "http://127.0.0.1:1";

    static final FetchPolicy POLICY = new FetchPolicy(List.of(ORIGIN + "/*/"), List.of(), List.of(), List.of(), true);

    private final List<Node> nodes = new ArrayList<>();
    private final List<Runnable> listeners = new CopyOnWriteArrayList<>();
    private volatile List<Member> members = List.of();
    private volatile IntFunction<Member> owners = shard -> null;

    Node startNode(PeerConfig config, LocalFetcher localFetcher, int threadCount) throws IOException {
        Node node = new Node(nodes.size(), config, localFetcher, threadCount);
        nodes.add(node);
        return node;
    }

    void connectNodes() {
        setMembers(nodes);
        await().atMost(TIMEOUT)
                .until(() -> nodes.stream()
                        .allMatch(node -> node.fetcher.getPeerLoads().size() == nodes.size() - 1));
    }

    void setMembers(List<Node> memberNodes) {
        members = memberNodes.stream().map(Node::getSelf).toList();
        listeners.forEach(Runnable::run);
    }

    void setOwners(IntFunction<Member> newOwners) {
        owners = newOwners;
        listeners.forEach(Runnable::run);
    }

    @Override
    public void close() {
        nodes.forEach(node -> node.fetcher.close());
        nodes.forEach(node -> node.eventLoops.shutdownGracefully(100, 1000, TimeUnit.MILLISECONDS));
    }

    final class Node implements Membership, TimeSource {
        final EventLoopGroup eventLoops;
        final ClusterFetcher fetcher;
        final Set<Member> reportedMembers = ConcurrentHashMap.newKeySet();
        volatile long clockOffsetNanos;
        volatile boolean hasLease = true;
        volatile Executor backgroundExecutor = Runnable::run;
        private volatile Member self;

        private Node(int index, PeerConfig config, LocalFetcher localFetcher, int threadCount) throws IOException {
            clockOffsetNanos = Duration.ofDays(index).toNanos();
            eventLoops = Transports.createEventLoopGroup(threadCount, "node-" + index);
            fetcher = ClusterFetcher.start(
                    config,
                    this,
                    localFetcher,
                    () -> new byte[] {(byte) (100 + index)},
                    eventLoops,
                    task -> backgroundExecutor.execute(task),
                    this);
            self = new Member("node-" + index, 1, "127.0.0.1", fetcher.getPort(), 0, "unused");
        }

        /** Makes the other nodes connect to {@code port}. Call it before this node is a member. */
        void advertisePort(int port) {
            self = new Member(self.nodeId(), 1, "127.0.0.1", port, 0, "unused");
        }

        @Override
        public Member getSelf() {
            return self;
        }

        @Override
        public List<Member> getMembers() {
            return members;
        }

        @Override
        public Member getOwner(int shard) {
            return owners.apply(shard);
        }

        @Override
        public FetchPolicy getPolicy() {
            return POLICY;
        }

        @Override
        public void countRequest(int shard) {}

        @Override
        public boolean hasLease() {
            return hasLease;
        }

        @Override
        public PermitGrant getPermitGrant(int shard, long nowNanos) {
            return PermitGrant.ALL;
        }

        @Override
        public void reportUnreachable(Member member) {
            reportedMembers.add(member);
        }

        @Override
        public void addListener(Runnable listener) {
            listeners.add(listener);
        }

        @Override
        public long getNanos() {
            return System.nanoTime() + clockOffsetNanos;
        }

        @Override
        public long getEpochMillis() {
            throw new AssertionError("the peer transport must not read the wall clock");
        }
    }
}
