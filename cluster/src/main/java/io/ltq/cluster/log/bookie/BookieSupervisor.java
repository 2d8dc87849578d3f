package io.ltq.cluster.log.bookie;

import com.google.common.util.concurrent.RateLimiter;
import io.ltq.api.LtqException;
import io.ltq.cluster.log.metadata.BookieRegistry;
import io.ltq.cluster.log.metadata.CatalogLedgerManager;
import io.ltq.cluster.log.metadata.LedgerCatalog;
import io.ltq.cluster.log.metadata.MetadataStore;
import io.ltq.cluster.log.metadata.Registration;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.Map;
import java.util.function.Function;
import org.apache.bookkeeper.net.BookieId;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps this node's bookie running on a current disk, and its registration true to its state. A bookie that stops on an
 * I/O error is started again once there is space; meanwhile the node writes its queries to other bookies.
 * Only a member starts or registers its bookie, since either would displace a running node with the same id.
 * Thread-safe; methods block.
 */
public final class BookieSupervisor implements Closeable {
    /** The period of {@link #superviseBookie}, and so the age from which a copy of the disk is detected as outdated. */
    public static final Duration INTERVAL = Duration.ofMillis(500);

    private static final Logger LOG = LoggerFactory.getLogger(BookieSupervisor.class);
    private static final double MAX_STARTS_PER_SECOND = 0.2;

    private final BookieConfig config;
    private final MetadataStore store;
    private final BookieRegistry registry;
    private final CatalogLedgerManager ledgerManager;
    private final Function<Path, DiskSpace> diskSpaceProbe;
    private final FileChannel lockFile;
    private final RestartGuard restartGuard;
    private final RateLimiter startLimiter = RateLimiter.create(MAX_STARTS_PER_SECOND);
    /** Guards the registration, which must not wait for a call that a hung disk blocks. */
    private final Object registrationLock = new Object();

    private volatile @Nullable RunningBookie running;
    private volatile DiskSpace space = DiskSpace.SUFFICIENT;
    private volatile boolean hasAttemptedStart;
    private volatile boolean isTerminated;
    private volatile boolean isDrained;
    private boolean hasFailedStart;

    private record RunningBookie(EmbeddedBookie bookie, DiskIdentity identity) {}

    public BookieSupervisor(
            BookieConfig config,
            MetadataStore store,
            BookieRegistry registry,
            CatalogLedgerManager ledgerManager,
            Function<Path, DiskSpace> diskSpaceProbe)
            throws IOException {
        this.config = config;
        this.store = store;
        this.registry = registry;
        this.ledgerManager = ledgerManager;
        this.diskSpaceProbe = diskSpaceProbe;
        restartGuard = new RestartGuard(new LedgerCatalog(store));
        lockFile = lockDirectory(config.directory());
        try {
            EmbeddedBookie.checkPort(config.host(), DiskIdentity.predictPort(config, store));
        } catch (IOException | RuntimeException e) {
            lockFile.close();
            throw e;
        }
    }

    public RestartGuard getRestartGuard() {
        return restartGuard;
    }

    /** Returns the node id of each bookie, running or not, without those whose disks have been replaced. */
    public Map<BookieId, String> listCurrentDisks() {
        return DiskIdentity.listCurrentDisks(store);
    }

