package io.ltq.cluster.log.bookie;

import com.google.common.collect.ImmutableList;
import io.ltq.cluster.log.metadata.CatalogLedgerManager;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.apache.bookkeeper.bookie.BookieException;
import org.apache.bookkeeper.bookie.BookieImpl;
import org.apache.bookkeeper.bookie.BookieResources;
import org.apache.bookkeeper.bookie.CompactableLedgerStorage;
import org.apache.bookkeeper.bookie.LedgerDirsManager;
import org.apache.bookkeeper.bookie.LedgerStorage;
import org.apache.bookkeeper.conf.ServerConfiguration;
import org.apache.bookkeeper.discover.BookieServiceInfo;
import org.apache.bookkeeper.net.BookieId;
import org.apache.bookkeeper.proto.BookieProtocol;
import org.apache.bookkeeper.proto.BookkeeperInternalCallbacks.WriteCallback;
import org.apache.bookkeeper.stats.NullStatsLogger;
import org.apache.bookkeeper.util.DiskChecker;

/**
 * A bookie that either accepts entries or fails, and never reports itself read-only. That reply makes a writer replace
 * the bookie although the other two acknowledge, which fails the ledger in a cluster that has no spare bookie.
 * It also applies the decisions of a {@link RestartGuard}.
 */
final class FailStopBookie extends BookieImpl {
    private final BookieId id;
    private final RestartGuard guard;

    private FailStopBookie(
            ServerConfiguration configuration,
            LedgerStorage storage,
            DiskChecker diskChecker,
            LedgerDirsManager directories,
            RestartGuard guard)
            throws IOException, InterruptedException, BookieException {
        super(
                configuration,
                /* registrationManager= */ null,
                storage,
                diskChecker,
                directories,
                directories,
                NullStatsLogger.INSTANCE,
                ByteBufAllocator.DEFAULT,
                BookieServiceInfo.NO_INFO);
        this.guard = guard;
        id = BookieId.parse(configuration.getBookieId());
    }

    static FailStopBookie createBookie(
            ServerConfiguration configuration, CatalogLedgerManager ledgerManager, RestartGuard guard)
            throws IOException, InterruptedException, BookieException {
        configuration.setReadOnlyModeEnabled(false);
        DiskChecker diskChecker =
                new DiskChecker(configuration.getDiskUsageThreshold(), configuration.getDiskUsageWarnThreshold()) {
                    /** Reports a usage of 0, because {@link DiskSpace} replaces the percentage thresholds. */
                    @Override
                    public float checkDir(File directory) {
                        return 0;
                    }
                };
        LedgerDirsManager directories =
                BookieResources.createLedgerDirsManager(configuration, diskChecker, NullStatsLogger.INSTANCE);
        CompletableFuture<CompactableLedgerStorage> createdStorage = new CompletableFuture<>();
        LedgerStorage storage = BookieResources.createLedgerStorage(
                configuration,
                ledgerManager.createCollectorView(() -> listStoredIds(createdStorage.join())),
                directories,
                directories,
                NullStatsLogger.INSTANCE,
                ByteBufAllocator.DEFAULT);
        createdStorage.complete((CompactableLedgerStorage) storage);
        storage.registerLedgerDeletionListener(guard::removeDeletedLedger);
        return new FailStopBookie(configuration, storage, diskChecker, directories, guard);
    }

    private static List<Long> listStoredIds(CompactableLedgerStorage storage) {
        try {
            return ImmutableList.copyOf(storage.getActiveLedgersInRange(0, Long.MAX_VALUE));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Marks the bookie as running first, because BookKeeper releases nothing after a failed replay otherwise. */
    @Override
    public synchronized void start() {
        getStateManager().initState();
        super.start();
    }

    @Override
    public boolean isReadOnly() {
        return false;
    }

    @Override
    public void addEntry(ByteBuf entry, boolean ackBeforeSync, WriteCallback callback, Object context, byte[] masterKey)
            throws IOException, BookieException, InterruptedException {
        if (super.isReadOnly()) {
            entry.release();
            throw new IOException("The bookie is shutting down");
        }
        long ledgerId = entry.getLong(entry.readerIndex());
        if (guard.isFenced(ledgerId)) {
            entry.release();
            throw BookieException.create(BookieException.Code.LedgerFencedException);
        }
        guard.recordEntry(ledgerId, entry.getLong(entry.readerIndex() + Long.BYTES));
        super.addEntry(entry, ackBeforeSync, callback, context, masterKey);
    }

    /** Replies "unknown", which a recovery counts as no reply, for a missing entry that the guard forbids it to deny. */
    @Override
    public ByteBuf readEntry(long ledgerId, long entryId) throws IOException, BookieException {
        try {
            return super.readEntry(ledgerId, entryId);
        } catch (NoEntryException | NoLedgerException e) {
            // A last confirmed entry that is too low only makes a recovery start earlier.
            if (entryId == BookieProtocol.LAST_ADD_CONFIRMED || guard.mayDenyEntry(ledgerId, entryId)) {
                throw e;
            }
            guard.requestComparison(new RestartGuard.Comparison(id, ledgerId));
            throw new BookieException.DataUnknownException(e);
        }
    }
}
