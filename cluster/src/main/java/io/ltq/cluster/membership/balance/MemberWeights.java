package io.ltq.cluster.membership.balance;

import io.ltq.cluster.Member;
import io.ltq.cluster.membership.view.Layout;
import io.ltq.cluster.membership.view.MemberState;
import io.ltq.cluster.membership.view.Registration;
import io.ltq.cluster.membership.view.ShardTable;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.ToDoubleFunction;

/** The {@link MemberWeight} of each active member. A restarted node is a new member. */
final class MemberWeights {
    /**
     * Below this mean, only a stalled member's weight falls, so a full share stays within about 1.2 times an equal one. That suffices for a quarter
     * of the members at half speed. If more are behind, the cluster is overloaded, and moving shards would overload the rest.
     */
    private static final double MIN_MEAN_WEIGHT = 0.85;

    private Map<Member, MemberWeight> weightsByMember = new HashMap<>();

    /** Adds the active members of {@code layout} that are new, forgets all others, and returns whether any changed. */
    boolean updateMembers(Layout layout) {
        Map<Member, MemberWeight> updated = new LinkedHashMap<>();
        for (Registration registration : layout.registrations()) {
            if (registration.state() == MemberState.ACTIVE) {
                Member member = registration.member();
                MemberWeight weight = weightsByMember.get(member);
                updated.put(member, weight != null ? weight : createWeight(member, layout.shards()));
            }
        }
        boolean hasChanged = !updated.keySet().equals(weightsByMember.keySet());
        weightsByMember = updated;
        return hasChanged;
    }

    /** The loads count toward decreases only if {@code isSteady}. */
    void recordLoads(Map<Member, MemberLoad> loads, boolean isSteady) {
        MemberLoad median = computeMedianLoad(loads);
        double meanWeight = computeMeanWeight();
        loads.forEach((member, load) -> {
            MemberWeight weight = weightsByMember.get(member);
            if (weight != null) {
                weight.recordRoom(load, median);
                if (isSteady) {
                    weight.recordDelay(load, median, meanWeight);
                }
            }
        });
    }

    /** Lowers the weights of the members that {@code loads} prove to be stalled, and returns whether there is any. */
    boolean decreaseStalledWeights(Map<Member, MemberLoad> loads) {
        MemberLoad median = computeMedianLoad(loads);
        boolean hasStall = false;
        for (Map.Entry<Member, MemberLoad> entry : loads.entrySet()) {
            MemberWeight weight = weightsByMember.get(entry.getKey());
            if (weight != null && weight.detectStall(entry.getValue(), median)) {
                weight.decreaseWeight(weightsByMember.size());
                hasStall = true;
            }
        }
        return hasStall;
    }

    /** Returns whether any weight has changed. */
    boolean decreaseWeights() {
        boolean hasChanged = false;
        for (MemberWeight weight : weightsByMember.values()) {
            if (weight.isDurablyBehind() && computeMeanWeight() >= MIN_MEAN_WEIGHT) {
                hasChanged |= weight.decreaseWeight(weightsByMember.size());
            }
        }
        return hasChanged;
    }

    void increaseWeights() {
        weightsByMember.values().forEach(MemberWeight::increaseIfKeepingUp);
    }

    /** Returns the weights in the order of joining. */
    Map<String, Double> collectWeightsByNodeId() {
        Map<String, Double> weights = new LinkedHashMap<>();
        weightsByMember.forEach((member, weight) -> weights.put(member.nodeId(), weight.getWeight()));
        return weights;
    }

    /** A member that {@code shards} names, or any without a table, has its share already. */
    private static MemberWeight createWeight(Member member, ShardTable shards) {
        boolean hasShare = shards.ranges().isEmpty()
                || shards.ranges().stream().anyMatch(range -> range.nodeId().equals(member.nodeId()));
        return new MemberWeight(hasShare ? MemberWeight.FULL_WEIGHT : MemberWeight.INITIAL_WEIGHT);
    }

    private double computeMeanWeight() {
        return weightsByMember.values().stream()
                .mapToDouble(MemberWeight::getWeight)
                .average()
                .orElse(MemberWeight.FULL_WEIGHT);
    }

    private static MemberLoad computeMedianLoad(Map<Member, MemberLoad> loads) {
        return new MemberLoad(
                computeMedian(loads, MemberLoad::utilization), computeMedian(loads, MemberLoad::delaySeconds));
    }

    private static double computeMedian(Map<Member, MemberLoad> loads, ToDoubleFunction<MemberLoad> field) {
        return Medians.computeLowerMedian(loads.values().stream().mapToDouble(field));
    }
}
