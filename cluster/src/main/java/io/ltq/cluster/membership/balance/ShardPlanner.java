package io.ltq.cluster.membership.balance;

import static io.ltq.fetch.SendAuthority.SHARD_COUNT;

import io.ltq.cluster.Member;
import io.ltq.cluster.membership.view.ClusterView;
import io.ltq.cluster.membership.view.Layout;
import io.ltq.cluster.membership.view.MemberState;
import io.ltq.cluster.membership.view.ShardTable;
import io.ltq.fetch.pod.PodLocator;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Revises the shard table once per round, while the cluster is loaded. Each node then owns pods of few origins, so it
 * sends few packets, and a share of the measured requests that fits its speed. See journal/origin-affinity.md.
 *
 * <p>Only the oldest member's plan is applied. Confined to the membership thread, except for {@link #getDemand}.
 */
public final class ShardPlanner {
    public static final int SAMPLES_PER_ROUND = 15;

    /** Below this rate, a node's packets cost too little to justify a handover. */
    private static final int MIN_REQUESTS_PER_SAMPLE = 5000;

    /** Keeps the sampling error of a node's share at about a fifth of the deviation that it tolerates. */
    private static final int MIN_REQUESTS_PER_MEMBER = 8000;

    /** With fewer origins, hashing already gives each node few connections. */
    private static final int MIN_ORIGIN_COUNT = 8;

    private record Plan(int layoutVersion, ShardTable shards) {}

    private final ShardDemand demand = new ShardDemand();
    private final MemberWeights weights = new MemberWeights();
    private final long[] requestCounts = new long[SHARD_COUNT];
    private int sampledLayoutVersion;
    private int sampleCount;
    private @Nullable Plan plan;

    public ShardDemand getDemand() {
        return demand;
    }

    /** Takes one sample of the members' CPU utilizations; expected once per second. A change of owners restarts the round. */
    public void recordUtilizations(ClusterView view, Map<Member, Float> utilizations) {
        if (view.layout().version() != sampledLayoutVersion) {
            sampledLayoutVersion = view.layout().version();
            sampleCount = 0;
            weights.discardSamples();
            demand.drainCounts(requestCounts);
            Arrays.fill(requestCounts, 0);
        }
        utilizations.forEach((member, utilization) -> weights.recordUtilization(member.nodeId(), utilization));
        if (++sampleCount == SAMPLES_PER_ROUND) {
            sampleCount = 0;
            endRound(view);
        }
    }

    /** Returns {@code view} with a handover to the last round's table, unless the layout has changed since. */
    public ClusterView planShards(ClusterView view) {
        return plan != null && plan.layoutVersion() == view.layout().version()
                ? view.withFutureShards(plan.shards())
                : view;
    }

    private void endRound(ClusterView view) {
        Layout layout = view.layout();
        if (demand.drainCounts(requestCounts) < MIN_REQUESTS_PER_SAMPLE * SAMPLES_PER_ROUND) {
            weights.discardSamples();
        } else if (Arrays.stream(requestCounts).sum()
                < (long) MIN_REQUESTS_PER_MEMBER * layout.registrations().size()) {
            return;
        } else {
            weights.adjustWeights();
            planTable(view);
        }
        Arrays.fill(requestCounts, 0);
    }

    private void planTable(ClusterView view) {
        Layout layout = view.layout();
        Map<String, Double> weightsByNodeId = new LinkedHashMap<>();
        layout.registrations().stream()
                .filter(registration -> registration.state() == MemberState.ACTIVE)
                .map(registration -> registration.member().nodeId())
                .forEach(nodeId -> weightsByNodeId.put(nodeId, weights.getWeight(nodeId)));
        boolean suitsHashing = layout.shards().ranges().isEmpty()
                && weights.areAllFull()
                && PodLocator.of(view.policy().policy()).getNamedOriginCount() < MIN_ORIGIN_COUNT;
        if (weightsByNodeId.size() > 1 && !suitsHashing) {
            ShardTable shards = new ShardAssignment(layout.shards(), requestCounts, weightsByNodeId).balanceShards();
            plan = new Plan(layout.version(), shards);
        }
    }
}
