package io.ltq.cluster.log;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.collect.Sets;
import io.ltq.cluster.log.ledger.CopyInspector;
import io.ltq.cluster.log.ledger.LedgerClient;
import io.ltq.cluster.log.metadata.Registration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.apache.bookkeeper.net.BookieId;
import org.jspecify.annotations.Nullable;

/**
 * The state of the copies of all ledgers in the cluster at one moment.
 *
 * @param underReplicatedLedgerCount the ledgers that have fewer complete copies on live bookies than the configured copy count
 * @param writableNodeIds the nodes whose bookies accept new ledgers
 * @param requiredNodeIds the nodes without which an existing or a new ledger would lack an acknowledgement quorum
 * @param requiredZones the zones of which the same holds
 */
public record ReplicationReport(
        int ledgerCount,
        int underReplicatedLedgerCount,
        Set<String> writableNodeIds,
        Set<String> requiredNodeIds,
        Set<String> requiredZones) {
    /** The nodes that have or can receive the copies of a fragment, and those of them whose copies count. */
    private record Holders(List<String> nodeIds, List<String> liveNodeIds) {}

    public boolean isSafeToStop(String nodeId) {
        return !requiredNodeIds.contains(nodeId);
    }

    /**
     * Counts only the complete copies on {@code liveBookies}: a registration outlasts a crash until its session expires.
     *
     * @param fragmentsByLedger has an element for each ledger, which is empty if the ledger needs no copies
     * @param findZone returns the zone of a node id, or null
     */
    static ReplicationReport of(
            List<List<CopyInspector.Fragment>> fragmentsByLedger,
            Collection<Registration> registrations,
            Set<BookieId> liveBookies,
            Function<String, @Nullable String> findZone,
            int copyCount) {
        Map<BookieId, String> nodeIds = registrations.stream()
                .filter(Registration::isRunning)
                .collect(Collectors.toMap(Registration::bookieId, Registration::nodeId));
        Set<BookieId> writable = registrations.stream()
                .filter(Registration::isWritable)
                .map(Registration::bookieId)
                .collect(Collectors.toSet());
        Holders newLedger = new Holders(
                listNodeIds(writable, nodeIds), listNodeIds(Sets.intersection(writable, liveBookies), nodeIds));
        List<Holders> holders = new ArrayList<>(List.of(newLedger));
        int underReplicatedCount = 0;
        for (List<CopyInspector.Fragment> fragments : fragmentsByLedger) {
            for (CopyInspector.Fragment fragment : fragments) {
                holders.add(new Holders(
                        listNodeIds(fragment.ensemble(), nodeIds), listNodeIds(fragment.completeCopies(), nodeIds)));
            }
            if (fragments.stream()
                    .anyMatch(fragment -> fragment.completeCopies().size() < copyCount)) {
                underReplicatedCount++;
            }
        }
        int ackQuorumSize = LedgerClient.getAckQuorumSize(copyCount);
        return new ReplicationReport(
                fragmentsByLedger.size(),
                underReplicatedCount,
                Set.copyOf(newLedger.liveNodeIds()),
                selectRequiredGroups(holders, nodeId -> nodeId, ackQuorumSize),
                selectRequiredGroups(holders, findZone, ackQuorumSize));
    }

    /** Returns the groups of nodes without which some of {@code holders} have fewer than {@code ackQuorumSize} live ones. */
    private static Set<String> selectRequiredGroups(
            List<Holders> holders, Function<String, @Nullable String> findGroup, int ackQuorumSize) {
        Set<String> requiredGroups = new HashSet<>();
        for (Holders copies : holders) {
            Multiset<String> liveCounts = countByGroup(copies.liveNodeIds(), findGroup);
            requiredGroups.addAll(Sets.filter(
                    countByGroup(copies.nodeIds(), findGroup).elementSet(),
                    group -> copies.liveNodeIds().size() - liveCounts.count(group) < ackQuorumSize));
        }
        return Set.copyOf(requiredGroups);
    }

    private static Multiset<String> countByGroup(List<String> nodeIds, Function<String, @Nullable String> findGroup) {
        return nodeIds.stream()
                .map(findGroup)
                .filter(Objects::nonNull)
                .collect(Collectors.toCollection(HashMultiset::create));
    }

    private static List<String> listNodeIds(Collection<BookieId> bookies, Map<BookieId, String> nodeIds) {
        return bookies.stream().map(nodeIds::get).filter(Objects::nonNull).toList();
    }
}
