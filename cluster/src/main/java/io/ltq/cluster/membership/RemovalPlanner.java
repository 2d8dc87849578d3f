package io.ltq.cluster.membership;

import io.ltq.cluster.membership.FailureDetector.Silence;
import io.ltq.cluster.membership.view.ClusterView;
import io.ltq.cluster.membership.view.ClusterView.LastRenewal;
import io.ltq.cluster.membership.view.Registration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Decides, at one moment, which members of {@code view} the supervisor removes.
 *
 * @param timeoutFactor see {@link FailureDetector#computeTimeoutFactor}
 */
record RemovalPlanner(ClusterView view, int selfId, int timeoutFactor, long nowNanos) {
    /** Returns the removal of all silent members, or null. {@code unreachableIds} are this node's own. */
    @Nullable
    Proposal planSilentRemoval(FailureDetector detector, Set<Integer> unreachableIds) {
        Map<Integer, LastRenewal> renewals = new HashMap<>();
        Map<Integer, Integer> heartbeatVersions = new HashMap<>();
        List<String> reasons = new ArrayList<>();
        for (List<Registration> group : detector.groupSuspectedMembers(view)) {
            Map<Registration, Silence> silences = new HashMap<>();
            for (Registration member : group) {
                Silence silence = detector.findSilence(
                        member.id(), unreachableIds.contains(member.id()), timeoutFactor, nowNanos);
                if (silence != null && member.id() != selfId) {
                    silences.put(member, silence);
                }
            }
            if (silences.size() == group.size()) {
                silences.forEach((member, silence) -> {
                    renewals.put(
                            member.id(), new LastRenewal(silence.lastHeartbeat().heartbeat(), silence.durationNanos()));
                    heartbeatVersions.put(member.id(), silence.lastHeartbeat().version());
                    reasons.add(member.member().nodeId() + " has stopped renewing its lease");
                });
            }
        }
        return reasons.isEmpty() ? null : new Proposal(view.withoutSilentMembers(renewals), heartbeatVersions, reasons);
    }

    @Nullable
    Proposal planPartitionRemoval(PartitionResolver partitions) {
        return planRemoval(
                partitions.chooseMembersToRemove(timeoutFactor, nowNanos), "is partitioned from other members");
    }

    @Nullable
    Proposal planLateRemoval(LateRenewalDetector lateRenewals) {
        return planRemoval(
                view.listRegistrations().stream()
                        .filter(member ->
                                lateRenewals.hasTimedOut(member.id(), timeoutFactor, nowNanos) && member.id() != selfId)
                        .toList(),
                "renews too slowly to keep its lease");
    }

    /**
     * Returns the removal of members that still renew, so their successors wait for a whole lease. Each failure raises the
     * timeout for the next, so only the first is removed until the factor has reached its maximum.
     */
    private @Nullable Proposal planRemoval(List<Registration> failed, String reason) {
        if (failed.isEmpty()) {
            return null;
        }
        List<Registration> removed = timeoutFactor == FailureDetector.MAX_TIMEOUT_FACTOR
                ? failed
                : FailureGroups.groupFailures(view, failed).get(0);
        return new Proposal(
                view.withoutMembers(removed.stream().map(Registration::id).collect(Collectors.toSet())),
                Map.of(),
                removed.stream()
                        .map(member -> member.member().nodeId() + " " + reason)
                        .toList());
    }
}
