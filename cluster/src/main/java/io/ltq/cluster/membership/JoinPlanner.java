package io.ltq.cluster.membership;

import io.ltq.cluster.Member;
import io.ltq.cluster.membership.view.ClusterView;
import io.ltq.cluster.membership.view.MemberState;
import io.ltq.cluster.membership.view.Registration;
import io.ltq.fetch.FetchPolicy;
import java.util.List;

/** Decides whether a node may join. Its methods return the view unchanged while the node has to wait. */
record JoinPlanner(Member self, FetchPolicy startupPolicy, MembershipConfig config) {
    /**
     * Plans the first join of this process. A member that conflicts with it may be left over from a crash, so the node
     * waits until that member has either been removed or has renewed its lease.
     *
     * @throws IllegalStateException if a running member has the same node id or another policy
     */
    ClusterView planFirstJoin(ClusterView view, FailureDetector detector) {
        List<Registration> others = view.listRegistrations().stream()
                .filter(other -> !other.hasAddressOf(self))
                .toList();
        boolean newPolicy = !view.policy().policy().isEquivalentTo(startupPolicy)
                && view.replacedPolicies().stream().noneMatch(startupPolicy::isEquivalentTo);
        List<Registration> conflicts = others.stream()
                .filter(other -> newPolicy || hasOwnNodeId(other))
                .toList();
        for (Registration conflict : conflicts) {
            if (detector.hasRenewed(conflict.id())) {
                throw new IllegalStateException(describeConflict(view, conflict));
            }
        }
        if (!conflicts.isEmpty()) {
            return view;
        }
        return addSelf(newPolicy ? view.withStartupPolicy(startupPolicy) : view, MemberState.JOINING);
    }

    /** Plans the return of a removed node, unless another process has replaced it. */
    ClusterView planRejoin(ClusterView view, MemberState state) {
        boolean replaced =
                view.listRegistrations().stream().anyMatch(other -> hasOwnNodeId(other) || other.hasAddressOf(self));
        return replaced ? view : addSelf(view, state);
    }

    private ClusterView addSelf(ClusterView view, MemberState state) {
        return view.withMember(
                self,
                state,
                config.lease().toNanos(),
                config.getReducedLease().toNanos(),
                config.getMaxInTransitCount());
    }

    private boolean hasOwnNodeId(Registration other) {
        return other.member().nodeId().equals(self.nodeId());
    }

    private String describeConflict(ClusterView view, Registration conflict) {
        if (hasOwnNodeId(conflict)) {
            return "node id " + self.nodeId() + " is in use by the running node at "
                    + conflict.member().url();
        }
        return "the pod options of this node, " + startupPolicy + ", differ from the running cluster's, "
                + view.policy().policy()
                + ": start it with the cluster's options, change those first with PUT /v1/cluster/policy, or stop all nodes";
    }
}