    private static FileChannel lockDirectory(Path directory) throws IOException {
        Files.createDirectories(directory);
        FileChannel channel =
                FileChannel.open(directory.resolve("lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
        if (channel.tryLock() == null) {
            channel.close();
            throw new IOException("Another process uses the directory " + directory);
        }
        return channel;
    }

    /** Starts or stops the bookie as its disk requires. */
    public synchronized void superviseBookie() {
        if (isTerminated) {
            return;
        }
        updateDiskSpace();
        try {
            if (running != null && !running.bookie().isRunning()) {
                LOG.warn("The bookie has stopped after an I/O error in {}", config.directory());
                stopBookie();
            }
            if (running == null && isMember() && startLimiter.tryAcquire()) {
                startBookie();
            }
            if (running != null && !running.identity().advanceSequence()) {
                LOG.error("Another process has started with the node id {}; this bookie stops", config.nodeId());
                isTerminated = true;
                stopBookie();
                return;
            }
            if (running != null) {
                running.bookie().checkpointIfDue();
            }
        } catch (IOException e) {
            stopBookie();
            throw new UncheckedIOException("The bookie cannot run: " + e.getMessage(), e);
        }
    }

    private void startBookie() throws IOException {
        try {
            if (hasFailedStart || space == DiskSpace.EXHAUSTED) {
                deleteExpiredFiles();
            }
            if (space != DiskSpace.EXHAUSTED) {
                DiskIdentity identity = new DiskIdentity(config, store);
                running = new RunningBookie(
                        EmbeddedBookie.start(config, identity, ledgerManager, restartGuard), identity);
                hasFailedStart = false;
            }
        } catch (IOException e) {
            hasFailedStart = true;
            throw e;
        } finally {
            hasAttemptedStart = true;
        }
    }

    /** Only a running bookie collects the files of expired ledgers, and those files may keep it from starting. */
    private void deleteExpiredFiles() throws IOException {
        if (!DiskIdentity.deleteUnusedStorage(config, store) && space != DiskSpace.SUFFICIENT) {
            // A ledger that a waiting client renews must not retain the files of all others.
            EmbeddedBookie.deleteExpiredEntryLogs(config, new LedgerCatalog(store).listLedgerIds()::contains);
        }
        updateDiskSpace();
    }

    /** Probes the disk and registers the bookie's state. Expected once per {@link #INTERVAL}. */
    public void publishState() {
        synchronized (registrationLock) {
            if (hasAttemptedStart && !isTerminated && isMember()) {
                registry.registerNode(describeNode(running));
            }
        }
    }

    public void compactEntryLogs() {
        RunningBookie current = running;
        if (current != null) {
            current.bookie().compactEntryLogs();
        }
    }

    private boolean isMember() {
        return registry.isMember(config.nodeId(), config.incarnation());
    }

    private void updateDiskSpace() {
        DiskSpace previous = space;
        space = diskSpaceProbe.apply(config.directory());
        if (space != previous) {
            LOG.warn(
                    "Free space in {} changed from {} to {}; the bookie gets new ledgers only while it is SUFFICIENT",
                    config.directory(),
                    previous,
                    space);
        }
    }

    private Registration describeNode(@Nullable RunningBookie current) {
        if (current == null) {
            return new Registration(
                    config.nodeId(), config.incarnation(), "none", config.host(), 0, Registration.State.STOPPED);
        }
        DiskIdentity identity = current.identity();
        Registration.State state =
                space == DiskSpace.SUFFICIENT ? Registration.State.WRITABLE : Registration.State.LOW_SPACE;
        if (!current.bookie().probeDisk()) {
            state = Registration.State.STALLED;
        }
        return new Registration(
                config.nodeId(), config.incarnation(), identity.getDiskId(), config.host(), identity.getPort(), state);
    }

    private void stopBookie() {
        RunningBookie stopped = running;
        running = null;
        if (stopped != null) {
            stopped.bookie().close();
        }
    }

    /** Makes {@link #close} record where this bookie's copies end. */
    public void markDrained() {
        isDrained = true;
    }

    @Override
    public synchronized void close() throws IOException {
        RunningBookie stopped = running;
        isTerminated = true;
        try (lockFile) {
            stopBookie();
            if (store.isConnected()) {
                boolean wasRegistered;
                synchronized (registrationLock) {
                    wasRegistered = registry.unregisterNode(config.nodeId());
                }
                if (stopped != null) {
                    stopped.identity().advanceSequence();
                    // A process that another has replaced does not know the last entries.
                    if (isDrained && wasRegistered) {
                        restartGuard.recordStop(
                                BookieId.parse(stopped.identity().getDiskId()));
                    }
                }
            }
        } catch (LtqException e) {
            LOG.warn("The coordinators have not recorded the stop of the bookie: {}", e.getMessage());
        }
    }
}
