package io.ltq.cluster.membership;

import static io.ltq.fetch.SendAuthority.SHARD_COUNT;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.ltq.cluster.Member;
import io.ltq.cluster.membership.balance.MemberLoad;
import io.ltq.cluster.membership.view.PermitTable;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ShardBalancingTest {
    private static final int SLOW_INDEX = 2;
    private static final int RESTARTED_INDEX = 3;
    private static final int NEW_INDEX = 5;

    private final SimulatedCluster cluster = new SimulatedCluster(1, 5, MembershipConfig.DEFAULT);

    @Test
    void saturatedMemberGivesUpShardsUntilItKeepsUpAndRegainsThemLater() {
        reportLoads(40, index -> computeLoad(index, index == SLOW_INDEX ? 2 : 1));
        assertThat(computeLoad(SLOW_INDEX, 2).delaySeconds()).isZero();

        reportLoads(110, index -> computeLoad(index, index == SLOW_INDEX ? 2 : 1));
        assertThat(getSharePercent(SLOW_INDEX)).isBetween(11, 14);
        assertThat(IntStream.of(0, 1, 3, 4).map(this::getSharePercent))
                .allMatch(percent -> percent >= 20 && percent <= 23);

        reportLoads(200, index -> computeLoad(index, 1));
        assertThat(IntStream.range(0, 5).map(this::getSharePercent))
                .allMatch(percent -> percent >= 15 && percent <= 21);
    }

    @Test
    void memberThatFallsBehindGivesUpShardsWithinTwelveSeconds() {
        reportLoads(70, index -> computeLoad(index, 1));

        reportLoads(12, index -> computeLoad(index, index == SLOW_INDEX ? 2.5 : 1));

        assertThat(getSharePercent(SLOW_INDEX)).isBetween(11, 14);
    }

    @Test
    void membersOfDifferentSpeedsKeepTheirShardsWhileTheyKeepUp() {
        double[] costs = {0.6, 0.9, 1, 1.1, 1.4};
        Random random = new Random(1);
        int viewVersion = cluster.getCoordinator().getView().version();

        reportLoads(450, index -> computeLoad(index, costs[index] * (0.85 + 0.3 * random.nextDouble())));

        assertThat(cluster.getCoordinator().getView().version()).isEqualTo(viewVersion);
    }

    /** Each episode would cost two handovers if the member regained its shards in between. */
    @Test
    void memberThatIsSlowInEpisodesDoesNotOscillate() {
        reportLoads(70, index -> computeLoad(index, 1));
        List<Integer> percents = new ArrayList<>();

        for (int second = 0; second < 400; second++) {
            double cost = second % 80 < 20 ? 2 : 1;
            reportLoads(1, index -> computeLoad(index, index == SLOW_INDEX ? cost : 1));
            percents.add(getSharePercent(SLOW_INDEX));
        }

        assertThat(percents).isSortedAccordingTo(Comparator.reverseOrder());
        assertThat(percents.get(percents.size() - 1)).isBetween(7, 14);
    }

    @Test
    void newMemberTakesShardsAsItKeepsUp() {
        reportLoads(20, index -> computeLoad(index, index == SLOW_INDEX ? 2 : 1));
        reportLoads(60, index -> computeLoad(index, 1));
        cluster.startNode(NEW_INDEX, SimulatedCluster.POLICY);
        cluster.runUntilSettled();

        reportLoads(60, index -> computeLoad(index, index == NEW_INDEX ? 3 : 1));
        assertThat(getSharePercent(NEW_INDEX)).isBetween(3, 6);

        reportLoads(40, index -> computeLoad(index, 1));
        assertThat(getSharePercent(NEW_INDEX)).isBetween(14, 18);
    }

    @Test
    void restartedMemberTakesShardsInSteps() {
        reportLoads(20, index -> computeLoad(index, index == SLOW_INDEX ? 2.5 : 1));
        reportLoads(60, index -> computeLoad(index, 1));
        MembershipProtocol leaving = cluster.getNode(RESTARTED_INDEX).getProtocol();
        CompletableFuture<Void> left = leaving.handOverPods().thenCompose(drained -> leaving.leaveCluster());
        cluster.getSimulation().runUntil(left::isDone);
        cluster.getNode(RESTARTED_INDEX).kill();
        reportLoads(20, index -> computeLoad(index, 1));
        cluster.startNode(RESTARTED_INDEX, SimulatedCluster.POLICY);
        cluster.runUntilSettled();
        List<Integer> percents = new ArrayList<>();

        for (int second = 0; second < 50; second++) {
            percents.add(getSharePercent(RESTARTED_INDEX));
            reportLoads(1, index -> computeLoad(index, 1));
        }

        assertThat(percents).isSorted();
        assertThat(percents.subList(0, 15)).allMatch(percent -> percent <= 6);
        assertThat(percents.get(30)).isBetween(11, 15);
        assertThat(percents.get(49)).isBetween(18, 21);
    }

    @Test
    void backlogAfterTheLossOfAMemberMovesNoShard() {
        reportLoads(70, index -> computeLoad(index, 1));
        cluster.getNode(RESTARTED_INDEX).kill();
        cluster.getSimulation()
                .runUntil(() -> cluster.getMinPermitCount() >= 5
                        && cluster.listMemberIndexes().size() == 4);
        int layoutVersion = cluster.getCoordinator().getView().layout().version();

        reportLoads(12, index -> index == SLOW_INDEX ? new MemberLoad(1, 0.6) : new MemberLoad(0.7, 0.008));
        reportLoads(30, index -> new MemberLoad(0.7, 0.008));

        assertThat(cluster.getCoordinator().getView().layout().version()).isEqualTo(layoutVersion);
    }

    @Test
    void memberThatStallsAfterTheLossOfOthersGivesUpTheirShardsToo() {
        reportLoads(20, index -> computeLoad(index, index == SLOW_INDEX ? 2.5 : 1));
        reportLoads(60, index -> computeLoad(index, 1));
        cluster.getNode(3).kill();
        cluster.getNode(4).kill();
        cluster.getSimulation()
                .runUntil(() -> cluster.getMinPermitCount() >= 5
                        && cluster.listMemberIndexes().size() == 3);
        assertThat(getSharePercent(SLOW_INDEX)).isGreaterThan(30);

        reportLoads(3, index -> index == SLOW_INDEX ? new MemberLoad(1, 1.5) : new MemberLoad(0.7, 0.05));
        reportLoads(10, index -> new MemberLoad(0.7, 0.008));

        assertThat(getSharePercent(SLOW_INDEX)).isBetween(21, 25);
        assertThat(cluster.getCoordinator().getView().layout().shards().toNodeIds())
                .doesNotContainNull();
    }

    /** The members that receive shards fall behind in turn, as in a cluster near its capacity. */
    @Test
    void noShareGrowsFarBeyondAnEqualOne() {
        reportLoads(70, index -> computeLoad(index, 1));

        for (int slowIndex : new int[] {0, 1, 2, 3}) {
            reportLoads(30, index -> new MemberLoad(0.9, index == slowIndex ? 0.3 : 0.005));
        }

        assertThat(getSharePercent(0)).isLessThan(15);
        assertThat(IntStream.range(0, 5).map(this::getSharePercent)).allMatch(percent -> percent <= 24);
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
