package io.ltq.cluster.membership;

import io.ltq.cluster.ClusterTimes;
import io.ltq.fetch.SendAuthority;
import java.time.Duration;

/**
 * One node's timing settings; the nodes of a cluster may differ in them.
 *
 * @param lease how long a node may send after it began a renewal; its pods fail over 1 s after half of that
 * @param removalTimeout how long a member whose connections are still open may be silent before it is removed
 * @param standbyPermitCount the permits of each pod that this node never has in transit together with the others, so
 *     that its successor can use them without waiting for the arrival bound. See journal/pod-permits.md.
 */
public record MembershipConfig(Duration lease, Duration removalTimeout, int standbyPermitCount) {
    public static final MembershipConfig DEFAULT =
            new MembershipConfig(Duration.ofMillis(800), Duration.ofMillis(1500), 3);

    private static final int RENEWALS_PER_LEASE = 4;
    private static final int MAX_STANDBY_PERMIT_COUNT = SendAuthority.POD_PERMIT_COUNT / 2;

    public MembershipConfig {
        // A shorter lease would end between two checks of the peers.
        if (lease.compareTo(ClusterTimes.TICK_INTERVAL) < 0) {
            throw new IllegalArgumentException("the lease must be at least " + ClusterTimes.TICK_INTERVAL.toMillis()
                    + " ms, got " + lease.toMillis());
        }
        if (removalTimeout.compareTo(lease) < 0) {
            throw new IllegalArgumentException("the removal timeout must be at least the lease of " + lease.toMillis()
                    + " ms, got " + removalTimeout.toMillis());
        }
        if (standbyPermitCount < 0 || standbyPermitCount > MAX_STANDBY_PERMIT_COUNT) {
            throw new IllegalArgumentException("the standby permit count must be in [0, " + MAX_STANDBY_PERMIT_COUNT
                    + "], got " + standbyPermitCount);
        }
    }

    int getMaxInTransitCount() {
        return SendAuthority.POD_PERMIT_COUNT - standbyPermitCount;
    }

    /** Returns the last part of a lease, which a node reaches only after a missed renewal. It then uses no standby permit. */
    Duration getReducedLease() {
        return lease.dividedBy(2);
    }

    Duration getRenewalInterval() {
        return lease.dividedBy(RENEWALS_PER_LEASE);
    }
}
