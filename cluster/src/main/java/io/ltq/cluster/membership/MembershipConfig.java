package io.ltq.cluster.membership;

import io.ltq.fetch.SendAuthority;
import java.time.Duration;

/**
 * One node's timing settings; the nodes of a cluster may differ in them.
 *
 * @param lease how long a node may send after it began a renewal; its pods fail over 1.5 s after that
 * @param removalTimeout how long a member whose connections are still open may be silent before it is removed
 * @param standbyPermitCount permits of each pod reserved for the next owner, which can then use them as
 *     soon as a crashed owner is removed, 0.5 to 1.6 s earlier. Off (0) by default because every pod loses that share of
 *     its rate at all times; turn it on if no pod runs near its limit and visits are short. See journal/failover.md.
 */
public record MembershipConfig(Duration lease, Duration removalTimeout, int standbyPermitCount) {
    public static final MembershipConfig DEFAULT =
            new MembershipConfig(Duration.ofMillis(500), Duration.ofMillis(1500), 0);

    private static final int MIN_LEASE_MS = 100;
    private static final int RENEWALS_PER_LEASE = 4;
    private static final int MAX_STANDBY_PERMIT_COUNT = SendAuthority.POD_PERMIT_COUNT / 2;

    public MembershipConfig {
        if (lease.toMillis() < MIN_LEASE_MS) {
            throw new IllegalArgumentException(
                    "the lease must be at least " + MIN_LEASE_MS + " ms, got " + lease.toMillis());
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

    Duration getRenewalInterval() {
        return lease.dividedBy(RENEWALS_PER_LEASE);
    }
}
