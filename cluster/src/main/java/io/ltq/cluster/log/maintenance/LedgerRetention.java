package io.ltq.cluster.log.maintenance;

import io.ltq.api.LtqException;
import io.ltq.cluster.log.ledger.LedgerClient;
import io.ltq.cluster.log.metadata.BookieRegistry;
import io.ltq.cluster.log.metadata.ClusterClock;
import io.ltq.cluster.log.metadata.ConditionTimer;
import io.ltq.cluster.log.metadata.LedgerAttributes;
import io.ltq.cluster.log.metadata.LedgerCatalog;
import io.ltq.cluster.log.metadata.LedgerOwner;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import org.apache.bookkeeper.client.api.LedgerMetadata;
import org.apache.bookkeeper.net.BookieId;
import org.apache.bookkeeper.versioning.Versioned;

/**
 * Closes the ledgers of writers that have left, and deletes ledgers one retention period after they were closed. A
 * ledger that cannot be recovered, because too many copies are lost, is deleted one period after it was fenced. The time
 * in which a ledger awaits a missing node does not count. One thread calls {@link #expireLedgers}.
 */
public final class LedgerRetention {
    /** Bounds how long private rows stay on the disks for a node that never returns. */
    private static final Duration MAX_OUTAGE = Duration.ofDays(1);

    /** A crashed node stays registered for 6 s and a hung disk counts for 10 s. Each is then noticed within two polls. */
    private static final Duration MAX_DETECTION_DELAY = Duration.ofSeconds(12);

    private static final int MAX_RENEWALS_PER_PERIOD = 10;

    private final LedgerClient client;
    private final LedgerCatalog catalog;
    private final BookieRegistry registry;
    private final ClusterClock clusterClock;
    private final MaintenanceConfig config;
    private final Supplier<Map<BookieId, String>> currentDisks;
    private final ConditionTimer<Long> orphanTimer;
    private final LongAdder deletedLedgerCount = new LongAdder();

    public LedgerRetention(
            LedgerClient client,
            LedgerCatalog catalog,
            BookieRegistry registry,
            ClusterClock clusterClock,
            Supplier<Map<BookieId, String>> currentDisks,
            MaintenanceConfig config) {
        this.client = client;
        this.catalog = catalog;
        this.registry = registry;
        this.clusterClock = clusterClock;
        this.currentDisks = currentDisks;
        this.config = config;
        orphanTimer = new ConditionTimer<>(config.clock(), config.absenceTimeout());
    }

    public long getDeletedLedgerCount() {
        return deletedLedgerCount.sum();
    }

    public void expireLedgers(List<Versioned<LedgerMetadata>> ledgers) {
        recoverOrphans(
                ledgers.stream().map(Versioned::getValue).filter(this::isOrphan).toList());
        OutageDetector outages = new OutageDetector(registry.listMembers(), config.copyCount(), currentDisks);
        ledgers.forEach(ledger -> expireLedger(ledger, outages));
    }

    /**
     * Restarts the retention period of a ledger, unless it has just begun. Thread-safe; blocks.
     *
     * @param isNeeded reads the ledger. If that fails, it is renewed only while it awaits a stopped bookie.
     */
    public void renewLedger(long ledgerId, BooleanSupplier isNeeded) {
        Optional<LedgerMetadata> due = findDueLedger(ledgerId).map(Versioned::getValue);
        try {
            if (due.isPresent() && isNeeded.getAsBoolean()) {
                updateIfDue(ledgerId, this::restartPeriod);
            }
        } catch (LtqException e) {
            if (due.filter(this::hasStoppedBookie).isEmpty()) {
                throw e;
            }
            updateIfDue(ledgerId, ledger -> restartPeriod(withOutageSinceRenewal(ledger)));
        }
    }

    /** After a conflict, the next call renews the ledger. */
    private void updateIfDue(long ledgerId, UnaryOperator<LedgerMetadata> renewal) {
        findDueLedger(ledgerId)
                .ifPresent(ledger -> catalog.updateLedger(renewal.apply(ledger.getValue()), ledger.getVersion()));
    }

    private Optional<Versioned<LedgerMetadata>> findDueLedger(long ledgerId) {
        return catalog.findLedger(ledgerId).filter(ledger -> isRenewalDue(ledger.getValue()));
    }

