package io.ltq.cluster.membership;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.ltq.cluster.membership.view.MemberState;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Members that keep their lease, but whose packets are delayed. */
class SlowNetworkTest {
    @ParameterizedTest
    @CsvSource({"5, 1, 200", "12, 2, 120", "12, 1, 450"})
    void slowMembersHandOverTheirPodsUntilTheDelayEnds(int memberCount, int slowCount, int delayMs) {
        SimulatedCluster cluster = new SimulatedCluster(1, memberCount, MembershipConfig.DEFAULT);
        List<SimulatedNode> slowNodes = cluster.listRunningNodes().subList(0, slowCount);
        slowNodes.forEach(node -> node.setPacketDelay(ofMillis(delayMs)));

        Duration handoverTime = cluster.getSimulation().runUntil(() -> {
            assertThat(cluster.listMemberIndexes()).hasSize(memberCount);
            return slowNodes.stream().allMatch(node -> getState(cluster, node) == MemberState.DRAINED);
        });
        assertThat(handoverTime).isLessThan(ofSeconds(12));
        int layoutVersion = getLayoutVersion(cluster);
        cluster.getSimulation().runFor(ofSeconds(30));
        assertThat(getLayoutVersion(cluster)).isEqualTo(layoutVersion);
        assertThat(cluster.getMinPermitCount()).isEqualTo(10);
        assertThat(cluster.listRunningNodes())
                .filteredOn(node -> node.getProtocol().hasSlowNetwork())
                .isEqualTo(slowNodes);

        slowNodes.forEach(node -> node.setPacketDelay(Duration.ZERO));
        cluster.runUntilSettled();
        assertThat(slowNodes).noneMatch(node -> node.getProtocol().hasSlowNetwork());
    }

    @ParameterizedTest
    @CsvSource({"4, 1", "12, 3", "12, 6", "12, 12"})
    void noMemberHandsOverIfMoreThanOneFifthAreSlow(int memberCount, int slowCount) {
        SimulatedCluster cluster = new SimulatedCluster(1, memberCount, MembershipConfig.DEFAULT);
        int layoutVersion = getLayoutVersion(cluster);
        cluster.listRunningNodes()
                .subList(0, slowCount)
                .forEach(node -> node.delayPackets(ofMillis(200), ofSeconds(20)));
        cluster.getSimulation().runFor(ofSeconds(30));

        assertThat(getLayoutVersion(cluster)).isEqualTo(layoutVersion);
    }

    @Test
    void shortDelaysCauseNoHandover() {
        SimulatedCluster cluster = new SimulatedCluster(1, 5, MembershipConfig.DEFAULT);
        int layoutVersion = getLayoutVersion(cluster);
        for (int round = 0; round < 5; round++) {
            cluster.getNode(0).delayPackets(ofMillis(400), ofSeconds(2));
            cluster.getSimulation().runFor(ofSeconds(6));
        }

        assertThat(getLayoutVersion(cluster)).isEqualTo(layoutVersion);
    }

    /** The delay stands for the wait of a starved node's threads for a core, which ends when the node is idle. */
    @Test
    void memberThatIsSlowOnlyAsOwnerReturnsAtGrowingIntervals() {
        SimulatedCluster cluster = new SimulatedCluster(1, 5, MembershipConfig.DEFAULT);
        SimulatedNode node = cluster.getNode(1);
        int handoverCount = 0;
        boolean wasDrained = false;
        for (int second = 0; second < 180; second++) {
            boolean isDrained = getState(cluster, node) == MemberState.DRAINED;
            handoverCount += isDrained && !wasDrained ? 1 : 0;
            wasDrained = isDrained;
            node.setPacketDelay(isDrained ? Duration.ZERO : ofMillis(200));
            cluster.getSimulation().runFor(ofSeconds(1));
        }
        assertThat(handoverCount).isEqualTo(3);

        node.setPacketDelay(Duration.ZERO);
        cluster.getSimulation().runFor(ofSeconds(60));
        assertThat(cluster.isSettled()).isTrue();
    }

    @Test
    void memberThatAwaitsItsReturnCountsTowardOneFifth() {
        SimulatedCluster cluster = new SimulatedCluster(1, 5, MembershipConfig.DEFAULT);
        SimulatedNode waiting = cluster.getNode(1);
        for (int round = 0; round < 2; round++) {
            cluster.runUntilSettled();
            waiting.delayPackets(ofMillis(200), ofSeconds(10));
            cluster.getSimulation().runFor(ofSeconds(15));
        }
        cluster.getNode(2).setPacketDelay(ofMillis(200));
        cluster.getSimulation().runFor(ofSeconds(20));

        assertThat(cluster.listRunningNodes())
                .filteredOn(node -> getState(cluster, node) != MemberState.ACTIVE)
                .containsExactly(waiting);
    }

    private static MemberState getState(SimulatedCluster cluster, SimulatedNode node) {
        return cluster.getCoordinator()
                .getView()
                .findRegistration(node.getMember())
                .state();
    }

    private static int getLayoutVersion(SimulatedCluster cluster) {
        return cluster.getCoordinator().getView().layout().version();
    }
}
