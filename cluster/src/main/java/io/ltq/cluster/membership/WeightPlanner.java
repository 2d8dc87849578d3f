package io.ltq.cluster.membership;

import static io.ltq.cluster.membership.view.Registration.FULL_WEIGHT;

import io.ltq.cluster.Member;
import io.ltq.cluster.membership.view.ClusterView;
import io.ltq.cluster.membership.view.Registration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.DoubleSummaryStatistics;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Moves weight from the members whose CPU utilization stays above the median to the least utilized ones. Every query
 * needs every owner, so the slowest one bounds the cluster's rate. All changes of a round share one handover. Confined to
 * the membership thread.
 */
final class WeightPlanner {
    static final int SAMPLES_PER_ROUND = 45;

    /** The first samples of a round precede the switch of owners. */
    private static final int IGNORED_SAMPLE_COUNT = 5;

    private static final double HIGH_UTILIZATION = 0.8;
    private static final double LOW_UTILIZATION = 0.6;

    /** More than the effect of one step, so that a member does not alternate between two weights. */
    private static final double TOLERATED_EXCESS = 0.06;

    /** One of the 8 or 9 shards that a member typically owns. */
    private static final int WEIGHT_STEP = 12;

    private static final int MIN_WEIGHT = FULL_WEIGHT - 3 * WEIGHT_STEP;

    private record MemberLoad(int id, int weight, double utilization) {}

    private final Map<Member, DoubleSummaryStatistics> samplesByMember = new HashMap<>();
    private final Map<Integer, Integer> weightsById = new HashMap<>();
    private int sampleCount;

    /** Takes one sample of the members' CPU utilizations; expected once per second. */
    void recordUtilizations(ClusterView view, Map<Member, Float> utilizations) {
        if (++sampleCount > IGNORED_SAMPLE_COUNT) {
            utilizations.forEach((member, utilization) -> samplesByMember
                    .computeIfAbsent(member, key -> new DoubleSummaryStatistics())
                    .accept(utilization));
        }
        if (sampleCount == SAMPLES_PER_ROUND) {
            List<MemberLoad> loads = listLoads(view);
            sampleCount = 0;
            samplesByMember.clear();
            weightsById.clear();
            if (!loads.isEmpty()) {
                adjustWeights(loads);
                restoreTotalWeight(loads);
            }
        }
    }

    /** Returns {@code view} with a handover to the weights of the last round, unless it has them already. */
    ClusterView planWeights(ClusterView view) {
        return view.withFutureWeights(weightsById);
    }

    /** Returns the members that were sampled for most of the round, the least utilized first. */
    private List<MemberLoad> listLoads(ClusterView view) {
        List<MemberLoad> loads = new ArrayList<>();
        for (Registration member : view.listRegistrations()) {
            DoubleSummaryStatistics samples = samplesByMember.get(member.member());
            if (samples != null && samples.getCount() > SAMPLES_PER_ROUND / 2) {
                loads.add(new MemberLoad(member.id(), member.weight(), samples.getAverage()));
            }
        }
        loads.sort(Comparator.comparingDouble(MemberLoad::utilization));
        return loads;
    }

    private void adjustWeights(List<MemberLoad> loads) {
        double median = loads.get((loads.size() - 1) / 2).utilization();
        for (MemberLoad load : loads) {
            if (load.utilization() > Math.max(HIGH_UTILIZATION, median + TOLERATED_EXCESS)) {
                weightsById.put(load.id(), Math.max(MIN_WEIGHT, load.weight() - WEIGHT_STEP));
            } else if (load.weight() < FULL_WEIGHT && load.utilization() < Math.max(LOW_UTILIZATION, median)) {
                weightsById.put(load.id(), load.weight() + WEIGHT_STEP);
            }
        }
    }

    /** Gives the least utilized members one step above the full weight, or takes it back from the most utilized. */
    private void restoreTotalWeight(List<MemberLoad> loads) {
        int surplus = loads.stream()
                .mapToInt(load -> weightsById.getOrDefault(load.id(), load.weight()) - FULL_WEIGHT)
                .sum();
        int direction = -Integer.signum(surplus);
        loads.stream()
                .filter(load -> !weightsById.containsKey(load.id()))
                .filter(load -> surplus < 0 ? load.weight() == FULL_WEIGHT : load.weight() > FULL_WEIGHT)
                .sorted(Comparator.comparingDouble(load -> direction * load.utilization()))
                .limit(Math.abs(surplus) / WEIGHT_STEP)
                .forEach(load -> weightsById.put(load.id(), load.weight() + direction * WEIGHT_STEP));
    }
}
