package io.ltq.cluster.membership.view;

import static java.util.Objects.requireNonNullElse;

import io.ltq.cluster.Member;
import io.ltq.fetch.PermitGrant;

/**
 * One uninterrupted period of membership. It carries the member's own settings, so that nodes need not agree on them.
 *
 * @param id unique in the cluster and ascending in the order of joining; a process that rejoins gets a new one
 * @param reducedLeaseNanos the last part of each lease, in which the member uses at most {@code maxInTransitCount} permits
 * @param maxInTransitCount the member's {@link PermitGrant#maxInTransitCount} outside a handover
 */
public record Registration(
        int id,
        Member member,
        MemberState state,
        long leaseNanos,
        long reducedLeaseNanos,
        int maxInTransitCount,
        ProtocolRange peerProtocols) {
    /** The id of a node that is not a member. */
    public static final int NO_ID = -1;

    /** A view of format 1 or 2 has no {@code peerProtocols}. */
    public Registration {
        peerProtocols = requireNonNullElse(peerProtocols, ProtocolRange.UNPUBLISHED);
    }

    /** Returns whether {@code other} listens on this member's peer port, which two running processes cannot do. */
    public boolean hasAddressOf(Member other) {
        return member.peerPort() == other.peerPort() && member.host().equals(other.host());
    }

    Registration withId(int newId) {
        return new Registration(newId, member, state, leaseNanos, reducedLeaseNanos, maxInTransitCount, peerProtocols);
    }

    Registration withState(MemberState newState) {
        return new Registration(id, member, newState, leaseNanos, reducedLeaseNanos, maxInTransitCount, peerProtocols);
    }
}
