package io.ltq.cluster.peer;

import static io.ltq.cluster.peer.PeerTestCluster.TIMEOUT;
import static org.awaitility.Awaitility.await;

import io.ltq.cluster.peer.PeerTestCluster.Node;
import java.io.IOException;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class StorageRootRelayTest {
    private static final PeerConfig CONFIG = new PeerConfig("127.0.0.1", 0, null, Long.MAX_VALUE);

    @AutoClose
    private final PeerTestCluster cluster = new PeerTestCluster();

    @Test
    void passesRootsToNodeThatJoinsAfterTheirOwnerHasLeft() throws IOException {
        ScriptedFetcher owner = new ScriptedFetcher();
        ScriptedFetcher peer = new ScriptedFetcher();
        ScriptedFetcher newcomer = new ScriptedFetcher();
        Node ownerNode = cluster.startNode(CONFIG, owner, 1);
        Node peerNode = cluster.startNode(CONFIG, peer, 1);
        cluster.connectNodes();
        List<String> podKeys = IntStream.range(0, 500)
                .mapToObj("https://pods.test/%d"::formatted)
                .toList();

        podKeys.forEach(owner.sharedRoots::addOwnRoot);
        await().atMost(TIMEOUT).until(() -> podKeys.stream().allMatch(peer.sharedRoots::containsRoot));
        ownerNode.fetcher.close();
        cluster.setMembers(List.of(peerNode, cluster.startNode(CONFIG, newcomer, 1)));

        await().atMost(TIMEOUT).until(() -> podKeys.stream().allMatch(newcomer.sharedRoots::containsRoot));
    }
}
