package io.ltq.cluster.coordinator;

import java.util.Comparator;

/**
 * How far a coordinator's transaction log reaches, and whether it takes part in elections.
 *
 * @param zxid the id of the last transaction; -1 for an emptied data directory
 */
public record ReplicaStatus(long epoch, long zxid, boolean voting) {
    /** The order in which ZooKeeper's election prefers leaders, the last being the best. */
    static final Comparator<ReplicaStatus> LOG_ORDER =
            Comparator.comparingLong(ReplicaStatus::epoch).thenComparingLong(ReplicaStatus::zxid);

    boolean isBehind(ReplicaStatus other) {
        return LOG_ORDER.compare(this, other) < 0;
    }
}
