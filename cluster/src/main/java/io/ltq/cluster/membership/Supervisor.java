package io.ltq.cluster.membership;

import io.ltq.cluster.membership.ClusterStore.StoredHeartbeat;
import io.ltq.cluster.membership.balance.ShardPlanner;
import io.ltq.cluster.membership.view.ClusterView;
import io.ltq.cluster.membership.view.Heartbeat;
import io.ltq.cluster.membership.view.MemberState;
import io.ltq.cluster.membership.view.PermitTable;
import io.ltq.cluster.membership.view.Registration;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The role of the node that reads all heartbeats and changes the view for all members: it removes the failed ones, grants
 * the requests to join, drain and stop in batches, and advances handovers. Every node has an instance per cluster id, which
 * is active as {@link SuccessionOrder} describes. Several active ones only compete in the compare-and-set of the view.
 *
 * <p>Confined to the membership thread. See journal/supervisor.md.
 */
final class Supervisor {
    /** A new layout costs every node time in proportion to the members, so the interval between batches grows with them. */
    private static final Duration BATCH_INTERVAL_PER_MEMBER = Duration.ofMillis(6);

    private final FailureDetector detector;
    private final LateRenewalDetector lateRenewals;
    private final PartitionResolver partitions;
    private final ShardPlanner shardPlanner;
    private long nextBatchNanos;

    /** The layout on which the last batch was planned. While it is current, that batch has not been stored. */
    private int batchLayoutVersion = -1;

    Supervisor(MembershipConfig config, ShardPlanner shardPlanner, long nowNanos) {
        this.detector = new FailureDetector(config, nowNanos);
        this.lateRenewals = new LateRenewalDetector(config, nowNanos);
        this.partitions = new PartitionResolver(config.lease().toNanos());
        this.shardPlanner = shardPlanner;
        this.nextBatchNanos = nowNanos;
    }

    FailureDetector getDetector() {
        return detector;
    }

    LateRenewalDetector getLateRenewals() {
        return lateRenewals;
    }

    PartitionResolver getPartitions() {
        return partitions;
    }

    boolean isActive(SuccessionOrder order) {
        return order.isSelfFirst()
                || (findHealthyEarlierId(order).isEmpty()
                        && order.findEarlierId(
                                        detector.getReadIds(), id -> detector.isOverdue(id) || lateRenewals.isLate(id))
                                .isPresent());
    }

    /** Returns the registrations whose heartbeats this node needs next. */
    List<Integer> selectMonitoredIds(SuccessionOrder order) {
        if (isActive(order)) {
            return order.getIds();
        }
        List<Integer> ids = new ArrayList<>(order.listPredecessorIds());
        findHealthyEarlierId(order).ifPresent(ids::add);
        return ids;
    }

    void recordHeartbeats(
            ClusterView view, SuccessionOrder order, Map<Integer, StoredHeartbeat> heartbeats, long nowNanos) {
        detector.recordHeartbeats(order::hasMember, heartbeats, nowNanos);
        Map<Integer, Heartbeat> current = detector.getCurrentHeartbeats();
        lateRenewals.recordHeartbeats(current, order.getIds().size(), nowNanos);
        if (isActive(order)) {
            current.keySet().removeIf(detector::isOverdue);
            partitions.recordHeartbeats(view, current, nowNanos);
        } else {
            partitions.clearReports();
        }
    }

    /**
     * Returns the next view, which may be the present one. It always drops obsolete history, so that no series of other
     * changes can make the view grow.
     *
     * @param joinRequests those that are admissible in the view of {@code table}
     * @param unreachableIds the registrations to which this node has no connection
     */
    Proposal planView(PermitTable table, List<JoinRequest> joinRequests, Set<Integer> unreachableIds, long nowNanos) {
        Map<Integer, Heartbeat> heartbeats = detector.getCurrentHeartbeats();
        Registration self = table.getSelf();
        ClusterView view =
                self == null ? table.getView() : table.pruneView(nowNanos).withAcknowledgements(heartbeats);
        Proposal removal = planRemoval(view, self, unreachableIds, nowNanos);
        if (removal != null) {
            return removal;
        }
        return new Proposal(self == null ? view : planLayout(table, view, joinRequests, heartbeats, nowNanos));
    }

    private @Nullable Proposal planRemoval(
            ClusterView view, @Nullable Registration self, Set<Integer> unreachableIds, long nowNanos) {
        int timeoutFactor = detector.computeTimeoutFactor(view, nowNanos);
        RemovalPlanner planner =
                new RemovalPlanner(view, self == null ? Registration.NO_ID : self.id(), timeoutFactor, nowNanos);
        if (self == null) {
            // All members close their connections with a removed node, which says nothing about them.
            return planner.planSilentRemoval(detector, Set.of());
        }
        Proposal removal = planner.planSilentRemoval(detector, unreachableIds);
        if (removal == null) {
            removal = planner.planPartitionRemoval(partitions);
        }
        return removal != null ? removal : planner.planLateRemoval(lateRenewals);
    }

    private ClusterView planLayout(
            PermitTable table,
            ClusterView view,
            List<JoinRequest> joinRequests,
            Map<Integer, Heartbeat> heartbeats,
            long nowNanos) {
        boolean isStageComplete = table.isHandoverStageComplete(nowNanos);
        ClusterView advanced = isStageComplete ? view.withAdvancedHandovers() : view;
        if (!advanced.equals(view)) {
            return advanced;
        }
        // A change would return the handover to its first stage, a second before its end. A starting cluster has no
        // owner.
        boolean isHandoverEnding = view.layout().permitsSplit()
                && view.listRegistrations().stream().anyMatch(member -> member.state() == MemberState.ACTIVE);
        if (!isHandoverEnding
                && (nowNanos - nextBatchNanos >= 0
                        || batchLayoutVersion == view.layout().version())) {
            ClusterView granted = view.withIntents(heartbeats)
                    .withMembers(
                            joinRequests.stream().map(JoinRequest::applicant).toList());
            if (!granted.equals(view)) {
                nextBatchNanos = nowNanos + view.listRegistrations().size() * BATCH_INTERVAL_PER_MEMBER.toNanos();
                batchLayoutVersion = view.layout().version();
                return granted;
            }
        }
        return isStageComplete ? shardPlanner.planShards(view) : view;
    }

    private OptionalInt findHealthyEarlierId(SuccessionOrder order) {
        return order.findEarlierId(detector.getReadIds(), id -> detector.isRenewing(id) && !lateRenewals.isLate(id));
    }
}
