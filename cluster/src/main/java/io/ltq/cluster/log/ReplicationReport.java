package io.ltq.cluster.log;

import com.google.common.collect.Sets;
import io.ltq.cluster.log.ledger.CopyInspector;
import io.ltq.cluster.log.ledger.LedgerClient;
import io.ltq.cluster.log.metadata.Registration;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.apache.bookkeeper.net.BookieId;

/**
 * The state of the copies of all ledgers in the cluster at one moment.
 *
 * @param underReplicatedLedgerCount the ledgers that have fewer complete copies on live bookies than the configured copy count
 * @param writableNodeIds the nodes whose bookies accept new ledgers
 * @param requiredNodeIds the nodes without which an existing or a new ledger would lack an acknowledgement quorum
 */
public record ReplicationReport(
        int ledgerCount, int underReplicatedLedgerCount, Set<String> writableNodeIds, Set<String> requiredNodeIds) {
    public boolean isSafeToStop(String nodeId) {
        return !requiredNodeIds.contains(nodeId);
    }

    /**
     * Counts only the complete copies on {@code liveBookies}: a registration outlasts a crash until its session expires.
     *
     * @param fragmentsByLedger has an element for each ledger, which is empty if the ledger needs no copies
     */
    static ReplicationReport of(
            List<List<CopyInspector.Fragment>> fragmentsByLedger,
            Collection<Registration> registrations,
            Set<BookieId> liveBookies,
            int copyCount) {
        int ackQuorumSize = LedgerClient.getAckQuorumSize(copyCount);
        Set<String> liveNodeIds = selectNodeIds(registrations, node -> liveBookies.contains(node.bookieId()));
        Set<String> writableNodeIds = selectNodeIds(registrations, Registration::isWritable);
        Set<String> requiredNodeIds = new HashSet<>(selectRequiredNodeIds(writableNodeIds, liveNodeIds, ackQuorumSize));
        int underReplicatedCount = 0;
        for (List<CopyInspector.Fragment> fragments : fragmentsByLedger) {
            for (CopyInspector.Fragment fragment : fragments) {
                requiredNodeIds.addAll(selectRequiredNodeIds(
                        selectNodeIds(registrations, node -> fragment.ensemble().contains(node.bookieId())),
                        selectNodeIds(
                                registrations, node -> fragment.completeCopies().contains(node.bookieId())),
                        ackQuorumSize));
            }
            if (fragments.stream()
                    .anyMatch(fragment -> fragment.completeCopies().size() < copyCount)) {
                underReplicatedCount++;
            }
        }
        return new ReplicationReport(
                fragmentsByLedger.size(),
                underReplicatedCount,
                Set.copyOf(Sets.intersection(writableNodeIds, liveNodeIds)),
                Set.copyOf(requiredNodeIds));
    }

    /** Returns the {@code holders} without which fewer than {@code ackQuorumSize} live ones remain. */
    private static Set<String> selectRequiredNodeIds(Set<String> holders, Set<String> liveNodeIds, int ackQuorumSize) {
        int liveCount = Sets.intersection(holders, liveNodeIds).size();
        return Sets.filter(holders, nodeId -> liveCount - (liveNodeIds.contains(nodeId) ? 1 : 0) < ackQuorumSize);
    }

    private static Set<String> selectNodeIds(Collection<Registration> registrations, Predicate<Registration> filter) {
        return registrations.stream().filter(filter).map(Registration::nodeId).collect(Collectors.toUnmodifiableSet());
    }
}
