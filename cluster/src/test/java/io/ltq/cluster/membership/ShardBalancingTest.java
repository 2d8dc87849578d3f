package io.ltq.cluster.membership;

import static io.ltq.fetch.SendAuthority.SHARD_COUNT;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.ltq.cluster.Member;
import io.ltq.cluster.membership.balance.MemberLoad;
import io.ltq.cluster.membership.view.PermitTable;
import java.util.DoubleSummaryStatistics;
import java.util.Map;
import java.util.Random;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ShardBalancingTest {
    private static final int SLOW_INDEX = 2;

    private final SimulatedCluster cluster = new SimulatedCluster(1, 5, MembershipConfig.DEFAULT);

    @Test
    void saturatedMemberGivesUpShardsUntilItKeepsUpAndRegainsThemLater() {
        reportLoads(40, index -> computeLoad(index, index == SLOW_INDEX ? 2 : 1));
        assertThat(computeLoad(SLOW_INDEX, 2).delaySeconds()).isZero();

        reportLoads(110, index -> computeLoad(index, index == SLOW_INDEX ? 2 : 1));
        assertThat(getSharePercent(SLOW_INDEX)).isBetween(5, 11);
        assertThat(IntStream.of(0, 1, 3, 4).map(this::getSharePercent))
                .allMatch(percent -> percent >= 20 && percent <= 23);

        reportLoads(200, index -> computeLoad(index, 1));
        assertThat(IntStream.range(0, 5).map(this::getSharePercent))
                .allMatch(percent -> percent >= 15 && percent <= 21);
    }

    @Test
    void unsaturatedMembersOfDifferentSpeedsBecomeEquallyBusyAndThenKeepTheirShards() {
        double[] costs = {0.6, 0.9, 1, 1.1, 1.4};
        Random random = new Random(1);
        IntFunction<MemberLoad> noisyLoads =
                index -> computeLoad(index, costs[index] * (0.85 + 0.3 * random.nextDouble()));

        reportLoads(150, noisyLoads);
        DoubleSummaryStatistics utilizations = IntStream.range(0, 5)
                .mapToDouble(index -> computeLoad(index, costs[index]).utilization())
                .summaryStatistics();
        assertThat(utilizations.getMax() - utilizations.getMin()).isLessThan(0.15);

        int viewVersion = cluster.getCoordinator().getView().version();
        reportLoads(300, noisyLoads);
        assertThat(cluster.getCoordinator().getView().version()).isEqualTo(viewVersion);
    }

    @Test
    void uniformOverloadShortSpikesAndLowLoadMoveNoShard() {
        int viewVersion = cluster.getCoordinator().getView().version();

        reportLoads(90, index -> new MemberLoad(1, (95 + index) / 1000.0));
        reportLoads(90, index -> new MemberLoad(0.2, index == SLOW_INDEX ? 0.015 : 0.002));
        for (int round = 0; round < 5; round++) {
            reportLoads(3, index -> index == SLOW_INDEX ? new MemberLoad(1, 0.5) : new MemberLoad(0.7, 0.008));
            reportLoads(16, index -> new MemberLoad(0.7, 0.008));
        }

        assertThat(cluster.getCoordinator().getView().version()).isEqualTo(viewVersion);
    }

    /** Models a member whose work takes {@code cost} times the usual CPU time, and queues once it exceeds all cores. */
    private MemberLoad computeLoad(int index, double cost) {
        double demand = cost * (0.2 + 0.02 * getSharePercent(index));
        return new MemberLoad(Math.min(1, demand), Math.max(0, demand - 1) / 2);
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
    static void reportSample(SimulatedNode node, Map<Member, MemberLoad> loads) {
        for (int shard = 0; shard < SHARD_COUNT; shard += 4) {
            node.getProtocol().getDemand().countRequest(shard);
        }
        node.getProtocol().reportLoads(loads);
    }

    /** Also asserts that no pod is below half its rate in two consecutive seconds. */
    private void reportLoads(int sampleCount, IntFunction<MemberLoad> loadsByIndex) {
        for (int count = 0; count < sampleCount; count++) {
            Map<Member, MemberLoad> loads = cluster.listRunningNodes().stream()
                    .map(SimulatedNode::getMember)
                    .collect(Collectors.toMap(member -> member, member -> loadsByIndex.apply(member.peerPort())));
            cluster.listRunningNodes().forEach(node -> reportSample(node, loads));
            int previousPermitCount = cluster.getMinPermitCount();
            cluster.getSimulation().runFor(ofSeconds(1));
            assertThat(Math.max(previousPermitCount, cluster.getMinPermitCount()))
                    .isGreaterThanOrEqualTo(5);
        }
    }
}
