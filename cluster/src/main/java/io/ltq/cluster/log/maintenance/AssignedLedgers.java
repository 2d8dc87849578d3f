package io.ltq.cluster.log.maintenance;

import com.google.common.collect.Lists;
import io.ltq.cluster.log.metadata.BookieRegistry;
import io.ltq.cluster.log.metadata.LedgerCatalog;
import io.ltq.cluster.log.metadata.Registration;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import org.apache.bookkeeper.client.api.LedgerMetadata;
import org.apache.bookkeeper.versioning.Versioned;

/**
 * The ledgers that this node maintains, chosen by rendezvous hashing over the registered members. Two nodes may briefly
 * maintain the same ledger, which is safe because every change is a compare-and-set. Thread-safe.
 */
public final class AssignedLedgers {

    private final String nodeId;
    private final BookieRegistry registry;
    private final LedgerCatalog catalog;
    private volatile List<Versioned<LedgerMetadata>> ledgers = List.of();

    public AssignedLedgers(String nodeId, BookieRegistry registry, LedgerCatalog catalog) {
        this.nodeId = nodeId;
        this.registry = registry;
        this.catalog = catalog;
    }

    public boolean isAssigned(long ledgerId) {
        return chooseMaintainer(ledgerId, Lists.transform(registry.listMembers(), Registration::nodeId))
                .filter(nodeId::equals)
                .isPresent();
    }

    /** The result does not depend on the order of {@code nodeIds}, which differs between nodes. */
    static Optional<String> chooseMaintainer(long ledgerId, List<String> nodeIds) {
        return nodeIds.stream()
                .max(Comparator.comparingLong(
                                (String candidate) -> HashCommon.murmurHash3(ledgerId ^ candidate.hashCode()))
                        .thenComparing(Comparator.naturalOrder()));
    }

    /** Returns the result of the last {@link #refreshLedgers}. */
    public List<Versioned<LedgerMetadata>> getLedgers() {
        return ledgers;
    }

    public void refreshLedgers() {
        ledgers = catalog.readLedgers(this::isAssigned);
    }
}
