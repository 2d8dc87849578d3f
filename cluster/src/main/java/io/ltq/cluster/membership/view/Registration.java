package io.ltq.cluster.membership.view;

import io.ltq.cluster.Member;
import io.ltq.fetch.PermitGrant;

/**
 * One uninterrupted period of membership. It carries the member's own settings, so that nodes need not agree on them.
 *
 * @param id unique in the cluster; a process that rejoins gets a new one
 * @param reducedLeaseNanos the last part of each lease, in which the member uses at most {@code maxInTransitCount} permits
 * @param maxInTransitCount the member's {@link PermitGrant#maxInTransitCount} outside a handover
 */
public record Registration(
        int id, Member member, MemberState state, long leaseNanos, long reducedLeaseNanos, int maxInTransitCount) {
    /** Returns whether {@code other} listens on this member's peer port, which two running processes cannot do. */
    public boolean hasAddressOf(Member other) {
        return member.host().equals(other.host()) && member.peerPort() == other.peerPort();
    }

    Registration withState(MemberState newState) {
        return new Registration(id, member, newState, leaseNanos, reducedLeaseNanos, maxInTransitCount);
    }
}
