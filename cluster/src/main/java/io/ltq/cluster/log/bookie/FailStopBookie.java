package io.ltq.cluster.log.bookie;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import java.io.File;
import java.io.IOException;
import org.apache.bookkeeper.bookie.BookieException;
import org.apache.bookkeeper.bookie.BookieImpl;
import org.apache.bookkeeper.bookie.BookieResources;
import org.apache.bookkeeper.bookie.LedgerDirsManager;
import org.apache.bookkeeper.bookie.LedgerStorage;
import org.apache.bookkeeper.conf.ServerConfiguration;
import org.apache.bookkeeper.discover.BookieServiceInfo;
import org.apache.bookkeeper.meta.LedgerManager;
import org.apache.bookkeeper.proto.BookkeeperInternalCallbacks.WriteCallback;
import org.apache.bookkeeper.stats.NullStatsLogger;
import org.apache.bookkeeper.util.DiskChecker;

/**
 * A bookie that either accepts entries or fails, and never reports itself read-only. That reply makes a writer replace
 * the bookie although the other two acknowledge, which fails the ledger in a cluster that has no spare bookie.
 */
final class FailStopBookie extends BookieImpl {
    private FailStopBookie(
            ServerConfiguration configuration,
            LedgerStorage storage,
            DiskChecker diskChecker,
            LedgerDirsManager directories)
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
    }

    static FailStopBookie createBookie(ServerConfiguration configuration, LedgerManager ledgerManager)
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
        LedgerStorage storage = BookieResources.createLedgerStorage(
                configuration,
                ledgerManager,
                directories,
                directories,
                NullStatsLogger.INSTANCE,
                ByteBufAllocator.DEFAULT);
        return new FailStopBookie(configuration, storage, diskChecker, directories);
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
        super.addEntry(entry, ackBeforeSync, callback, context, masterKey);
    }
}
