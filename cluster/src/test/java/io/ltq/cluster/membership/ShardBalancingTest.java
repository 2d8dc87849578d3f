package io.ltq.cluster.membership;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.ltq.cluster.Member;
import io.ltq.cluster.membership.view.PermitTable;
import java.time.Duration;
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
        int initialCount = countShards(SLOW_INDEX);

        reportDelays(60, index -> index == SLOW_INDEX && countShards(index) > 5 ? 100 : 10);
        assertThat(countShards(SLOW_INDEX)).isEqualTo(5).isLessThan(initialCount);

        reportDelays(360, index -> 10);
        assertThat(countShards(SLOW_INDEX)).isEqualTo(initialCount);
    }

    @Test
    void uniformOverloadShortSpikesAndSmallDelaysMoveNoShard() {
        int viewVersion = cluster.getCoordinator().getView().version();

        reportDelays(60, index -> 200);
        reportDelays(60, index -> index == SLOW_INDEX ? 3 : 0);
        for (int round = 0; round < 10; round++) {
            reportDelays(3, index -> index == SLOW_INDEX ? 900 : 10);
            reportDelays(4, index -> 10);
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
    private void reportDelays(int sampleCount, IntUnaryOperator delayMsByIndex) {
        for (int count = 0; count < sampleCount; count++) {
            Map<Member, Duration> delays = cluster.listRunningNodes().stream()
                    .map(SimulatedNode::getMember)
                    .collect(Collectors.toMap(
                            member -> member, member -> ofMillis(delayMsByIndex.applyAsInt(member.peerPort()))));
            cluster.listRunningNodes().forEach(node -> node.getProtocol().reportDelays(delays));
            int previousPermitCount = cluster.getMinPermitCount();
            cluster.getSimulation().runFor(ofSeconds(1));
            assertThat(Math.max(previousPermitCount, cluster.getMinPermitCount()))
                    .isGreaterThanOrEqualTo(5);
        }
    }
}
