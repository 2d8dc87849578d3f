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
        reportUtilizations(150, index -> index == SLOW_INDEX ? 50 + 3 * getSharePercent(index) : 78 - index);
        assertThat(getSharePercent(SLOW_INDEX)).isBetween(8, 11);
        assertThat(IntStream.of(0, 1, 3, 4).map(this::getSharePercent)).allMatch(percent -> percent <= 26);

        reportUtilizations(150, index -> 40);
        assertThat(IntStream.range(0, 5).map(this::getSharePercent))
                .allMatch(percent -> percent >= 17 && percent <= 23);
    }

    @Test
    void uniformOverloadShortSpikesAndLowLoadMoveNoShard() {
        int viewVersion = cluster.getCoordinator().getView().version();

        reportUtilizations(90, index -> 95 + index);
        reportUtilizations(90, index -> index == SLOW_INDEX ? 65 : 40);
        for (int round = 0; round < 5; round++) {
            reportUtilizations(4, index -> index == SLOW_INDEX ? 100 : 80);
            reportUtilizations(16, index -> 80);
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
    static void reportSample(SimulatedNode node, Map<Member, Float> utilizations) {
        for (int shard = 0; shard < SHARD_COUNT; shard += 4) {
            node.getProtocol().getDemand().countRequest(shard);
        }
        node.getProtocol().reportUtilizations(utilizations);
    }

    /** Also asserts that no pod is below half its rate in two consecutive seconds. */
    private void reportUtilizations(int sampleCount, IntUnaryOperator percentByIndex) {
        for (int count = 0; count < sampleCount; count++) {
            Map<Member, Float> utilizations = cluster.listRunningNodes().stream()
                    .map(SimulatedNode::getMember)
                    .collect(Collectors.toMap(
                            member -> member, member -> percentByIndex.applyAsInt(member.peerPort()) / 100f));
            cluster.listRunningNodes().forEach(node -> reportSample(node, utilizations));
            int previousPermitCount = cluster.getMinPermitCount();
            cluster.getSimulation().runFor(ofSeconds(1));
            assertThat(Math.max(previousPermitCount, cluster.getMinPermitCount()))
                    .isGreaterThanOrEqualTo(5);
        }
    }
}
