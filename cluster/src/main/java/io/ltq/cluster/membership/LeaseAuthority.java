package io.ltq.cluster.membership;

import io.ltq.cluster.membership.view.PermitTable;
import io.ltq.cluster.membership.view.Registration;
import io.ltq.fetch.PermitGrant;
import io.ltq.fetch.SendAuthority;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Combines the lease with the newest view. A view takes permits away at once, and grants permits only after a renewal
 * under its layout. The membership thread writes; any thread reads.
 */
final class LeaseAuthority implements SendAuthority {

    private record Lease(PermitTable table, long expiryNanos) {}

    private final AtomicLong expiryCount = new AtomicLong();
    private volatile PermitTable table;
    private volatile @Nullable Lease lease;
    private boolean revoked;

    /** Before this time, a server may hold an unread request of this process. */
    private volatile long idleFromNanos;

    LeaseAuthority(PermitTable initialTable, long nowNanos) {
        table = initialTable;
        idleFromNanos = nowNanos;
    }

    @Override
    public PermitGrant getPermitGrant(int shard, long nowNanos) {
        Lease currentLease = lease;
        if (currentLease == null || nowNanos - currentLease.expiryNanos() >= 0) {
            return PermitGrant.NONE;
        }
        // The lease's expiry changes only with a renewal, so the event loops seldom write this field.
        long idleNanos = currentLease.expiryNanos() + ARRIVAL_BOUND_NANOS + MAX_SERVER_PAUSE_NANOS;
        if (idleNanos - idleFromNanos > 0) {
            idleFromNanos = idleNanos;
        }
        PermitGrant grant =
                currentLease.table().getGrant(shard, nowNanos).intersectGrant(table.getGrant(shard, nowNanos));
        Registration self = currentLease.table().getSelf();
        return self != null && currentLease.expiryNanos() - nowNanos <= self.reducedLeaseNanos()
                ? grant.limitPermits(grant.maxInTransitCount())
                : grant;
    }

    @Override
    public boolean allowsBuffering(int shard, long nowNanos) {
        Lease currentLease = lease;
        return currentLease != null
                && nowNanos - currentLease.expiryNanos() < MAX_BUFFERING_NANOS
                && currentLease.table().getGrant(shard, nowNanos).permitCount() > 0
                && table.getGrant(shard, nowNanos).permitCount() > 0;
    }

    @Override
    public boolean hasFormerOwners(long nowNanos) {
        return table.getFormerOwners().hasUnreadRequests(nowNanos);
    }

    @Override
    public int countFormerRequests(int shard, long sinceNanos) {
        return table.getFormerOwners().countRequests(shard, sinceNanos);
    }

    /** Returns whether this node's successors need not wait for evidence that servers read. */
    boolean isIdle(long nowNanos) {
        return nowNanos - idleFromNanos >= 0 && !table.getFormerOwners().hasPrunedRequests(nowNanos);
    }

    boolean hasLease(long nowNanos) {
        Lease currentLease = lease;
        return currentLease != null && nowNanos - currentLease.expiryNanos() < 0 && table.getSelf() != null;
    }

    PermitTable getTable() {
        return table;
    }

    void setTable(PermitTable newTable) {
        table = newTable;
    }

    /** Records a renewal that the coordinators accepted under the view of {@code leasedTable}. */
    void extendLease(PermitTable leasedTable, long expiryNanos, long nowNanos) {
        Lease previous = lease;
        if (revoked || (previous != null && expiryNanos - previous.expiryNanos() < 0)) {
            return;
        }
        if (previous != null && nowNanos - previous.expiryNanos() >= 0 && nowNanos - expiryNanos < 0) {
            expiryCount.incrementAndGet();
        }
        lease = new Lease(leasedTable, expiryNanos);
    }

    /** Ends the lease and ignores all later renewals. */
    void revokeLease() {
        revoked = true;
        lease = null;
    }

    long getExpiryCount() {
        return expiryCount.get();
    }
}
