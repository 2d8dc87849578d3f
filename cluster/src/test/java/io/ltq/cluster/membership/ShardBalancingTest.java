package io.ltq.cluster.membership;

import static io.ltq.fetch.SendAuthority.SHARD_COUNT;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.ltq.cluster.Member;
import io.ltq.cluster.membership.view.PermitTable;
import java.util.Map;
import java.util.function.IntUnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ShardBalancingTest {
    private static final int SLOW_INDEX = 2;

    private final SimulatedCluster cluster = new SimulatedCluster(1, 5, MembershipConfig.DEFAULT);

    @Test
    void slowMemberGivesUpShardsUntilItKeepsUpAndRegainsThemLater() {
        reportDelays(150, index -> index == SLOW_INDEX ? 3 * getSharePercent(index) : 9 - index);
        assertThat(getSharePercent(SLOW_INDEX)).isBetween(8, 11);
        assertThat(IntStream.of(0, 1, 3, 4).map(this::getSharePercent))
                .allMatch(percent -> percent >= 20 && percent <= 23);

        reportDelays(200, index -> 4);
        assertThat(IntStream.range(0, 5).map(this::getSharePercent))
                .allMatch(percent -> percent >= 19 && percent <= 21);
    }

    @Test
    void uniformOverloadShortSpikesAndLowLoadMoveNoShard() {
        int viewVersion = cluster.getCoordinator().getView().version();

        reportDelays(90, index -> 95 + index);
        reportDelays(90, index -> index == SLOW_INDEX ? 15 : 2);
        for (int round = 0; round < 5; round++) {
            reportDelays(3, index -> index == SLOW_INDEX ? 500 : 8);
            reportDelays(16, index -> 8);
        }

        assertThat(cluster.getCoordinator().getView().version()).isEqualTo(viewVersion);
    }

    private int getSharePercent(int index) {
        PermitTable table = cluster.getNode(0).getProtocol().getAuthority().getTable();
        return (int) (IntStream.range(0, SHARD_COUNT)
                        .filter(shard -> table.getOwner(shard).peerPort() == index)
                        .count()
                * 100
                / SHARD_COUNT);
    }

    /** Reports a second in which the node requested a quarter of the shards once. */
    static void reportSample(SimulatedNode node, Map<Member, Float> delays) {
        for (int shard = 0; shard < SHARD_COUNT; shard += 4) {
            node.getProtocol().getDemand().countRequest(shard);
        }
        node.getProtocol().reportDelays(delays);
    }

    /** Also asserts that no pod is below half its rate in two consecutive seconds. */
    private void reportDelays(int sampleCount, IntUnaryOperator millisByIndex) {
        for (int count = 0; count < sampleCount; count++) {
            Map<Member, Float> delays = cluster.listRunningNodes().stream()
                    .map(SimulatedNode::getMember)
                    .collect(Collectors.toMap(
                            member -> member, member -> millisByIndex.applyAsInt(member.peerPort()) / 1000f));
            cluster.listRunningNodes().forEach(node -> reportSample(node, delays));
            int previousPermitCount = cluster.getMinPermitCount();
            cluster.getSimulation().runFor(ofSeconds(1));
            assertThat(Math.max(previousPermitCount, cluster.getMinPermitCount()))
                    .isGreaterThanOrEqualTo(5);
        }
    }
}
