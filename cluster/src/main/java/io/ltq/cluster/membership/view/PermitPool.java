package io.ltq.cluster.membership.view;

import static io.ltq.fetch.SendAuthority.POD_PERMIT_COUNT;

import io.ltq.fetch.PermitGrant;

/**
 * A fixed part of each pod's permits, which passes from holder to holder independently of the other part. Each part keeps its
 * own limit, so their sum keeps the pod's, whichever members are alive. See journal/second-sender.md.
 */
public enum PermitPool {
    /** The owner's, in a cluster without second senders. */
    WHOLE(POD_PERMIT_COUNT, POD_PERMIT_COUNT),
    /** The owner's, beside {@link #SECOND}. Both leave a standby permit, with which a successor learns that a server reads. */
    FIRST(7, 6),
    SECOND(3, 2);

    private final int permitCount;
    private final int maxInTransitCount;

    PermitPool(int permitCount, int maxInTransitCount) {
        this.permitCount = permitCount;
        this.maxInTransitCount = maxInTransitCount;
    }

    public int getPermitCount() {
        return permitCount;
    }

    /** Returns what {@code holder} is allocated outside a handover. */
    PermitGrant getGrant(Registration holder) {
        return PermitGrant.of(permitCount, Math.min(maxInTransitCount, holder.maxInTransitCount()));
    }
}
