package io.ltq.cluster.log.ledger;

import io.ltq.cluster.ClusterTimes;
import io.ltq.cluster.log.metadata.LedgerAttributes;
import io.ltq.cluster.log.metadata.LogFailures;
import java.security.GeneralSecurityException;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.BiPredicate;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.apache.bookkeeper.client.BKException;
import org.apache.bookkeeper.client.api.LedgerMetadata;
import org.apache.bookkeeper.client.api.ReadHandle;
import org.apache.bookkeeper.net.BookieId;
import org.apache.bookkeeper.proto.BookieProtocol;
import org.apache.bookkeeper.proto.BookkeeperInternalCallbacks.ReadEntryCallback;
import org.apache.bookkeeper.proto.checksum.DigestManager;
import org.apache.bookkeeper.util.AvailabilityOfEntriesOfLedger;

/** Asks the bookies of a ledger which of them have all their entries. Thread-safe. */
public final class CopyInspector {
    /** The bookies of one ensemble, and those of them that have every entry written to it. */
    public record Fragment(List<BookieId> ensemble, Set<BookieId> completeCopies) {}

    private final LedgerClient client;

    public CopyInspector(LedgerClient client) {
        this.client = client;
    }

    /** Inspects the confirmed entries. Only {@code bookies} can count, and the future does not fail. */
    public CompletableFuture<List<Fragment>> inspectLedger(LedgerMetadata ledger, Set<BookieId> bookies) {
        if (LedgerAttributes.isVerified(ledger)) {
            return CompletableFuture.completedFuture(
                    listFragments(ledger, (bookie, firstEntryId) -> bookies.contains(bookie)));
        }
        CompletableFuture<Long> lastEntryId = ledger.isClosed()
                ? CompletableFuture.completedFuture(ledger.getLastEntryId())
                : client.openLedger(ledger.getLedgerId()).thenApply(ReadHandle::getLastAddConfirmed);
        return limitWait(lastEntryId)
                .thenCompose(entryId -> inspectEntries(ledger, entryId, bookies))
                .exceptionally(cause -> listFragments(ledger, (bookie, firstEntryId) -> false));
    }

    /** Inspects the entries up to {@code lastEntryId}. Only {@code bookies} can count, and the future does not fail. */
    public CompletableFuture<List<Fragment>> inspectEntries(
            LedgerMetadata ledger, long lastEntryId, Set<BookieId> bookies) {
        Map<BookieId, AvailabilityOfEntriesOfLedger> listings = new ConcurrentHashMap<>();
        CompletableFuture<?>[] requests = LedgerAttributes.listBookies(ledger).stream()
                .filter(bookies::contains)
                .map(bookie -> client.listEntries(ledger.getLedgerId(), bookie)
                        .thenAccept(listing -> listings.put(bookie, listing)))
                .toArray(CompletableFuture<?>[]::new);
        return limitWait(CompletableFuture.allOf(requests))
                .handle((result, cause) -> listFragments(ledger, (bookie, firstEntryId) -> {
                    AvailabilityOfEntriesOfLedger listing = listings.get(bookie);
                    Long nextEntryId = ledger.getAllEnsembles().higherKey(firstEntryId);
                    return listing != null
                            && LongStream.rangeClosed(firstEntryId, nextEntryId == null ? lastEntryId : nextEntryId - 1)
                                    .allMatch(listing::isEntryAvailable);
                }));
    }

    /** Returns the entries that {@code bookie} has of a ledger in recovery, once its writer can add none there. Blocks. */
    public AvailabilityOfEntriesOfLedger fenceAndListEntries(long ledgerId, BookieId bookie) {
        return LogFailures.awaitResult(
                "compare ledger " + ledgerId + " with its copy on " + bookie,
                fenceLedger(ledgerId, bookie).thenCompose(ignored -> client.listEntries(ledgerId, bookie)));
    }

    private CompletableFuture<Void> fenceLedger(long ledgerId, BookieId bookie) {
        CompletableFuture<Void> result = new CompletableFuture<>();
        ReadEntryCallback callback = (code, id, entryId, entry, context) -> {
            if (code == BKException.Code.OK || code == BKException.Code.NoSuchEntryException) {
                result.complete(null);
            } else {
                result.completeExceptionally(BKException.create(code));
            }
        };
        try {
            client.getBookieClient()
                    .readEntry(
                            bookie,
                            ledgerId,
                            BookieProtocol.LAST_ADD_CONFIRMED,
                            callback,
                            /* ctx= */ null,
                            BookieProtocol.FLAG_DO_FENCING,
                            DigestManager.generateMasterKey(LedgerClient.PASSWORD));
        } catch (GeneralSecurityException e) {
            result.completeExceptionally(e);
        }
        return result;
    }

    private static List<Fragment> listFragments(LedgerMetadata ledger, BiPredicate<BookieId, Long> isComplete) {
        return ledger.getAllEnsembles().entrySet().stream()
                .map(fragment -> new Fragment(
                        fragment.getValue(),
                        fragment.getValue().stream()
                                .filter(bookie -> isComplete.test(bookie, fragment.getKey()))
                                .collect(Collectors.toSet())))
                .toList();
    }

    private static <T> CompletableFuture<T> limitWait(CompletableFuture<T> future) {
        return future.orTimeout(ClusterTimes.SILENCE_TIMEOUT.toNanos(), TimeUnit.NANOSECONDS);
    }
}
