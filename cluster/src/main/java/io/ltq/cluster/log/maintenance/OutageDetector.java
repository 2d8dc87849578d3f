package io.ltq.cluster.log.maintenance;

import com.google.common.base.Suppliers;
import com.google.common.collect.Maps;
import io.ltq.cluster.log.ledger.LedgerClient;
import io.ltq.cluster.log.metadata.LedgerAttributes;
import io.ltq.cluster.log.metadata.LedgerOwner;
import io.ltq.cluster.log.metadata.Registration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.apache.bookkeeper.client.api.LedgerMetadata;
import org.apache.bookkeeper.net.BookieId;

/**
 * Tells, for one state of the registry, whether the queries of a ledger cannot be resumed until a missing node returns.
 * A node with a hung disk is missing, but one with a full disk is not: only the expiry of ledgers frees its space. Not thread-safe; methods block.
 */
final class OutageDetector {
    private final boolean hasTooFewMembers;

    /** How many more writable bookies a new ledger needs. Until then no node is ready, and so none resumes a query. */
    private final long writableDeficit;

    private final Set<BookieId> runningBookies;
    private final Supplier<Map<BookieId, String>> missingDisks;

    /** {@code currentDisks} returns the node id of each bookie, running or not, whose disk has not been replaced. */
    OutageDetector(List<Registration> allMembers, int copyCount, Supplier<Map<BookieId, String>> currentDisks) {
        List<Registration> members = allMembers.stream()
                .filter(member -> member.state() != Registration.State.STALLED)
                .toList();
        hasTooFewMembers = members.size() < LedgerClient.getAckQuorumSize(copyCount);
        writableDeficit = LedgerClient.getAckQuorumSize(copyCount)
                - members.stream().filter(Registration::isWritable).count();
        runningBookies = members.stream()
                .filter(Registration::isRunning)
                .map(Registration::bookieId)
                .collect(Collectors.toSet());
        Set<String> memberIds = members.stream().map(Registration::nodeId).collect(Collectors.toSet());
        missingDisks =
                Suppliers.memoize(() -> Maps.filterValues(currentDisks.get(), nodeId -> !memberIds.contains(nodeId)));
    }

    /** A recovery can need every bookie. */
    boolean hasOutage(LedgerMetadata ledger) {
        return isUnreadable(ledger)
                || (ledger.getState() == LedgerMetadata.State.IN_RECOVERY
                        && awaitsBookies(ledger, ledger.getEnsembleSize()));
    }

    /** Returns whether even the ended queries wait. An entry of an unverified ledger may be on an ack quorum only. */
    boolean isUnreadable(LedgerMetadata ledger) {
        int requiredCount =
                LedgerAttributes.isVerified(ledger) ? 1 : ledger.getEnsembleSize() - ledger.getAckQuorumSize() + 1;
        return hasTooFewMembers || awaitsBookies(ledger, requiredCount) || awaitsWritableNodes(ledger);
    }

    /** Only the ledger's own nodes count. One that has left long ago must not keep full disks from being freed. */
    private boolean awaitsWritableNodes(LedgerMetadata ledger) {
        return writableDeficit > 0
                && missingDisks.get().entrySet().stream()
                                .filter(disk -> LedgerAttributes.listBookies(ledger)
                                                .contains(disk.getKey())
                                        || LedgerOwner.of(ledger).nodeId().equals(disk.getValue()))
                                .count()
                        >= writableDeficit;
    }

    private boolean awaitsBookies(LedgerMetadata ledger, int requiredCount) {
        return ledger.getAllEnsembles().values().stream()
                .anyMatch(ensemble ->
                        ensemble.stream().filter(runningBookies::contains).count() < requiredCount
                                && !Collections.disjoint(
                                        ensemble, missingDisks.get().keySet()));
    }
}
