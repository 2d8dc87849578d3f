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
    private Map<Member, MemberWeight> weightsByMember = new HashMap<>();

    /** Adds the active members of {@code layout} that are new, and forgets all others. */
    void updateMembers(Layout layout) {
        Map<Member, MemberWeight> updated = new LinkedHashMap<>();
        for (Registration registration : layout.registrations()) {
            if (registration.state() == MemberState.ACTIVE) {
                Member member = registration.member();
                MemberWeight weight = weightsByMember.get(member);
                updated.put(member, weight != null ? weight : createWeight(member, layout.shards()));
            }
        }
        weightsByMember = updated;
    }

    void recordLoads(Map<Member, MemberLoad> loads) {
        MemberLoad median = new MemberLoad(
                computeMedian(loads, MemberLoad::utilization), computeMedian(loads, MemberLoad::delaySeconds));
        loads.forEach((member, load) -> {
            MemberWeight weight = weightsByMember.get(member);
            if (weight != null) {
                weight.recordLoad(load, median);
            }
        });
    }

    /** Returns whether any weight has changed. */
    boolean adjustWeights() {
        boolean hasChanged = false;
        for (MemberWeight weight : weightsByMember.values()) {
            hasChanged |= weight.adjustWeight(weightsByMember.size());
        }
        return hasChanged;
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

    private static double computeMedian(Map<Member, MemberLoad> loads, ToDoubleFunction<MemberLoad> field) {
        return Medians.computeLowerMedian(loads.values().stream().mapToDouble(field));
    }
}
