package io.ltq.cluster.membership;

import io.ltq.cluster.Member;
import io.ltq.cluster.membership.view.ClusterView;
import io.ltq.cluster.membership.view.MemberState;
import io.ltq.cluster.membership.view.ProtocolRange;
import io.ltq.cluster.membership.view.Registration;
import io.ltq.fetch.FetchPolicy;
import java.util.List;

/** Decides whether a node may join. */
record JoinPlanner(Member self, FetchPolicy startupPolicy, MembershipConfig config, ProtocolRange peerProtocols) {
    /**
     * Returns the members that rule out the first join of this process. They may be left over from a crash, so the node
     * waits until each has been removed, or one has renewed its lease.
     */
    List<Registration> listConflicts(ClusterView view) {
        boolean newPolicy = hasNewPolicy(view);
        Registration applicant = createApplicant(MemberState.JOINING);
        return view.listRegistrations().stream()
                .filter(other ->
                        !other.hasAddressOf(self) && (newPolicy || JoinRequest.isIncompatible(applicant, other)))
                .toList();
    }

    /** Returns whether the first join of this process replaces the policy of {@code view}. */
    boolean hasNewPolicy(ClusterView view) {
        return !view.policy().policy().isEquivalentTo(startupPolicy)
                && view.replacedPolicies().stream().noneMatch(startupPolicy::isEquivalentTo);
    }

    /** Returns whether a removed node may return: no process has replaced it, and no member is incompatible. */
    boolean allowsRejoin(ClusterView view) {
        Registration applicant = createApplicant(MemberState.JOINING);
        return view.listRegistrations().stream()
                .noneMatch(other -> other.hasAddressOf(self) || JoinRequest.isIncompatible(applicant, other));
    }

    Registration createApplicant(MemberState state) {
        return new Registration(
                Registration.NO_ID,
                self,
                state,
                config.lease().toNanos(),
                config.getReducedLease().toNanos(),
                config.getMaxInTransitCount(),
                peerProtocols);
    }

    String describeConflict(ClusterView view, Registration conflict) {
        Member other = conflict.member();
        if (other.nodeId().equals(self.nodeId())) {
            return "node id " + self.nodeId() + " is in use by the running node at " + other.url();
        }
        if (conflict.peerProtocols().equals(ProtocolRange.UNPUBLISHED)) {
            return "the running node " + other.nodeId() + " at " + other.url()
                    + " has a release before 0.4.0, whose peer protocol is incompatible with this node's:"
                    + " stop all nodes, then start them with the new release";
        }
        if (!conflict.peerProtocols().overlaps(peerProtocols)) {
            return "this node supports peer protocol " + peerProtocols + ", but the running node " + other.nodeId()
                    + " at " + other.url() + " supports " + conflict.peerProtocols()
                    + ": start a release that has a version in common with all members, or stop all nodes";
        }
        return "the pod options of this node, " + startupPolicy + ", differ from the running cluster's, "
                + view.policy().policy()
                + ": start it with the cluster's options, change those first with PUT /v1/cluster/policy, or stop all nodes";
    }
}
