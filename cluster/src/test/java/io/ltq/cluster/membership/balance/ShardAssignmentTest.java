package io.ltq.cluster.membership.balance;

import static io.ltq.fetch.SendAuthority.SHARD_COUNT;
import static org.assertj.core.api.Assertions.assertThat;

import io.ltq.cluster.membership.view.ShardTable;
import io.ltq.fetch.FetchPolicy;
import io.ltq.fetch.pod.PodLocator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ShardAssignmentTest {
    private static final int ORIGIN_COUNT = 64;
    private static final int MEMBER_COUNT = 60;
    private static final int REQUEST_COUNT = 480_000;

    private final PodLocator locator = PodLocator.of(new FetchPolicy(
            IntStream.range(0, ORIGIN_COUNT)
                    .mapToObj(origin -> "https://p" + origin + ".example/*/")
                    .toList(),
            List.of(),
            List.of(),
            List.of(),
            true));
    private final Random random = new Random(1);
    private final Map<String, Double> weights = new LinkedHashMap<>();

    ShardAssignmentTest() {
        IntStream.range(0, MEMBER_COUNT).forEach(index -> weights.put("node-" + index, 1.0));
    }

    @Test
    void givesEachNodeFewOriginsAndAnEqualShare() {
        ShardTable table = balanceShards(ShardTable.EMPTY, this::getEqualOrigin);

        Map<String, Set<Integer>> originsByNodeId = new HashMap<>();
        String[] nodeIds = table.toNodeIds();
        IntStream.range(0, 100_000)
                .forEach(pod -> originsByNodeId
                        .computeIfAbsent(nodeIds[getShard(pod, this::getEqualOrigin)], nodeId -> new HashSet<>())
                        .add(getEqualOrigin(pod)));
        assertThat(originsByNodeId.values()).hasSize(MEMBER_COUNT).allMatch(origins -> origins.size() <= 3);
        assertThat(computeShares(table, this::getEqualOrigin).values()).allMatch(share -> Math.abs(share - 1) < 0.1);
    }

    @Test
    void spreadsProviderWithHalfOfThePods() {
        ShardTable first = balanceShards(ShardTable.EMPTY, this::getSkewedOrigin);
        ShardTable revised =
                balanceShards(balanceShards(ShardTable.EMPTY, this::getEqualOrigin), this::getSkewedOrigin);

        assertThat(computeShares(first, this::getSkewedOrigin).values()).allMatch(share -> share < 1.15);
        assertThat(computeShares(revised, this::getSkewedOrigin).values()).allMatch(share -> share < 1.25);
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 4, 6, MEMBER_COUNT})
    void keepsTableUnderSamplingNoiseAndWhileOneNodeIsLost(int memberCount) {
        IntStream.range(0, MEMBER_COUNT - memberCount)
                .forEach(index -> weights.remove("node-" + (4 + index) % MEMBER_COUNT));
        ShardTable table = balanceShards(ShardTable.EMPTY, this::getEqualOrigin);

        assertThat(balanceShards(table, this::getEqualOrigin)).isEqualTo(table);
        weights.remove("node-3");
        assertThat(balanceShards(table, this::getEqualOrigin).ranges())
                .isEqualTo(table.ranges().stream()
                        .filter(range -> !range.nodeId().equals("node-3"))
                        .toList());
    }

    @ParameterizedTest
    @ValueSource(ints = {1, MEMBER_COUNT / 3})
    void returningNodesTakeOnlyTheShardsThatTheyLeft(int lostCount) {
        ShardTable table = balanceShards(ShardTable.EMPTY, this::getEqualOrigin);
        List<String> lostIds = IntStream.range(0, lostCount)
                .mapToObj(index -> "node-" + 3 * index)
                .toList();
        List<ShardTable.Range> keptRanges = table.ranges().stream()
                .filter(range -> !lostIds.contains(range.nodeId()))
                .toList();
        lostIds.forEach(weights::remove);
        table = new ShardAssignment(table, sampleRequests(this::getEqualOrigin), weights).balanceShards(false);
        assertThat(table.ranges()).isEqualTo(keptRanges);

        for (double weight : new double[] {0.25, 0.625, 1}) {
            lostIds.forEach(nodeId -> weights.put(nodeId, weight));
            table = new ShardAssignment(table, sampleRequests(this::getEqualOrigin), weights).balanceShards(false);

            Map<String, Double> shares = computeShares(table, this::getEqualOrigin);
            double hashedShare =
                    1 - shares.values().stream().mapToDouble(share -> share).sum() / MEMBER_COUNT;
            double expectedShare = weight * MEMBER_COUNT / (MEMBER_COUNT - (1 - weight) * lostCount);
            assertThat(lostIds)
                    .allMatch(
                            nodeId -> Math.abs(shares.getOrDefault(nodeId, 0.0) + hashedShare - expectedShare) < 0.15);
            assertThat(table.ranges()).containsAll(keptRanges);
        }
    }

    @Test
    void assignsTheShardsOfALostZoneOnceThatIsAllowed() {
        ShardTable table = balanceShards(ShardTable.EMPTY, this::getEqualOrigin);
        IntStream.range(0, MEMBER_COUNT / 3).forEach(index -> weights.remove("node-" + 3 * index));

        assertThat(computeShares(balanceShards(table, this::getEqualOrigin), this::getEqualOrigin)
                        .values())
                .hasSameSizeAs(weights.values())
                .allMatch(share -> Math.abs(share - 1.5) < 0.2);
    }

    @Test
    void movesOnlyTheShardsThatSlowAndNewNodesRequire() {
        ShardTable table = balanceShards(ShardTable.EMPTY, this::getEqualOrigin);
        weights.put("node-3", 0.6);
        weights.put("new", 1.0);

        ShardTable revised = balanceShards(table, this::getEqualOrigin);

        Map<String, Double> shares = computeShares(revised, this::getEqualOrigin);
        assertThat(shares.get("node-3")).isBetween(0.5, 0.7);
        assertThat(shares.get("new")).isBetween(0.85, 1.1);
        String[] before = table.toNodeIds();
        String[] after = revised.toNodeIds();
        assertThat(IntStream.range(0, SHARD_COUNT).filter(shard -> !Objects.equals(before[shard], after[shard])))
                .hasSizeLessThan(SHARD_COUNT / 2 / MEMBER_COUNT * 3 / 2);
    }

    @Test
    void leavesIdleOriginsAndUnnamedPodsToHashing() {
        String[] nodeIds = balanceShards(ShardTable.EMPTY, pod -> pod % 10).toNodeIds();

        assertThat(nodeIds[locator.getShard("https://p20.example/u1/profile")]).isNull();
        assertThat(nodeIds[locator.getShard("https://other.example/profile")]).isNull();
    }

    private int getEqualOrigin(int pod) {
        return pod % ORIGIN_COUNT;
    }

    private int getSkewedOrigin(int pod) {
        return pod % 2 == 0 ? 7 : pod / 2 % ORIGIN_COUNT;
    }

    private ShardTable balanceShards(ShardTable table, IntUnaryOperator originByPod) {
        return new ShardAssignment(table, sampleRequests(originByPod), weights).balanceShards(true);
    }

    /** Returns each node's requests in a new sample, over the mean. */
    private Map<String, Double> computeShares(ShardTable table, IntUnaryOperator originByPod) {
        long[] counts = sampleRequests(originByPod);
        Map<String, Double> shares = new HashMap<>();
        table.ranges()
                .forEach(range -> IntStream.range(range.firstShard(), range.endShard())
                        .forEach(shard -> shares.merge(
                                range.nodeId(), (double) counts[shard] * MEMBER_COUNT / REQUEST_COUNT, Double::sum)));
        return shares;
    }

    /** A query requests several documents of each pod that it visits. */
    private long[] sampleRequests(IntUnaryOperator originByPod) {
        long[] counts = new long[SHARD_COUNT];
        random.ints(REQUEST_COUNT / 4, 0, 2_000_000).forEach(pod -> counts[getShard(pod, originByPod)] += 4);
        return counts;
    }

    private int getShard(int pod, IntUnaryOperator originByPod) {
        return locator.getShard("https://p" + originByPod.applyAsInt(pod) + ".example/u" + pod + "/profile");
    }
}
