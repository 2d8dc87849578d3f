package io.ltq.cluster.membership;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.ltq.cluster.Member;
import io.ltq.cluster.membership.view.PermitTable;
import java.util.Map;
import java.util.function.IntUnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class ShardBalancingTest {
    private static final int SHARD_COUNT = 40;
    private static final int SLOW_INDEX = 2;

    private final SimulatedCluster cluster = new SimulatedCluster(1, 5, MembershipConfig.DEFAULT);

    @BeforeEach
    void enableOriginShards() {
        cluster.getNode(0).getProtocol().updatePolicy(1, SimulatedCluster.createOriginShardPolicy(SHARD_COUNT));
        cluster.getSimulation().runFor(ofSeconds(1));
        cluster.runUntilSettled();
    }

    @Test
    void slowMemberGivesUpShardsUntilItKeepsUpAndRegainsThemLater() {
        reportUtilizations(300, index -> index == SLOW_INDEX ? 55 + 5 * countShards(index) : 82 - index);
        assertThat(IntStream.range(0, 5).map(this::countShards)).containsExactly(8, 8, 6, 9, 9);

        reportUtilizations(150, index -> 50);
        assertThat(IntStream.range(0, 5).map(this::countShards)).containsOnly(8);
    }

    @Test
    void uniformOverloadShortSpikesAndLowLoadMoveNoShard() {
        int viewVersion = cluster.getCoordinator().getView().version();

        reportUtilizations(90, index -> 95 + index);
        reportUtilizations(90, index -> index == SLOW_INDEX ? 75 : 40);
        for (int round = 0; round < 5; round++) {
            reportUtilizations(4, index -> index == SLOW_INDEX ? 100 : 80);
            reportUtilizations(16, index -> 80);
        }

        assertThat(cluster.getCoordinator().getView().version()).isEqualTo(viewVersion);
    }

    private int countShards(int index) {
        PermitTable table = cluster.getNode(0).getProtocol().getAuthority().getTable();
        return (int) IntStream.range(0, SHARD_COUNT)
                .filter(shard -> table.getOwner(shard).peerPort() == index)
                .count();
    }

    /** Also asserts that no pod is below half its rate in two consecutive seconds. */
    private void reportUtilizations(int sampleCount, IntUnaryOperator percentByIndex) {
        for (int count = 0; count < sampleCount; count++) {
            Map<Member, Float> utilizations = cluster.listRunningNodes().stream()
                    .map(SimulatedNode::getMember)
                    .collect(Collectors.toMap(
                            member -> member, member -> percentByIndex.applyAsInt(member.peerPort()) / 100f));
            cluster.listRunningNodes().forEach(node -> node.getProtocol().reportUtilizations(utilizations));
            int previousPermitCount = cluster.getMinPermitCount();
            cluster.getSimulation().runFor(ofSeconds(1));
            assertThat(Math.max(previousPermitCount, cluster.getMinPermitCount()))
                    .isGreaterThanOrEqualTo(5);
        }
    }
}
