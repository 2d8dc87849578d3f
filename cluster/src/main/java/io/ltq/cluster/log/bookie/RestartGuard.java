package io.ltq.cluster.log.bookie;

import io.ltq.cluster.log.metadata.LedgerAttributes;
import io.ltq.cluster.log.metadata.LedgerCatalog;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.LongPredicate;
import org.apache.bookkeeper.client.api.LedgerMetadata;
import org.apache.bookkeeper.net.BookieId;
import org.apache.bookkeeper.versioning.Versioned;

/**
 * Keeps a restarted bookie from answering for what its disk may have lost. {@link DiskIdentity} cannot recognize a copy
 * of the disk that is younger than the node's last contact with ZooKeeper, so every disk is treated as such a copy.
 *
 * <p>Invariants: the bookie accepts no entry for a ledger that it may have fenced before the restart, and it denies no
 * entry on whose acknowledgement a writer may have relied. See journal/query-log-disk-faults.md. Thread-safe.
 */
public final class RestartGuard {
    /** What is known of a ledger that was written to this bookie, and not yet closed, before the restart. */
    private static final class UnclosedLedger {
        /** A writer sends entries in order, so this one and all later ones were sent after the restart. */
        volatile long firstNewEntryId = Long.MAX_VALUE;

        volatile LongPredicate mayBeStoredElsewhere = entryId -> true;
    }

    private final LedgerCatalog catalog;
    private final BlockingQueue<Comparison> comparisons = new LinkedBlockingQueue<>();
    private final Map<Long, Long> lastEntryIds = new ConcurrentHashMap<>();
    private volatile Set<Long> fencedLedgerIds = Set.of();
    private volatile Map<Long, UnclosedLedger> unclosedLedgers = Map.of();

    /** A request to find out which entries of a ledger the bookies other than {@code bookie} have. */
    public record Comparison(BookieId bookie, long ledgerId) {}

    public RestartGuard(LedgerCatalog catalog) {
        this.catalog = catalog;
    }

    /** Reads the state of all ledgers, and has the closed ones of {@code bookie} repaired. Precedes each start; blocks. */
    void loadLedgers(BookieId bookie) {
        Set<Long> fencedIds = new HashSet<>();
        Map<Long, UnclosedLedger> unclosed = new HashMap<>();
        for (Versioned<LedgerMetadata> versioned : catalog.readAllLedgers()) {
            boolean isHolder =
                    LedgerAttributes.listBookies(versioned.getValue()).contains(bookie);
            LedgerMetadata ledger = isHolder ? recordRestart(versioned, bookie) : versioned.getValue();
            // A recovery changes the state before it fences. A paused writer may use an ensemble that repair replaced.
            if (ledger.getState() != LedgerMetadata.State.OPEN) {
                fencedIds.add(ledger.getLedgerId());
            }
            if (isHolder && !ledger.isClosed()) {
                unclosed.put(ledger.getLedgerId(), new UnclosedLedger());
            }
        }
        fencedLedgerIds = fencedIds;
        unclosedLedgers = unclosed;
    }

    /**
     * Withdraws what the metadata says about the copy on {@code bookie}, and returns the result. Writes even an unchanged
     * ledger, so that a repair or a stop which began before the restart cannot complete.
     */
    private LedgerMetadata recordRestart(Versioned<LedgerMetadata> versioned, BookieId bookie) {
        LedgerMetadata ledger = LedgerAttributes.withLastEntryId(
                LedgerAttributes.withVerified(versioned.getValue(), false), bookie, null);
        return catalog.updateLedger(ledger, versioned.getVersion()).isPresent()
                ? ledger
                : catalog.findLedger(ledger.getLedgerId())
                        .map(current -> recordRestart(current, bookie))
                        .orElse(ledger);
    }

    /**
     * Stores in each unclosed ledger the last entry that the stopped {@code bookie} can have acknowledged, so that no recovery
     * waits for a node that was removed. Blocks.
     */
    void recordStop(BookieId bookie) {
        for (Versioned<LedgerMetadata> versioned : catalog.readAllLedgers()) {
            LedgerMetadata ledger = versioned.getValue();
            long ledgerId = ledger.getLedgerId();
            boolean isKnown = lastEntryIds.containsKey(ledgerId) || !unclosedLedgers.containsKey(ledgerId);
            if (isKnown
                    && !ledger.isClosed()
                    && LedgerAttributes.listBookies(ledger).contains(bookie)) {
                long entryId = lastEntryIds.getOrDefault(ledgerId, -1L);
                catalog.changeLedger(ledgerId, current -> LedgerAttributes.withLastEntryId(current, bookie, entryId));
            }
        }
    }

    void removeDeletedLedger(long ledgerId) {
        lastEntryIds.remove(ledgerId);
    }

    boolean isFenced(long ledgerId) {
        return fencedLedgerIds.contains(ledgerId);
    }

    /** Records an entry from the ledger's writer. Called by the bookie's single I/O thread. */
    void recordEntry(long ledgerId, long entryId) {
        lastEntryIds.merge(ledgerId, entryId, Math::max);
        UnclosedLedger ledger = unclosedLedgers.get(ledgerId);
        if (ledger != null && ledger.firstNewEntryId == Long.MAX_VALUE) {
            ledger.firstNewEntryId = entryId;
        }
    }

    /** Returns whether the bookie may reply that it does not have an entry, which can end the ledger before it. */
    boolean mayDenyEntry(long ledgerId, long entryId) {
        UnclosedLedger ledger = unclosedLedgers.get(ledgerId);
        return ledger == null || entryId >= ledger.firstNewEntryId || !ledger.mayBeStoredElsewhere.test(entryId);
    }

    void requestComparison(Comparison comparison) {
        if (!comparisons.contains(comparison)) {
            comparisons.add(comparison);
        }
    }

    public boolean hasPendingComparison() {
        return !comparisons.isEmpty();
    }

    /** Blocks until a comparison is requested. */
    public Comparison takeComparison() throws InterruptedException {
        return comparisons.take();
    }

    /**
     * Records the entries that all other bookies of the ledger had after they were fenced. Any other entry can have had
     * only this bookie's acknowledgement, which is no quorum.
     */
    public void completeComparison(Comparison comparison, LongPredicate isStoredElsewhere) {
        UnclosedLedger ledger = unclosedLedgers.get(comparison.ledgerId());
        if (ledger != null) {
            ledger.mayBeStoredElsewhere = isStoredElsewhere;
        }
    }
}
