package io.ltq.cluster.log.maintenance;

import static io.ltq.cluster.log.metadata.LedgerAttributes.isVerified;
import static io.ltq.cluster.log.metadata.LedgerAttributes.listBookies;

import com.google.common.util.concurrent.RateLimiter;
import io.ltq.api.ErrorCode;
import io.ltq.api.LtqException;
import io.ltq.cluster.log.ledger.LedgerClient;
import io.ltq.cluster.log.ledger.LedgerCopier;
import io.ltq.cluster.log.metadata.BookieRegistry;
import io.ltq.cluster.log.metadata.ConditionTimer;
import io.ltq.cluster.log.metadata.CopyPlacement;
import io.ltq.cluster.log.metadata.LedgerAttributes;
import io.ltq.cluster.log.metadata.LedgerCatalog;
import io.ltq.cluster.log.metadata.Registration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.bookkeeper.client.LedgerMetadataBuilder;
import org.apache.bookkeeper.client.api.LedgerMetadata;
import org.apache.bookkeeper.net.BookieId;
import org.apache.bookkeeper.versioning.Version;
import org.apache.bookkeeper.versioning.Versioned;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Brings closed ledgers to the full number of complete copies. It fills the gaps that a bookie's outage left, replaces
 * bookies that stay absent, and adds the third copy of a ledger that was written while a node was down. It also moves the copies that share a zone, once another zone is available.
 *
 * <p>Invariant: a bookie enters a ledger's metadata only after it has every entry, and a bookie leaves it only
 * for a replacement. One thread calls {@link #repairLedgers}, and one {@link #spreadLedger}. Both block.
 */
public final class LedgerRepair {
    private static final Logger LOG = LoggerFactory.getLogger(LedgerRepair.class);

    /** A fifth of what a node sends to bookies at peak load. Each node copies its share of the ledgers. */
    private static final int MAX_REPAIR_BYTES_PER_SECOND = 8 << 20;

    /** Lower, because no copy is missing, and all nodes copy to the one zone that has just returned. */
    private static final int MAX_SPREAD_BYTES_PER_SECOND = 2 << 20;

    private final LedgerCopier repairCopier;
    private final LedgerCopier spreadCopier;
    private final LedgerCatalog catalog;
    private final BookieRegistry registry;
    private final int copyCount;
    private final ConditionTimer<BookieId> absenceTimer;
    private final RateLimiter warningLimiter = RateLimiter.create(1 / 60.0);
    private final LongAdder restoredLedgerCount = new LongAdder();

    public LedgerRepair(LedgerClient client, LedgerCatalog catalog, BookieRegistry registry, MaintenanceConfig config) {
        repairCopier = new LedgerCopier(client, MAX_REPAIR_BYTES_PER_SECOND);
        spreadCopier = new LedgerCopier(client, MAX_SPREAD_BYTES_PER_SECOND);
        this.catalog = catalog;
        this.registry = registry;
        copyCount = config.copyCount();
        absenceTimer = new ConditionTimer<>(config.clock(), config.absenceTimeout());
    }

    public long getRestoredLedgerCount() {
        return restoredLedgerCount.sum();
    }

    public void repairLedgers(List<Versioned<LedgerMetadata>> ledgers) {
        Set<BookieId> running = registry.selectBookies(Registration::isHealthy);
        Set<BookieId> writable = registry.selectBookies(Registration::isWritable);
        Set<BookieId> lost = absenceTimer.selectTimedOutKeys(ledgers.stream()
                .flatMap(ledger -> listBookies(ledger.getValue()).stream())
                .filter(bookie -> !running.contains(bookie))
                .collect(Collectors.toSet()));
        for (Versioned<LedgerMetadata> versioned : ledgers) {
            LedgerMetadata ledger = versioned.getValue();
            boolean awaitsRestart = listBookies(ledger).stream()
                    .anyMatch(bookie -> !running.contains(bookie) && !lost.contains(bookie));
            // Retention is about to write the timestamp, which would fail the compare-and-set of a repair.
            boolean awaitsTimestamp =
                    LedgerAttributes.findStateTimestamp(ledger).isEmpty();
            if (!ledger.isClosed() || ledger.getLastEntryId() < 0 || awaitsRestart || awaitsTimestamp) {
                continue;
            }
            repairLedger(versioned, chooseTargets(ledger, running, writable), repairCopier);
            if (Thread.currentThread().isInterrupted()) {
                return;
            }
        }
    }

    /** Spreads one of the complete {@code ledgers} over more zones. It is chosen at random, so that one that fails delays no other. */
    public void spreadLedger(List<Versioned<LedgerMetadata>> ledgers) {
        CopyPlacement placement = registry.getPlacement();
        List<Versioned<LedgerMetadata>> concentrated = ledgers.stream()
                .filter(ledger -> isVerified(ledger.getValue()) && placement.canSpread(listBookies(ledger.getValue())))
                .toList();
        if (!concentrated.isEmpty()) {
            Versioned<LedgerMetadata> chosen =
                    concentrated.get(ThreadLocalRandom.current().nextInt(concentrated.size()));
            List<BookieId> holders = listBookies(chosen.getValue());
            if (registry.selectBookies(Registration::isHealthy).containsAll(holders)) {
                repairLedger(chosen, placement.spreadCopies(holders), spreadCopier);
            }
        }
    }

    private void repairLedger(Versioned<LedgerMetadata> ledger, List<BookieId> targets, LedgerCopier copier) {
        try {
            copyLedger(ledger.getValue(), ledger.getVersion(), targets, copier);
        } catch (LtqException e) {
            if (!Thread.currentThread().isInterrupted()
                    && e.getCode() != ErrorCode.QUERY_NOT_FOUND
                    && warningLimiter.tryAcquire()) {
                LOG.warn("{}; the repair is retried", e.getMessage());
            }
        }
    }

    /** The ledger's writer may have had a higher {@code copyCount} than this node. */
    private int countExpectedCopies(LedgerMetadata ledger) {
        return Math.max(copyCount, ledger.getEnsembleSize());
    }

    /** Returns up to the expected number of running bookies that have or can receive a copy, the present holders first. */
    private List<BookieId> chooseTargets(LedgerMetadata ledger, Set<BookieId> running, Set<BookieId> writable) {
        List<BookieId> holders = listBookies(ledger).stream()
                .filter(isVerified(ledger) ? running::contains : writable::contains)
                .limit(countExpectedCopies(ledger))
                .toList();
        return registry.getPlacement().addCopies(holders, countExpectedCopies(ledger));
    }

    private void copyLedger(LedgerMetadata ledger, Version version, List<BookieId> targets, LedgerCopier copier) {
        List<BookieId> holders = listBookies(ledger);
        boolean isComplete = targets.size() == countExpectedCopies(ledger);
        if (holders.containsAll(targets) && (isVerified(ledger) || !isComplete)) {
            return;
        }
        int copiedEntryCount = targets.stream()
                .mapToInt(target -> copier.copyMissingEntries(ledger, target))
                .sum();
        List<BookieId> ensemble = Stream.concat(targets.stream(), holders.stream())
                .distinct()
                .limit(countExpectedCopies(ledger))
                .toList();
        if (catalog.updateLedger(replaceEnsemble(ledger, ensemble, isComplete), version)
                        .isPresent()
                && copiedEntryCount > 0) {
            restoredLedgerCount.increment();
        }
    }

    private static LedgerMetadata replaceEnsemble(LedgerMetadata ledger, List<BookieId> ensemble, boolean isVerified) {
        LedgerMetadata replaced = LedgerMetadataBuilder.create()
                .withId(ledger.getLedgerId())
                .withDigestType(ledger.getDigestType())
                .withPassword(ledger.getPassword())
                .withEnsembleSize(ensemble.size())
                .withWriteQuorumSize(ensemble.size())
                .withAckQuorumSize(ledger.getAckQuorumSize())
                .newEnsembleEntry(0, ensemble)
                .withClosedState()
                .withLastEntryId(ledger.getLastEntryId())
                .withLength(ledger.getLength())
                .withCustomMetadata(ledger.getCustomMetadata())
                .build();
        return LedgerAttributes.withVerified(replaced, isVerified);
    }
}
