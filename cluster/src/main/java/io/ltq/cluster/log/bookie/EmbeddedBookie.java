package io.ltq.cluster.log.bookie;

import com.google.common.annotations.VisibleForTesting;
import io.ltq.cluster.ClusterTimes;
import io.ltq.cluster.log.metadata.CatalogLedgerManager;
import io.ltq.cluster.log.metadata.ConditionTimer;
import io.netty.buffer.ByteBufAllocator;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.LongPredicate;
import java.util.stream.Stream;
import org.apache.bookkeeper.bookie.Bookie;
import org.apache.bookkeeper.bookie.BookieImpl;
import org.apache.bookkeeper.bookie.DefaultEntryLogger;
import org.apache.bookkeeper.bookie.EntryLogCompaction;
import org.apache.bookkeeper.bookie.UncleanShutdownDetectionImpl;
import org.apache.bookkeeper.conf.ServerConfiguration;
import org.apache.bookkeeper.net.BookieId;
import org.apache.bookkeeper.proto.BookieServer;
import org.apache.bookkeeper.stats.NullStatsLogger;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One run of a BookKeeper storage server. It is assembled without cookies, registration and disk thresholds, which
 * {@link DiskIdentity} and {@link BookieSupervisor} replace.
 */
final class EmbeddedBookie implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(EmbeddedBookie.class);
    private static final int MIB = 1 << 20;
    private static final String JOURNAL_DIRECTORY = "journal";
    private static final String LEDGER_DIRECTORY = "ledgers";

    private final BookieServer server;
    private final ReplayCheckingStorage storage;
    private final IdleCheckpointer checkpointer;
    private final SyncProbe syncProbe = new SyncProbe(this::syncJournal);
    private final ConditionTimer<Long> entryLogTimer;

    private EmbeddedBookie(BookieServer server, BookieConfig config) {
        this.server = server;
        storage = (ReplayCheckingStorage) server.getBookie().getLedgerStorage();
        checkpointer = new IdleCheckpointer((BookieImpl) server.getBookie(), config.clock());
        // The ledgers of short queries are deleted within three segment durations plus the retention.
        entryLogTimer = new ConditionTimer<>(
                config.clock(), config.retention().plus(ClusterTimes.LOG_SEGMENT_DURATION.multipliedBy(3)));
    }

    /** Returns the directories that must exist before {@link #start}. */
    static List<Path> listDataDirectories(BookieConfig config) {
        return Stream.of(JOURNAL_DIRECTORY, LEDGER_DIRECTORY)
                .map(name -> BookieImpl.getCurrentDirectory(
                                config.getStorageDirectory().resolve(name).toFile())
                        .toPath())
                .toList();
    }

    static EmbeddedBookie start(
            BookieConfig config, DiskIdentity identity, CatalogLedgerManager ledgerManager, RestartGuard guard)
            throws IOException {
        guard.loadLedgers(BookieId.parse(identity.getDiskId()));
        ServerConfiguration configuration = new ServerConfiguration();
        configureNetwork(configuration, config, identity);
        configureJournal(configuration, config.getStorageDirectory().resolve(JOURNAL_DIRECTORY));
        configureStorage(configuration, config.getStorageDirectory().resolve(LEDGER_DIRECTORY));
        try {
            return new EmbeddedBookie(startServer(configuration, ledgerManager, guard), config);
        } catch (Exception e) {
            if (e instanceof InterruptedException) {
                Thread.currentThread().interrupt();
            }
            throw new IOException(
                    "start on " + config.host() + ":" + identity.getPort() + " in " + config.directory() + " failed: "
                            + e.getMessage(),
                    e);
        }
    }

    private static BookieServer startServer(
            ServerConfiguration configuration, CatalogLedgerManager ledgerManager, RestartGuard guard)
            throws Exception {
        // A BookieServer that cannot bind its port leaves its threads running.
        checkPort(configuration.getAdvertisedAddress(), configuration.getBookiePort());
        FailStopBookie bookie = FailStopBookie.createBookie(configuration, ledgerManager, guard);
        BookieServer server = new BookieServer(
                configuration,
                bookie,
                NullStatsLogger.INSTANCE,
                ByteBufAllocator.DEFAULT,
                new UncleanShutdownDetectionImpl(bookie.getLedgerDirsManager()));
        startOrRelease(server);
        return server;
    }

    /** Starts {@code server}, or releases its port, threads and files so that a later start can succeed. */
    @VisibleForTesting
    static void startOrRelease(BookieServer server) throws IOException, InterruptedException {
        Bookie bookie = server.getBookie();
        try {
            server.start();
            if (!server.isRunning() || ((ReplayCheckingStorage) bookie.getLedgerStorage()).hasFailed()) {
                throw new IOException("the journal could not be replayed");
            }
        } catch (IOException | InterruptedException | RuntimeException e) {
            // A BookieServer that has not started releases only its port.
            server.shutdown();
            server.getBookieRequestProcessor().close();
            bookie.shutdown();
            throw e;
        }
    }

    /** Deletes the entry logs of a stopped bookie in which no ledger matches {@code ledgerExists}. Needs no free space. */
    static void deleteExpiredEntryLogs(BookieConfig config, LongPredicate ledgerExists) throws IOException {
        if (!listDataDirectories(config).stream().allMatch(Files::exists)) {
            return;
        }
        ServerConfiguration configuration = new ServerConfiguration();
        configureStorage(configuration, config.getStorageDirectory().resolve(LEDGER_DIRECTORY));
        try (DefaultEntryLogger logger = new DefaultEntryLogger(configuration)) {
            for (long logId : logger.getEntryLogsSet()) {
                try {
                    if (logger.getEntryLogMetadata(logId).getLedgersMap().keys().stream()
                            .noneMatch(ledgerExists::test)) {
                        logger.removeEntryLog(logId);
                    }
                } catch (IOException e) {
                    LOG.debug("The entry log {} is unreadable and is kept", logId, e);
                }
            }
        }
    }

    static void checkPort(String host, int port) throws IOException {
        try {
            new ServerSocket(port, 1, InetAddress.getByName(host)).close();
        } catch (IOException e) {
            throw new IOException("The bookie cannot listen on " + host + ":" + port + ": " + e.getMessage(), e);
        }
    }

    private static void configureNetwork(
            ServerConfiguration configuration, BookieConfig config, DiskIdentity identity) {
        configuration.setBookieId(identity.getDiskId());
        configuration.setAdvertisedAddress(config.host());
        configuration.setBookiePort(identity.getPort());
        // With any value here, the bookie binds the advertised address instead of the wildcard address.
        configuration.setListeningInterface("default");
        configuration.setAllowLoopback(true);
        configuration.setServerNumIOThreads(1);
        // An add only copies the entry to memory and queues it for the journal, so it runs on the I/O thread.
        configuration.setNumAddWorkerThreads(0);
        configuration.setNumReadWorkerThreads(1);
        configuration.setNumHighPriorityWorkerThreads(1);
        configuration.setRequestTimerTickDurationMs(1000);
        configuration.setStatisticsEnabled(false);
        config.security().configureServer(configuration);
    }

    private static void configureJournal(ServerConfiguration configuration, Path directory) {
        configuration.setJournalDirName(directory.toString());
        configuration.setMaxJournalSizeMB(32);
        configuration.setMaxBackupJournals(0);
        // Needs reflective access to java.io, and journal files are deleted within seconds under load.
        configuration.setJournalRemovePagesFromCache(false);
        configuration.setProperty("journalPreAllocSizeMB", 4);
        configuration.setJournalMaxMemorySizeMb(32);
        configuration.setJournalWriteBufferSizeKB(1024);
        // Writers group their records already, and a timed wait would cost a wake-up per commit.
        configuration.setJournalMaxGroupWaitMSec(0);
    }

    private static void configureStorage(ServerConfiguration configuration, Path directory) {
        configuration.setLedgerDirNames(new String[] {directory.toString()});
        configuration.setLedgerStorageClass(ReplayCheckingStorage.class.getName());
        configuration.setSkipListSizeLimit(4 * MIB);
        // Entries are few and large, so the arena would allocate a mostly unused chunk of 4 MiB per table.
        configuration.setSkipListArenaMaxAllocSize(0);
        configuration.setEntryLogSizeLimit(32L * MIB);
        configuration.setEntryLogFilePreAllocationEnabled(false);
        // The default of 512 bytes costs over 100 system calls per entry read.
        configuration.setReadBufferBytes(32 * 1024);
        configuration.setWriteBufferBytes(MIB / 2);
        configuration.setPageLimit(1024);
        configuration.setOpenFileLimit(256);
        configuration.setGcWaitTime(5000);
        configuration.setVerifyMetadataOnGc(true);
        configuration.setGcOverreplicatedLedgerWaitTime(0, TimeUnit.SECONDS);
        // Entry logs normally expire whole. Compaction frees those of which a long query retains a small part.
        configuration.setMinorCompactionThreshold(0.1);
        configuration.setMinorCompactionInterval(60);
        configuration.setMajorCompactionInterval(0);
    }

    void checkpointIfDue() throws IOException {
        checkpointer.checkpointIfDue();
    }

    boolean isRunning() {
        return server.isRunning() && !storage.hasFailed();
    }

    /** Returns whether the disk completes its syncs; see {@link SyncProbe}. */
    boolean probeDisk() {
        return syncProbe.probeDisk();
    }

    private CompletableFuture<Void> syncJournal() {
        CompletableFuture<Void> sync = new CompletableFuture<>();
        server.getBookie().forceLedger(0, (code, ledgerId, entryId, bookie, context) -> sync.complete(null), this);
        return sync;
    }

    /** Removes the entries of deleted ledgers from the entry logs that a long query keeps beyond the retention. */
    void compactEntryLogs() {
        EntryLogCompaction.compactEntryLogs(storage, entryLogTimer::selectTimedOutKeys);
    }

    @Override
    public void close() {
        server.shutdown();
    }
}
