package io.ltq.cluster.log.maintenance;

import io.ltq.cluster.log.ledger.LedgerClient;
import io.ltq.cluster.log.metadata.BookieRegistry;
import io.ltq.cluster.log.metadata.LedgerCatalog;
import io.ltq.cluster.log.metadata.LedgerOwner;
import java.util.List;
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
    /** The period starts again when a fenced ledger is closed, since only then can its queries be resumed. */
    private record LedgerState(long ledgerId, LedgerMetadata.State state) {
        static LedgerState of(Versioned<LedgerMetadata> ledger) {
            return new LedgerState(
                    ledger.getValue().getLedgerId(), ledger.getValue().getState());
        }
    }

    private final LedgerClient client;
    private final LedgerCatalog catalog;
    private final BookieRegistry registry;
    private final ConditionTimer<LedgerState> retentionTimer;
    private final ConditionTimer<Long> orphanTimer;
    private final LongAdder deletedLedgerCount = new LongAdder();

    public LedgerRetention(
            LedgerClient client, LedgerCatalog catalog, BookieRegistry registry, MaintenanceConfig config) {
        this.client = client;
        this.catalog = catalog;
        this.registry = registry;
        retentionTimer = new ConditionTimer<>(config.clock(), config.retention());
        orphanTimer = new ConditionTimer<>(config.clock(), config.absenceTimeout());
    }

    public long getDeletedLedgerCount() {
        return deletedLedgerCount.sum();
    }

    public void expireLedgers(List<Versioned<LedgerMetadata>> ledgers) {
        Set<Long> orphanIds = ledgers.stream()
                .map(Versioned::getValue)
                .filter(this::isOrphan)
                .map(LedgerMetadata::getLedgerId)
                .collect(Collectors.toSet());
        // A recovery that fails is repeated by a later call.
        orphanTimer.selectTimedOutKeys(orphanIds).forEach(client::recoverLedger);

        Set<LedgerState> expired = retentionTimer.selectTimedOutKeys(ledgers.stream()
                .map(LedgerState::of)
                .filter(ledger -> ledger.state() != LedgerMetadata.State.OPEN)
                .collect(Collectors.toSet()));
        for (Versioned<LedgerMetadata> ledger : ledgers) {
            if (expired.contains(LedgerState.of(ledger))) {
                catalog.deleteLedger(ledger.getValue().getLedgerId(), ledger.getVersion());
                deletedLedgerCount.increment();
            }
        }
    }

    private boolean isOrphan(LedgerMetadata ledger) {
        if (ledger.isClosed()) {
            return false;
        }
        LedgerOwner owner = LedgerOwner.of(ledger);
        return !registry.isRegistered(owner.nodeId(), owner.incarnation());
    }
}
