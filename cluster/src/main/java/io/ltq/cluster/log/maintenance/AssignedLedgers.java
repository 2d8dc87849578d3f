package io.ltq.cluster.log.maintenance;

import io.ltq.cluster.log.metadata.LedgerCatalog;
import io.ltq.cluster.log.metadata.Registration;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.List;
import java.util.Set;
import java.util.function.LongPredicate;
import java.util.function.Supplier;
import org.apache.bookkeeper.client.api.LedgerMetadata;
import org.apache.bookkeeper.versioning.Versioned;

/**
 * The ledgers that this node maintains, chosen by rendezvous hashing over the registered members. Two nodes may briefly
 * maintain the same ledger, which is safe because every change is a compare-and-set.
 *
 * <p>Finding them takes a listing of all ledgers, which is repeated the less often the longer it is, and at once after a
 * change of the members. A ledger that is found late has a running writer and no failed bookie. See journal/log-maintenance-cost.md.
 *
 * <p>Thread-safe. One thread calls {@link #refreshLedgers}, which blocks.
 */
public final class AssignedLedgers {
    /** The mean number of ledger ids that one refresh lists at most. */
    private static final int LISTED_IDS_PER_REFRESH = 1_000;

    private final String nodeId;
    private final Supplier<List<Registration>> members;
    private final LedgerCatalog catalog;
    private volatile List<Versioned<LedgerMetadata>> ledgers = List.of();
    private List<Registration> listedMembers = List.of();
    private List<Long> assignedIds = List.of();
    private int remainingRefreshCount;

    public AssignedLedgers(String nodeId, Supplier<List<Registration>> members, LedgerCatalog catalog) {
        this.nodeId = nodeId;
        this.members = members;
        this.catalog = catalog;
    }

    /** Returns a test of whether this node maintains a ledger among the current members. */
    public LongPredicate createFilter() {
        List<String> nodeIds = members.get().stream().map(Registration::nodeId).toList();
        return nodeIds.contains(nodeId) ? ledgerId -> isMaintainer(nodeId, ledgerId, nodeIds) : ledgerId -> false;
    }

    /** Does not depend on the order of {@code nodeIds}, and reads a logarithmic number of them on average. */
    static boolean isMaintainer(String nodeId, long ledgerId, List<String> nodeIds) {
        long score = computeScore(ledgerId, nodeId);
        for (String otherId : nodeIds) {
            long otherScore = computeScore(ledgerId, otherId);
            if (otherScore == score ? otherId.compareTo(nodeId) > 0 : otherScore > score) {
                return false;
            }
        }
        return true;
    }

    private static long computeScore(long ledgerId, String nodeId) {
        return HashCommon.murmurHash3(ledgerId ^ nodeId.hashCode());
    }

    /** Returns the result of the last {@link #refreshLedgers}. */
    public List<Versioned<LedgerMetadata>> getLedgers() {
        return ledgers;
    }

    /** Reads the metadata of the assigned ledgers, and returns whether it has listed all ledgers to find them. */
    public boolean refreshLedgers() {
        List<Registration> currentMembers = members.get();
        boolean isListingDue = --remainingRefreshCount < 0 || !currentMembers.equals(listedMembers);
        if (isListingDue) {
            Set<Long> ledgerIds = catalog.listLedgerIds();
            assignedIds = ledgerIds.stream().filter(createFilter()::test).toList();
            listedMembers = currentMembers;
            remainingRefreshCount = ledgerIds.size() / LISTED_IDS_PER_REFRESH;
        }
        ledgers = catalog.readLedgers(assignedIds);
        return isListingDue;
    }
}
