package io.ltq.cluster.log.ledger;

import com.google.common.util.concurrent.Uninterruptibles;
import io.ltq.cluster.log.metadata.LogFailures;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.apache.bookkeeper.client.api.ReadHandle;

/** Reads one log from a shared ledger, with or without stopping its writer. Thread-safe; methods block. */
public final class LogReader {
    /** The time within which a running writer makes the close of a log visible: one paced commit and its confirmation. */
    private static final Duration CLOSE_VISIBILITY_DELAY = Duration.ofMillis(100);

    private final LedgerClient client;

    public LogReader(LedgerClient client) {
        this.client = client;
    }

    public List<byte[]> readRecords(LogLocation location) {
        return createScanner(openLedger(location), location).scanRecords();
    }

    /**
     * Returns all records that the log will ever have. The ledger is fenced only if the writer has not closed the log.
     *
     * @param isWriterRegistered whether the writer may be running, and so may just have closed the log
     */
    public List<byte[]> recoverRecords(LogLocation location, boolean isWriterRegistered) {
        Optional<SlotScanner> closedLog = findClosedLog(location);
        if (closedLog.isEmpty() && isWriterRegistered) {
            Uninterruptibles.sleepUninterruptibly(CLOSE_VISIBILITY_DELAY);
            closedLog = findClosedLog(location);
        }
        return closedLog
                .orElseGet(() -> createScanner(recoverLedger(location.ledgerId()), location))
                .scanRecords();
    }

    private Optional<SlotScanner> findClosedLog(LogLocation location) {
        ReadHandle ledger = openLedger(location);
        return Optional.of(createScanner(ledger, location)).filter(scanner -> ledger.isClosed() || scanner.isClosed());
    }

    private ReadHandle openLedger(LogLocation location) {
        return LogFailures.awaitResult("open ledger " + location.ledgerId(), client.openLedger(location.ledgerId()));
    }

    private ReadHandle recoverLedger(long ledgerId) {
        return LogFailures.awaitResult("recover ledger " + ledgerId, client.recoverLedger(ledgerId));
    }

    private static SlotScanner createScanner(ReadHandle ledger, LogLocation location) {
        // Of two concurrent recoveries, the one that closes the metadata decides where the ledger ends.
        long lastEntryId =
                ledger.isClosed() ? ledger.getLedgerMetadata().getLastEntryId() : ledger.getLastAddConfirmed();
        return new SlotScanner(
                entryIds -> readEntries(ledger, entryIds), Math.toIntExact(lastEntryId), location.slot());
    }

    private static List<Entry> readEntries(ReadHandle ledger, int[] entryIds) {
        return LogFailures.awaitResults(
                "read ledger " + ledger.getId(),
                IntStream.of(entryIds)
                        .mapToObj(entryId -> readEntry(ledger, entryId))
                        .toList());
    }

    private static CompletableFuture<Entry> readEntry(ReadHandle ledger, int entryId) {
        return ledger.readUnconfirmedAsync(entryId, entryId).thenApply(entries -> {
            try (entries) {
                return Entry.decodeEntry(entries.getEntry(entryId).getEntryBytes());
            }
        });
    }
}