    private boolean hasStoppedBookie(LedgerMetadata ledger) {
        Map<BookieId, String> nodeIds = currentDisks.get();
        return registry.listMembers().stream()
                .filter(member -> !member.isRunning())
                .anyMatch(member -> LedgerAttributes.listBookies(ledger).stream()
                        .anyMatch(bookie -> member.nodeId().equals(nodeIds.get(bookie))));
    }

    /** Keeps the ended queries from aging. The limit applies to the first renewal, before which the ledger may have been readable. */
    private LedgerMetadata withOutageSinceRenewal(LedgerMetadata ledger) {
        if (LedgerAttributes.findOutageStart(ledger).isPresent()) {
            return ledger;
        }
        long earliestMillis = clusterClock.createTimestamp()
                - getRenewalInterval(ledger).plus(MAX_DETECTION_DELAY).toMillis();
        return LedgerAttributes.withOutageStart(
                ledger,
                Math.max(
                        earliestMillis,
                        LedgerAttributes.findStateTimestamp(ledger).orElse(earliestMillis)));
    }

    /** Each change of the metadata makes a concurrent repair start again, so renewals must be rare. */
    private boolean isRenewalDue(LedgerMetadata ledger) {
        Duration interval = getRenewalInterval(ledger);
        return LedgerAttributes.findStateTimestamp(ledger).stream()
                .anyMatch(timestamp -> clusterClock.measureAge(timestamp).compareTo(interval) >= 0);
    }

    private Duration getRenewalInterval(LedgerMetadata ledger) {
        return getLifetime(ledger, false).dividedBy(MAX_RENEWALS_PER_PERIOD);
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

    /**
     * The period starts again when a fenced ledger is closed, since only then can its queries be resumed. An open ledger
     * does not expire, but its ended queries do, so its outages are recorded too.
     */
    private void expireLedger(Versioned<LedgerMetadata> versioned, OutageDetector outages) {
        LedgerMetadata ledger = versioned.getValue();
        boolean hasOutage = outages.hasOutage(ledger);
        OptionalLong timestamp = LedgerAttributes.findStateTimestamp(ledger);
        if (timestamp.isEmpty() && ledger.getState() != LedgerMetadata.State.OPEN) {
            catalog.updateLedger(restartPeriod(ledger), versioned.getVersion());
        } else if (hasOutage != LedgerAttributes.findOutageStart(ledger).isPresent()) {
            catalog.updateLedger(
                    hasOutage
                            ? LedgerAttributes.withOutageStart(ledger, estimateOutageStart(ledger, outages))
                            : LedgerAttributes.withOutageEnded(ledger, clusterClock),
                    versioned.getVersion());
        } else if (timestamp.isPresent()
                && clusterClock.measureAge(timestamp.getAsLong()).compareTo(getLifetime(ledger, hasOutage)) >= 0) {
            catalog.deleteLedger(ledger.getLedgerId(), versioned.getVersion());
            deletedLedgerCount.increment();
        }
    }

    /** An outage in progress continues from the new timestamp, so that none of it is counted twice or not at all. */
    private LedgerMetadata restartPeriod(LedgerMetadata ledger) {
        long nowMillis = clusterClock.createTimestamp();
        LedgerMetadata restarted =
                LedgerAttributes.withStateTimestamp(LedgerAttributes.withOutageEnded(ledger, clusterClock), nowMillis);
        return LedgerAttributes.findOutageStart(ledger).isPresent()
                ? LedgerAttributes.withOutageStart(restarted, nowMillis)
                : restarted;
    }

    /** A recovery that lacks one bookie usually succeeds at once, so only a certain outage is dated back. */
    private long estimateOutageStart(LedgerMetadata ledger, OutageDetector outages) {
        return clusterClock.createTimestamp() - (outages.isUnreadable(ledger) ? MAX_DETECTION_DELAY.toMillis() : 0);
    }

    private Duration getLifetime(LedgerMetadata ledger, boolean hasOutage) {
        return LedgerAttributes.getRetention(ledger, config.retention()).plus(hasOutage ? MAX_OUTAGE : Duration.ZERO);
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
