package io.ltq.cluster.log.maintenance;

import io.ltq.cluster.log.bookie.RestartGuard;
import io.ltq.cluster.log.ledger.CopyInspector;
import io.ltq.cluster.log.metadata.LedgerAttributes;
import io.ltq.cluster.log.metadata.LedgerCatalog;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.LongPredicate;
import java.util.function.Supplier;
import org.apache.bookkeeper.client.api.LedgerMetadata;
import org.apache.bookkeeper.net.BookieId;
import org.apache.bookkeeper.versioning.Versioned;

/**
 * Serves the comparisons that this node's {@link RestartGuard} requests. One succeeds only if every other bookie of the
 * ledger answers, has stopped in order or has lost its disk for good. One thread calls {@link #runComparisons}, which blocks.
 */
public final class BookieCatchUp {

    private final RestartGuard guard;
    private final CopyInspector inspector;
    private final LedgerCatalog catalog;
    private final Supplier<Set<BookieId>> currentDisks;

    /** {@code currentDisks} returns the bookies, running or not, whose disks have not been replaced. */
    public BookieCatchUp(
            RestartGuard guard, CopyInspector inspector, LedgerCatalog catalog, Supplier<Set<BookieId>> currentDisks) {
        this.guard = guard;
        this.inspector = inspector;
        this.catalog = catalog;
        this.currentDisks = currentDisks;
    }

    /** Waits for a request, and serves all pending ones. After a failure, the next attempt to recover the ledger repeats the request. */
    public void runComparisons() {
        try {
            do {
                runComparison(guard.takeComparison());
            } while (guard.hasPendingComparison());
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }

    private void runComparison(RestartGuard.Comparison comparison) {
        // An open ledger must not be fenced, and the end of a closed one is known.
        catalog.findLedger(comparison.ledgerId())
                .map(Versioned::getValue)
                .filter(ledger -> ledger.getState() == LedgerMetadata.State.IN_RECOVERY)
                .ifPresent(ledger -> compareCopies(comparison, ledger));
    }

    private void compareCopies(RestartGuard.Comparison comparison, LedgerMetadata ledger) {
        Set<BookieId> disks = currentDisks.get();
        // A recovery reads only from the last ensemble.
        List<LongPredicate> copies = ledger.getAllEnsembles().lastEntry().getValue().stream()
                .filter(bookie -> !bookie.equals(comparison.bookie()) && disks.contains(bookie))
                .map(bookie -> listPossibleEntries(ledger, bookie))
                .toList();
        guard.completeComparison(comparison, entryId -> copies.stream().anyMatch(copy -> copy.test(entryId)));
    }

    /** A bookie that starts after the recovery has begun accepts no entry, so the record of its stop stays true. */
    private LongPredicate listPossibleEntries(LedgerMetadata ledger, BookieId bookie) {
        OptionalLong lastEntryId = LedgerAttributes.findLastEntryId(ledger, bookie);
        return lastEntryId.isPresent()
                ? entryId -> entryId <= lastEntryId.getAsLong()
                : inspector.fenceAndListEntries(ledger.getLedgerId(), bookie)::isEntryAvailable;
    }
}
