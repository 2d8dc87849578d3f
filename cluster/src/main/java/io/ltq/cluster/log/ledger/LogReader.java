package io.ltq.cluster.log.ledger;

import static io.ltq.fetch.FetchTimes.QUERY_LIFETIME_NANOS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import com.github.benmanes.caffeine.cache.AsyncCache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.Scheduler;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.primitives.Ints;
import com.google.common.util.concurrent.Uninterruptibles;
import io.ltq.cluster.ClusterTimes;
import io.ltq.cluster.log.metadata.LogFailures;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.apache.bookkeeper.client.api.ReadHandle;

/** Reads one log from a shared ledger, with or without stopping its writer. Thread-safe; methods block. */
public final class LogReader {
    /** The retries that span the time until the close of a log is visible: a paced commit and its confirmation. */
    private static final int CLOSE_POLL_COUNT = 20;

    private static final int MAX_CACHED_BYTES = 32 << 20;

    /** Bounds what one reader holds before it knows, and so can report, the size: 4 MB. */
    private static final int MAX_BATCH_ENTRY_COUNT = 8;

    private record EntryKey(long ledgerId, int entryId) {}

    private final LedgerClient client;
    /** Confirmed entries, which never change. The queries of a crashed node share most of theirs. */
    private final AsyncCache<EntryKey, byte[]> entryCache = Caffeine.newBuilder()
            .executor(Runnable::run)
            .scheduler(Scheduler.systemScheduler())
            .expireAfterWrite(QUERY_LIFETIME_NANOS, NANOSECONDS)
            .maximumWeight(MAX_CACHED_BYTES)
            .weigher((EntryKey key, byte[] bytes) -> bytes.length)
            .buildAsync();

    public LogReader(LedgerClient client) {
        this.client = client;
    }

    public List<byte[]> readRecords(LogLocation location) {
        return createScanner(openLedger(location), location).scanRecords();
    }

    /** Tests the first and the last confirmed record, and holds no others in memory. Returns false for an empty log. */
    public boolean testBoundaryRecords(LogLocation location, BiPredicate<byte[], byte[]> predicate) {
        Deque<byte[]> records = new ArrayDeque<>();
        createScanner(openLedger(location), location).forEachRecord(record -> {
            if (records.size() == 2) {
                records.removeLast();
            }
            records.addLast(record);
        });
        return !records.isEmpty() && predicate.test(records.getFirst(), records.getLast());
    }

    /** Passes the acknowledged records of a log that this process writes to {@code action}, in order. */
    public void forEachRecord(SlotLog log, Consumer<byte[]> action) {
        createScanner(log.getLedger(), log.getLocation()).forEachRecord(action);
    }

    /**
     * Returns all records that the log will ever have. The ledger is fenced only if the writer has not closed the log.
     *
     * @param isOwnLog whether this process is the writer, and so may just have closed the log
     * @param sizeListener receives the size of each chunk that is read, and may throw to stop the read
     */
    public LogContent recoverRecords(LogLocation location, boolean isOwnLog, LongConsumer sizeListener) {
        Optional<SlotScanner> closedLog = findClosedLog(location);
        for (int poll = 0; isOwnLog && closedLog.isEmpty() && poll < CLOSE_POLL_COUNT; poll++) {
            Uninterruptibles.sleepUninterruptibly(ClusterTimes.RETRY_INTERVAL);
            closedLog = findClosedLog(location);
        }
        return closedLog
                .orElseGet(() -> createScanner(recoverLedger(location.ledgerId()), location))
                .scanLog(sizeListener);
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

    private SlotScanner createScanner(ReadHandle ledger, LogLocation location) {
        // Of two concurrent recoveries, the one that closes the metadata decides where the ledger ends.
        long lastEntryId =
                ledger.isClosed() ? ledger.getLedgerMetadata().getLastEntryId() : ledger.getLastAddConfirmed();
        return new SlotScanner(
                entryIds -> readEntries(ledger, entryIds), Math.toIntExact(lastEntryId), location.slot());
    }

    /** Reads each batch when the iteration reaches it. */
    private Iterable<Entry> readEntries(ReadHandle ledger, int[] entryIds) {
        return Iterables.concat(Lists.transform(
                Lists.partition(Ints.asList(entryIds), MAX_BATCH_ENTRY_COUNT), batch -> readBatch(ledger, batch)));
    }

    private List<Entry> readBatch(ReadHandle ledger, List<Integer> entryIds) {
        List<CompletableFuture<Entry>> reads = entryIds.stream()
                .map(id -> entryCache.get(new EntryKey(ledger.getId(), id), (key, executor) -> readEntry(ledger, id)))
                .map(read -> read.thenApply(Entry::decodeEntry))
                .toList();
        return LogFailures.awaitResults("read ledger " + ledger.getId(), reads);
    }

    private static CompletableFuture<byte[]> readEntry(ReadHandle ledger, int entryId) {
        return ledger.readUnconfirmedAsync(entryId, entryId).thenApply(entries -> {
            try (entries) {
                return entries.getEntry(entryId).getEntryBytes();
            }
        });
    }
}
