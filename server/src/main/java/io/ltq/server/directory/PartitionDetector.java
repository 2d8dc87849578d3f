package io.ltq.server.directory;

import io.ltq.cluster.membership.Membership;
import java.time.Duration;
import java.util.function.BooleanSupplier;

/**
 * Detects that this node is cut off from the cluster. Its queries then make no progress but keep sending heartbeats,
 * so they must be abandoned for their clients to resume them elsewhere. Polled by one thread.
 */
public final class PartitionDetector {
    /** Longer than a coordinator election, which suspends the lease of every node and moves no query. */
    private static final Duration LEASE_TIMEOUT = Duration.ofSeconds(8);

    /** Long enough for an overloaded node to reconnect and rejoin, since its queries would all traverse again. */
    private static final Duration LEASE_TIMEOUT_WITHOUT_PEERS = Duration.ofSeconds(5);

    private final Membership membership;
    private final BooleanSupplier peersResponding;
    private Duration timeWithoutLease = Duration.ZERO;

    public PartitionDetector(Membership membership, BooleanSupplier peersResponding) {
        this.membership = membership;
        this.peersResponding = peersResponding;
    }

    /** Counts poll intervals and not elapsed time, so that a pause of this process is not taken for a partition. */
    public boolean detectPartition(Duration pollInterval) {
        timeWithoutLease = membership.hasLease() ? Duration.ZERO : timeWithoutLease.plus(pollInterval);
        boolean peersLost = membership.getMembers().size() > 1 && !peersResponding.getAsBoolean();
        return timeWithoutLease.compareTo(peersLost ? LEASE_TIMEOUT_WITHOUT_PEERS : LEASE_TIMEOUT) >= 0;
    }
}
