package io.ltq.cluster.membership.balance;

import static io.ltq.fetch.SendAuthority.SHARD_COUNT;

import com.google.common.base.Suppliers;
import io.ltq.cluster.Member;
import io.ltq.cluster.membership.view.ClusterView;
import io.ltq.cluster.membership.view.Layout;
import io.ltq.cluster.membership.view.ShardTable;
import io.ltq.fetch.pod.PodLocator;
import java.util.Arrays;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Revises the shard table once per round and whenever a weight falls, while the cluster is loaded. Each node then owns pods of few origins, so it
 * sends few packets, and a share of the measured requests that fits its speed. See journal/origin-affinity.md.
 *
 * <p>Only the supervisor asks for the table, so no other node computes one. Confined to the membership thread, except for {@link #getDemand}.
 */
public final class ShardPlanner {
    public static final int SAMPLES_PER_ROUND = 7;

    /** Below this rate, a node's packets cost too little to justify a handover. */
    private static final int MIN_REQUESTS_PER_SAMPLE = 5000;

    /** Keeps the sampling error of a node's share below half of the deviation that it tolerates. */
    private static final int MIN_REQUESTS_PER_MEMBER = 2000;

    /** A larger sample is halved, so that it follows a change of the demand. */
    private static final int MAX_REQUESTS_PER_MEMBER = 32_000;

    /** With fewer origins, hashing already gives each node few connections. */
    private static final int MIN_ORIGIN_COUNT = 8;

    /** For about the time of a restart, the shards of lost nodes stay spread by hashing, so that they move only back. */
    private static final int STABLE_MEMBERSHIP_SAMPLE_COUNT = 60;

    private record Plan(int layoutVersion, Supplier<ShardTable> shards) {}

    private final ShardDemand demand = new ShardDemand();
    private final MemberWeights weights = new MemberWeights();
    private final long[] requestCounts = new long[SHARD_COUNT];
    private int sampledLayoutVersion;
    private long layoutSampleCount;
    private long membershipSampleCount;
    private int roundingOffset;
    private boolean hasDemand;
    private @Nullable Plan plan;

    public ShardDemand getDemand() {
        return demand;
    }

    /**
     * Takes one sample of the members' loads; expected once per second. A change of owners restarts the round, and that
     * round's delays lower a weight only for a stall: they show the takeovers, rerouted requests and empty caches, not the members' speeds.
     */
    public void recordLoads(ClusterView view, Map<Member, MemberLoad> loads) {
        Layout layout = view.layout();
        boolean isSettled = layout.futureShards().equals(layout.shards());
        if (layout.version() != sampledLayoutVersion || !isSettled) {
            sampledLayoutVersion = layout.version();
            layoutSampleCount = 0;
        }
        boolean endsRound = ++layoutSampleCount % SAMPLES_PER_ROUND == 0;
        if (endsRound) {
            endRound(layout);
        }
        membershipSampleCount = weights.updateMembers(layout) ? 0 : membershipSampleCount + 1;
        if (!hasDemand) {
            return;
        }
        boolean isSteady = layoutSampleCount > SAMPLES_PER_ROUND;
        weights.recordLoads(loads, isSteady);
        boolean hasStall = isSettled && weights.decreaseStalledWeights(loads);
        if (hasStall) {
            // Hashing ignores weights, so a stalled member loses its part of a lost zone only if those shards are
            // assigned.
            membershipSampleCount = STABLE_MEMBERSHIP_SAMPLE_COUNT;
        }
        boolean hasDecreased = isSteady && weights.decreaseWeights();
        if (endsRound) {
            // Increases are not urgent, so the nodes of a returning zone share their handovers.
            weights.increaseWeights();
        }
        if (hasStall || hasDecreased || endsRound) {
            planTable(view);
        }
    }

    /** Returns {@code view} with a handover to the last round's table, unless the layout has changed since. */
    public ClusterView planShards(ClusterView view) {
        return plan != null && plan.layoutVersion() == view.layout().version()
                ? view.withFutureShards(plan.shards().get())
                : view;
    }

    private void endRound(Layout layout) {
        boolean isLoaded = demand.drainCounts(requestCounts) >= MIN_REQUESTS_PER_SAMPLE * SAMPLES_PER_ROUND;
        long countPerMember = Arrays.stream(requestCounts).sum()
                / Math.max(1, layout.registrations().size());
        // An existing table is revised at any load: this node runs few queries if it is the slow one.
        hasDemand = countPerMember >= MIN_REQUESTS_PER_MEMBER
                && (isLoaded || !layout.shards().ranges().isEmpty());
        if (countPerMember > MAX_REQUESTS_PER_MEMBER) {
            // Half of the shards round up, so that the counts of 1 keep their weight.
            roundingOffset ^= 1;
            Arrays.setAll(requestCounts, shard -> (requestCounts[shard] + (shard + roundingOffset) % 2) / 2);
        }
    }

    private void planTable(ClusterView view) {
        Layout layout = view.layout();
        Map<String, Double> weightsByNodeId = weights.collectWeightsByNodeId();
        boolean suitsHashing = layout.shards().ranges().isEmpty()
                && weightsByNodeId.values().stream().allMatch(weight -> weight == MemberWeight.FULL_WEIGHT)
                && PodLocator.of(view.policy().policy()).getNamedOriginCount() < MIN_ORIGIN_COUNT;
        if (weightsByNodeId.size() > 1 && !suitsHashing) {
            long[] roundCounts = requestCounts.clone();
            boolean mayAssignAll =
                    layout.shards().ranges().isEmpty() || membershipSampleCount >= STABLE_MEMBERSHIP_SAMPLE_COUNT;
            plan = new Plan(
                    layout.version(),
                    Suppliers.memoize(() -> new ShardAssignment(layout.shards(), roundCounts, weightsByNodeId)
                            .balanceShards(mayAssignAll)));
        }
    }
}
