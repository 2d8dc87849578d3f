package io.ltq.cluster.membership;

import static io.ltq.cluster.membership.SimulatedCluster.POLICY;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.ltq.cluster.membership.view.ProtocolRange;
import org.junit.jupiter.api.Test;

/** Nodes of other releases. The first members support versions 4 to 5. */
class PeerProtocolTest {
    private final SimulatedCluster cluster = new SimulatedCluster(1, 3, MembershipConfig.DEFAULT);

    @Test
    void nodeWithoutCommonVersionIsRefusedBeforeItChangesTheView() {
        int viewVersion = cluster.getCoordinator().getView().version();
        SimulatedNode node = startNode(3, new ProtocolRange(6, 7));

        cluster.getSimulation().runFor(ofSeconds(2));

        assertThatThrownBy(() -> node.getJoinFuture().getNow(null))
                .hasMessageContainingAll("peer protocol versions 6 to 7", "supports versions 4 to 5", "stop all nodes");
        assertThat(cluster.getCoordinator().getView().version()).isEqualTo(viewVersion);
    }

    @Test
    void rollingUpgradeRaisesTheVersionWithTheLastMember() {
        for (int index = 0; index < 3; index++) {
            assertThat(cluster.getCoordinator().getView().findPeerProtocolVersion())
                    .hasValue(5);
            startNode(index, new ProtocolRange(5, 6));
            cluster.runUntilSettled();
        }

        assertThat(cluster.getCoordinator().getView().findPeerProtocolVersion()).hasValue(6);
    }

    @Test
    void crashedMembersOfAnotherReleaseDoNotPreventTheStart() {
        for (int index = 0; index < 3; index++) {
            startNode(index, new ProtocolRange(6, 6));
        }

        cluster.runUntilSettled();

        assertThat(cluster.getCoordinator().getView().findPeerProtocolVersion()).hasValue(6);
        assertThat(cluster.listMemberIndexes()).containsExactly(0, 1, 2);
    }

    @Test
    void removedNodeDoesNotRejoinMembersThatHaveDroppedItsVersions() {
        cluster.getNode(0).pauseProcess(ofSeconds(20));
        startNode(1, new ProtocolRange(6, 6));
        startNode(2, new ProtocolRange(6, 6));

        cluster.getSimulation().runFor(ofSeconds(30));

        assertThat(cluster.listMemberIndexes()).containsExactly(1, 2);
    }

    private SimulatedNode startNode(int index, ProtocolRange protocols) {
        return cluster.startNode(index, "node-" + index, POLICY, protocols);
    }
}
