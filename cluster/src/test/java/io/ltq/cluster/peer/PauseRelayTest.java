package io.ltq.cluster.peer;

import static io.ltq.cluster.peer.PeerTestCluster.TIMEOUT;
import static java.util.concurrent.TimeUnit.MINUTES;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.ltq.api.Reason;
import io.ltq.cluster.peer.PeerTestCluster.Node;
import io.ltq.fetch.SharedPauses;
import io.ltq.fetch.SharedPauses.Pause;
import io.ltq.fetch.SharedPauses.Target;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class PauseRelayTest {
    private static final PeerConfig CONFIG = new PeerConfig("127.0.0.1", 0, null, Long.MAX_VALUE);

    @AutoClose
    private final PeerTestCluster cluster = new PeerTestCluster();

    @Test
    void passesPausesToNodeThatJoinsAfterTheirOwnerHasLeft() throws IOException {
        ScriptedFetcher owner = new ScriptedFetcher();
        ScriptedFetcher peer = new ScriptedFetcher();
        ScriptedFetcher newcomer = new ScriptedFetcher();
        Node ownerNode = cluster.startNode(CONFIG, owner, 1);
        Node peerNode = cluster.startNode(CONFIG, peer, 1);
        cluster.connectNodes();
        List<Pause> pauses = List.of(
                new Pause(
                        Target.ofPod("https://pods.test/a"),
                        Reason.POD_UNAVAILABLE,
                        true,
                        SharedPauses.MAX_PAUSE_NANOS),
                new Pause(
                        new Target("https://pods.test/b", "alice", 7),
                        Reason.POD_RATE_LIMIT,
                        false,
                        SharedPauses.MAX_PAUSE_NANOS));

        pauses.forEach(owner.sharedPauses::addOwnPause);
        awaitPauses(peer, pauses);
        ownerNode.fetcher.close();
        cluster.setMembers(List.of(peerNode, cluster.startNode(CONFIG, newcomer, 1)));

        awaitPauses(newcomer, pauses);
    }

    /** A step of only the receiver's clock is equivalent to a wait of each later message in its socket. */
    @Test
    void subtractsTheAgeOfItsMessageFromAPause() throws IOException {
        ScriptedFetcher owner = new ScriptedFetcher();
        ScriptedFetcher peer = new ScriptedFetcher();
        cluster.startNode(CONFIG, owner, 1);
        Node peerNode = cluster.startNode(CONFIG, peer, 1);
        cluster.connectNodes();
        Pause pause = new Pause(Target.ofPod("https://pods.test/a"), Reason.POD_UNAVAILABLE, true, MINUTES.toNanos(10));

        long advancedOffsetNanos = peerNode.clockOffsetNanos + MINUTES.toNanos(5);
        peerNode.clockOffsetNanos = advancedOffsetNanos;
        owner.sharedPauses.addOwnPause(pause);

        awaitPauses(peer, List.of(pause));
        assertThat(peer.sharedPauses.findPause(pause.target()).remainingNanos())
                .isBetween(MINUTES.toNanos(4), MINUTES.toNanos(6));
    }

    private static void awaitPauses(ScriptedFetcher fetcher, List<Pause> expectedPauses) {
        for (Pause expected : expectedPauses) {
            await().atMost(TIMEOUT).until(() -> fetcher.sharedPauses.findPause(expected.target()) != null);
            assertThat(fetcher.sharedPauses.findPause(expected.target()))
                    .usingRecursiveComparison()
                    .ignoringFields("remainingNanos")
                    .isEqualTo(expected);
        }
    }
}
