package io.ltq.cluster.log;

import com.google.common.collect.Lists;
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
 * @param underReplicatedLedgerCount the ledgers that have fewer running bookies than the configured copy count
 * @param writableNodeIds the nodes whose bookies accept new ledgers
 * @param requiredNodeIds the nodes without which an existing or a new ledger would lack an acknowledgement quorum
 */
public record ReplicationReport(
        int ledgerCount, int underReplicatedLedgerCount, Set<String> writableNodeIds, Set<String> requiredNodeIds) {
    public boolean isSafeToStop(String nodeId) {
        return !requiredNodeIds.contains(nodeId);
    }

    static ReplicationReport of(List<LedgerMetadata> ledgers, Collection<Registration> registrations, int copyCount) {
        int ackQuorumSize = LedgerClient.getAckQuorumSize(copyCount);
        Set<String> writableNodeIds = selectNodeIds(registrations, Registration::isWritable);
        Set<String> requiredNodeIds =
                new HashSet<>(writableNodeIds.size() <= ackQuorumSize ? writableNodeIds : Set.of());
        Set<Long> underReplicatedIds = new HashSet<>();
        for (LedgerMetadata ledger : ledgers) {
            if (ledger.isClosed() && ledger.getLastEntryId() < 0) {
                continue;
            }
            for (List<BookieId> ensemble : ledger.getAllEnsembles().values()) {
                List<String> diskIds = Lists.transform(ensemble, BookieId::getId);
                Set<String> holders = selectNodeIds(registrations, node -> diskIds.contains(node.diskId()));
                if (holders.size() < copyCount) {
                    underReplicatedIds.add(ledger.getLedgerId());
                }
                if (holders.size() <= ackQuorumSize) {
                    requiredNodeIds.addAll(holders);
                }
            }
        }
        return new ReplicationReport(
                ledgers.size(), underReplicatedIds.size(), writableNodeIds, Set.copyOf(requiredNodeIds));
    }

    private static Set<String> selectNodeIds(Collection<Registration> registrations, Predicate<Registration> filter) {
        return registrations.stream().filter(filter).map(Registration::nodeId).collect(Collectors.toUnmodifiableSet());
    }
}
