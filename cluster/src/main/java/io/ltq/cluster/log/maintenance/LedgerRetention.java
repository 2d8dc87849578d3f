package io.ltq.cluster.log.maintenance;

import io.ltq.cluster.log.ledger.LedgerClient;
import io.ltq.cluster.log.metadata.BookieRegistry;
import io.ltq.cluster.log.metadata.ClusterClock;
import io.ltq.cluster.log.metadata.LedgerAttributes;
import io.ltq.cluster.log.metadata.LedgerCatalog;
import io.ltq.cluster.log.metadata.LedgerOwner;
import java.time.Duration;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.Collectors;
import org.apache.bookkeeper.client.api.LedgerMetadata;
import org.apache.bookkeeper.versioning.Versioned;

/**
 * Closes the ledgers of writers that have left, and deletes ledgers one retention period after they were closed. A
 * ledger that cannot be recovered, because too many copies are lost, is deleted one period after it was fenced. One
 * thread calls {@link #expireLedgers}.
 */
public final class LedgerRetention {
    private final LedgerClient client;
    private final LedgerCatalog catalog;
    private final BookieRegistry registry;
    private final ClusterClock clusterClock;
    private final Duration retention;
    private final ConditionTimer<Long> orphanTimer;
    private final LongAdder deletedLedgerCount = new LongAdder();

    public LedgerRetention(
            LedgerClient client,
            LedgerCatalog catalog,
            BookieRegistry registry,
            ClusterClock clusterClock,
            MaintenanceConfig config) {
        this.client = client;
        this.catalog = catalog;
        this.registry = registry;
        this.clusterClock = clusterClock;
        retention = config.retention();
        orphanTimer = new ConditionTimer<>(config.clock(), config.absenceTimeout());
    }

    public long getDeletedLedgerCount() {
        return deletedLedgerCount.sum();
    }

    public void expireLedgers(List<Versioned<LedgerMetadata>> ledgers) {
        recoverOrphans(
                ledgers.stream().map(Versioned::getValue).filter(this::isOrphan).toList());
        ledgers.stream()
                .filter(ledger -> ledger.getValue().getState() != LedgerMetadata.State.OPEN)
                .forEach(this::expireLedger);
    }

    /** A recovery that fails is repeated by a later call. */
    private void recoverOrphans(List<LedgerMetadata> orphans) {
        Set<Long> timedOutIds = orphanTimer.selectTimedOutKeys(
                orphans.stream().map(LedgerMetadata::getLedgerId).collect(Collectors.toSet()));
        orphans.stream()
                .filter(ledger -> timedOutIds.contains(ledger.getLedgerId()) || hasRestarted(LedgerOwner.of(ledger)))
                .map(LedgerMetadata::getLedgerId)
                .forEach(client::recoverLedger);
    }

    /** The period starts again when a fenced ledger is closed, since only then can its queries be resumed. */
    private void expireLedger(Versioned<LedgerMetadata> versioned) {
        LedgerMetadata ledger = versioned.getValue();
        OptionalLong timestamp = LedgerAttributes.findStateTimestamp(ledger);
        if (timestamp.isEmpty()) {
            catalog.updateLedger(
                    LedgerAttributes.withStateTimestamp(ledger, clusterClock.createTimestamp()),
                    versioned.getVersion());
        } else if (clusterClock.measureAge(timestamp.getAsLong()).compareTo(retention) >= 0) {
            catalog.deleteLedger(ledger.getLedgerId(), versioned.getVersion());
            deletedLedgerCount.increment();
        }
    }

    private boolean hasRestarted(LedgerOwner owner) {
        return registry.getRegistrations().stream()
                .anyMatch(node -> node.nodeId().equals(owner.nodeId()) && node.incarnation() != owner.incarnation());
    }

    private boolean isOrphan(LedgerMetadata ledger) {
        if (ledger.isClosed()) {
            return false;
        }
        LedgerOwner owner = LedgerOwner.of(ledger);
        return !registry.isRegistered(owner.nodeId(), owner.incarnation());
    }
}
