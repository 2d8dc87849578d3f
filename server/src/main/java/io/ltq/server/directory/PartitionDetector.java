package io.ltq.server.directory;

import io.ltq.cluster.ClusterTimes;
import io.ltq.cluster.membership.Membership;
import java.time.Duration;
import java.util.function.IntSupplier;

/**
 * Detects that this node is cut off from the cluster. Its queries then make no progress but keep sending heartbeats,
 * so they must be abandoned for their clients to resume them elsewhere. Polled by one thread.
 */
public final class PartitionDetector {
    private final Membership membership;
    private final IntSupplier respondingPeerCount;
    private Duration timeWithoutLease = Duration.ZERO;

    public PartitionDetector(Membership membership, IntSupplier respondingPeerCount) {
        this.membership = membership;
        this.respondingPeerCount = respondingPeerCount;
    }

    /** Counts poll intervals and not elapsed time, so that a pause of this process is not taken for a partition. */
    public boolean detectPartition(Duration pollInterval) {
        timeWithoutLease = membership.hasLease() ? Duration.ZERO : timeWithoutLease.plus(pollInterval);
        int memberCount = membership.getMembers().size();
        // The nodes of a zone that is cut off still reach each other.
        boolean peersLost = memberCount > 1 && 2 * (respondingPeerCount.getAsInt() + 1) <= memberCount;
        // An overloaded node gets the time to reconnect. While most members respond, the coordinators may be
        // replacing a silent leader, which suspends every lease and moves no query.
        Duration timeout = peersLost
                ? ClusterTimes.HANDSHAKE_TIMEOUT
                : ClusterTimes.SILENCE_TIMEOUT.plus(ClusterTimes.COORDINATOR_TIMEOUT);
        return timeWithoutLease.compareTo(timeout) >= 0;
    }
}
