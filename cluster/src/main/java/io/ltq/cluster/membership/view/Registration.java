package io.ltq.cluster.membership.view;

import io.ltq.cluster.Member;
import io.ltq.fetch.SendAuthority;

/**
 * One uninterrupted period of membership. It carries the member's own settings, so that nodes need not agree on them.
 *
 * @param id unique in the cluster; a process that rejoins gets a new one
 * @param maxInTransitCount the member's {@link SendAuthority#getMaxInTransitCount}
 * @param weight the member's relative share of the origin shards
 * @param futureWeight its weight after the present handover
 */
public record Registration(
        int id,
        Member member,
        MemberState state,
        long leaseNanos,
        int maxInTransitCount,
        int weight,
        int futureWeight) {
    public static final int FULL_WEIGHT = 100;

    public Registration {
        // A view stored by version 0.1.0 lacks these values.
        maxInTransitCount = maxInTransitCount == 0 ? SendAuthority.POD_PERMIT_COUNT : maxInTransitCount;
        weight = weight == 0 ? FULL_WEIGHT : weight;
        futureWeight = futureWeight == 0 ? FULL_WEIGHT : futureWeight;
    }

    Registration(int id, Member member, MemberState state, long leaseNanos, int maxInTransitCount) {
        this(id, member, state, leaseNanos, maxInTransitCount, FULL_WEIGHT, FULL_WEIGHT);
    }

    /** Returns whether {@code other} listens on this member's peer port, which two running processes cannot do. */
    public boolean hasAddressOf(Member other) {
        return member.host().equals(other.host()) && member.peerPort() == other.peerPort();
    }

    Registration withState(MemberState newState) {
        return new Registration(id, member, newState, leaseNanos, maxInTransitCount, weight, futureWeight);
    }

    Registration withMaxInTransitCount(int count) {
        return new Registration(id, member, state, leaseNanos, count, weight, futureWeight);
    }

    Registration withFutureWeight(int newWeight) {
        return new Registration(id, member, state, leaseNanos, maxInTransitCount, weight, newWeight);
    }

    Registration withCompletedHandover() {
        return new Registration(
                id, member, state.getStateAfterHandover(), leaseNanos, maxInTransitCount, futureWeight, futureWeight);
    }
}
