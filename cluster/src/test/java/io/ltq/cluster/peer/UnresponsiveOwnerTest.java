package io.ltq.cluster.peer;

import static io.ltq.cluster.peer.PeerTestCluster.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.ltq.cluster.Member;
import io.ltq.cluster.coordinator.Coordinator;
import io.ltq.cluster.coordinator.CoordinatorClients;
import io.ltq.cluster.coordinator.CoordinatorConfig;
import io.ltq.cluster.coordinator.LocalEnsemble;
import io.ltq.cluster.membership.MembershipConfig;
import io.ltq.cluster.membership.ZooKeeperMembership;
import io.ltq.cluster.membership.view.ProtocolRange;
import io.ltq.engine.spi.FetchContext;
import io.ltq.engine.spi.FetchPriority;
import io.ltq.engine.spi.FetchResult;
import io.ltq.engine.spi.FetchSession;
import io.ltq.engine.spi.TimeSource;
import io.ltq.fetch.Transports;
import io.netty.channel.EventLoopGroup;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Real membership and real connections together, with a node that renews its lease but answers no peer. */
@Tag("slow")
class UnresponsiveOwnerTest {
    private static final int REQUEST_COUNT = 100;

    private record Node(
            ZooKeeperMembership membership,
            ClusterFetcher fetcher,
            EventLoopGroup eventLoop,
            CompletableFuture<Void> joined) {}

    private final List<Node> nodes = new ArrayList<>();
    private final CompletableFuture<Void> resumed = new CompletableFuture<>();

    @AfterEach
    void closeNodes() {
        resumed.complete(null);
        for (Node node : nodes) {
            node.membership().close();
            node.fetcher().close();
            node.eventLoop().shutdownGracefully();
        }
    }

    @Test
    void isRemovedSoThatRequestsCompleteAndRejoinsLater(@TempDir Path directory) throws Exception {
        try (Coordinator coordinator = Coordinator.start(CoordinatorConfig.createStandalone(directory, 0))) {
            for (int index = 0; index < 3; index++) {
                nodes.add(startNode("node-" + index, new CoordinatorClients(coordinator.getConnectString(), null)));
            }
            await().atMost(TIMEOUT)
                    .until(() -> nodes.stream()
                            .allMatch(node ->
                                    node.joined().isDone() && node.fetcher().getConnectionCount() == 2));
            Node unresponsive = nodes.get(0);
            Node executor = nodes.get(1);

            unresponsive.eventLoop().execute(resumed::join);

            assertThat(fetchFromManyPods(executor)).hasSize(REQUEST_COUNT).doesNotHaveDuplicates();
            assertThat(executor.membership().getMembers())
                    .doesNotContain(unresponsive.membership().getSelf());

            resumed.complete(null);
            await().atMost(TIMEOUT)
                    .until(() -> executor.fetcher().getPeerLoads().size() == 2);
        }
    }

    private static Queue<Integer> fetchFromManyPods(Node executor) {
        Queue<Integer> completedIds = new ConcurrentLinkedQueue<>();
        FetchContext context = new FetchContext("user", null, System.nanoTime(), System.nanoTime(), 3000, 60);
        try (FetchSession session =
                executor.fetcher().openSession(context, (requestId, result) -> completedIds.add(requestId))) {
            for (int requestId = 0; requestId < REQUEST_COUNT; requestId++) {
                session.requestDocument(
                        requestId, PeerTestCluster.ORIGIN + "/pod" + requestId + "/profile", FetchPriority.NORMAL);
            }
            session.flushRequests();
            await().atMost(TIMEOUT).until(() -> completedIds.size() >= REQUEST_COUNT);
            assertThat(session.getFaultDelayNanos()).isPositive();
        }
        return completedIds;
    }

    private static Node startNode(String nodeId, CoordinatorClients clients) throws IOException {
        Member self = new Member(nodeId, 1, "127.0.0.1", LocalEnsemble.findFreePortRange(1), 0, "unused");
        ZooKeeperMembership membership = new ZooKeeperMembership(
                self,
                PeerTestCluster.POLICY,
                MembershipConfig.DEFAULT,
                new ProtocolRange(1, 1),
                clients,
                TimeSource.SYSTEM);
        ScriptedFetcher pods = new ScriptedFetcher();
        pods.requestHandler = request -> request.complete(new FetchResult.Absent(404));
        EventLoopGroup eventLoop = Transports.createEventLoopGroup(1, nodeId);
        PeerConfig config = new PeerConfig(self.host(), self.peerPort(), null, Long.MAX_VALUE);
        ClusterFetcher fetcher = ClusterFetcher.start(
                config, membership, pods, () -> new byte[0], eventLoop, Runnable::run, TimeSource.SYSTEM);
        return new Node(
                membership,
                fetcher,
                eventLoop,
                membership.joinCluster(() -> CompletableFuture.runAsync(() -> {}, eventLoop)));
    }
}
