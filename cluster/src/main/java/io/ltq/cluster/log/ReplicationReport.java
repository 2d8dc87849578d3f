package io.ltq.cluster.log;

import com.google.common.collect.Lists;
import com.google.common.collect.Sets;
import io.ltq.cluster.log.ledger.LedgerClient;
import io.ltq.cluster.log.metadata.Registration;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.apache.bookkeeper.client.api.LedgerMetadata;
import org.apache.bookkeeper.net.BookieId;

/**
 * The state of the copies of all ledgers in the cluster at one moment.
 *
 * @param underReplicatedLedgerCount the ledgers that have fewer live bookies than the configured copy count
 * @param writableNodeIds the nodes whose bookies accept new ledgers
 * @param requiredNodeIds the nodes without which an existing or a new ledger would lack an acknowledgement quorum
 */
public record ReplicationReport(
        int ledgerCount, int underReplicatedLedgerCount, Set<String> writableNodeIds, Set<String> requiredNodeIds) {
    public boolean isSafeToStop(String nodeId) {
        return !requiredNodeIds.contains(nodeId);
    }

    /** Counts only the copies of live processes: a registration outlasts a crash until its session expires. */
    static ReplicationReport of(
            List<LedgerMetadata> ledgers,
            Collection<Registration> registrations,
            Predicate<Registration> isLive,
            int copyCount) {
        int ackQuorumSize = LedgerClient.getAckQuorumSize(copyCount);
        Set<String> liveNodeIds = selectNodeIds(registrations, isLive);
        Set<String> writableNodeIds = selectNodeIds(registrations, Registration::isWritable);
        Set<String> requiredNodeIds = new HashSet<>(selectRequiredNodeIds(writableNodeIds, liveNodeIds, ackQuorumSize));
        Set<Long> underReplicatedIds = new HashSet<>();
        for (LedgerMetadata ledger : ledgers) {
            if (ledger.isClosed() && ledger.getLastEntryId() < 0) {
                continue;
            }
            for (List<BookieId> ensemble : ledger.getAllEnsembles().values()) {
                List<String> diskIds = Lists.transform(ensemble, BookieId::getId);
                Set<String> holders =
                        selectNodeIds(registrations, node -> node.isRunning() && diskIds.contains(node.diskId()));
                if (Sets.intersection(holders, liveNodeIds).size() < copyCount) {
                    underReplicatedIds.add(ledger.getLedgerId());
                }
                requiredNodeIds.addAll(selectRequiredNodeIds(holders, liveNodeIds, ackQuorumSize));
            }
        }
        return new ReplicationReport(
                ledgers.size(),
                underReplicatedIds.size(),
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
