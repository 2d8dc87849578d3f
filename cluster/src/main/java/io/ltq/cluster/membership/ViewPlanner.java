package io.ltq.cluster.membership;

import io.ltq.cluster.membership.FailureDetector.Silence;
import io.ltq.cluster.membership.balance.ShardPlanner;
import io.ltq.cluster.membership.view.ClusterView;
import io.ltq.cluster.membership.view.MemberState;
import io.ltq.cluster.membership.view.PermitTable;
import io.ltq.cluster.membership.view.Registration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Decides, at one moment, what this node does about the other members. The oldest member also maintains the view. */
record ViewPlanner(
        PermitTable table,
        FailureDetector detector,
        LateRenewalDetector lateRenewals,
        PartitionResolver partitions,
        long nowNanos) {
    /** While all is well, a member reads only this many heartbeats, so that the load grows linearly with the cluster. */
    private static final int MONITORED_MEMBER_COUNT = 3;

    /**
     * A view to write.
     *
     * @param expectedHeartbeatVersions by registration id, the heartbeats that must not have changed
     * @param removalReasons one description per removed member
     */
    record Proposal(ClusterView view, Map<Integer, Integer> expectedHeartbeatVersions, List<String> removalReasons) {
        Proposal(ClusterView view) {
            this(view, Map.of(), List.of());
        }
    }

    /** Returns the registrations whose heartbeats this node needs; with {@code includesMonitors}, also those that read its own. */
    List<Integer> selectMonitoredIds(boolean includesMonitors) {
        ClusterView view = table.getView();
        List<Integer> ids = view.listRegistrationIds();
        Registration self = table.getSelf();
        if (self == null
                || detector.hasOverdueMember()
                || lateRenewals.hasLateMember()
                || !partitions.getUnreachableIds(view, nowNanos).isEmpty()
                || (isOldestMember() && view.awaitsAcknowledgement())) {
            return ids;
        }
        int selfIndex = ids.indexOf(self.id());
        return IntStream.rangeClosed(includesMonitors ? -MONITORED_MEMBER_COUNT : 1, MONITORED_MEMBER_COUNT)
                .mapToObj(distance -> ids.get(Math.floorMod(selfIndex + distance, ids.size())))
                .distinct()
                .toList();
    }

    /** Returns the removal of all silent members, else of one partitioned or late member, else null. */
    @Nullable
    Proposal planRemoval() {
        Proposal proposal = planSilentMemberRemoval();
        if (!proposal.removalReasons().isEmpty()) {
            return proposal;
        }
        if (table.getSelf() == null) {
            return null;
        }
        Proposal partitionRemoval = planPartitionedMemberRemoval();
        return partitionRemoval != null ? partitionRemoval : planLateMemberRemoval();
    }

    /** Returns the view with handovers advanced, obsolete history dropped and a new shard table applied. */
    ClusterView planMaintenance(ShardPlanner shardPlanner) {
        if (!isOldestMember()) {
            return table.getView();
        }
        ClusterView view = table.pruneView(nowNanos).withAcknowledgements(detector.getCurrentHeartbeats());
        if (!table.isHandoverStageComplete(nowNanos)) {
            return view;
        }
        ClusterView advanced = view.withAdvancedHandovers();
        return advanced.equals(view) ? shardPlanner.planShards(view) : advanced;
    }

    private Proposal planSilentMemberRemoval() {
        ClusterView view = table.getView();
        // All members close their connections with a removed node, which says nothing about them.
        Set<Integer> unreachableIds = table.getSelf() == null ? Set.of() : partitions.getUnreachableIds(view, nowNanos);
        Map<Integer, Integer> heartbeatVersions = new HashMap<>();
        List<String> reasons = new ArrayList<>();
        for (Registration registration : table.getView().listRegistrations()) {
            int id = registration.id();
            Silence silence = detector.findSilence(id, unreachableIds.contains(id), nowNanos);
            if (silence != null && !registration.equals(table.getSelf())) {
                view = view.withoutSilentMember(id, silence.lastHeartbeat().heartbeat(), silence.durationNanos());
                heartbeatVersions.put(id, silence.lastHeartbeat().version());
                reasons.add(registration.member().nodeId() + " has stopped renewing its lease");
            }
        }
        return new Proposal(view, heartbeatVersions, reasons);
    }

    private @Nullable Proposal planPartitionedMemberRemoval() {
        ClusterView view = table.getView();
        return partitions
                .chooseMemberToRemove(
                        view, detector.getCurrentHeartbeats(), detector.getTimeoutFactor(nowNanos), nowNanos)
                .map(registration -> createRemoval(registration, "is partitioned from other members"))
                .orElse(null);
    }

    private @Nullable Proposal planLateMemberRemoval() {
        int timeoutFactor = detector.getTimeoutFactor(nowNanos);
        return table.getView().listRegistrations().stream()
                .filter(registration -> lateRenewals.hasTimedOut(registration.id(), timeoutFactor, nowNanos)
                        && !registration.equals(table.getSelf()))
                .findFirst()
                .map(registration -> createRemoval(registration, "renews too slowly to keep its lease"))
                .orElse(null);
    }

    /** Returns the removal of a member that still renews, so its successors wait for a whole lease. */
    private Proposal createRemoval(Registration registration, String reason) {
        return new Proposal(
                table.getView().withoutMember(registration.id()),
                Map.of(),
                List.of(registration.member().nodeId() + " " + reason));
    }

    /** Prefers a member that has not drained, because only one that runs queries samples the demand for shards. */
    private boolean isOldestMember() {
        return table.getView().listRegistrations().stream()
                .min(Comparator.comparing((Registration member) -> member.state() == MemberState.DRAINED)
                        .thenComparingInt(Registration::id))
                .filter(oldest -> oldest.equals(table.getSelf()))
                .isPresent();
    }
}
