package io.ltq.cluster.log;

import com.google.common.annotations.VisibleForTesting;
import com.google.common.base.Throwables;
import com.google.common.collect.Comparators;
import com.google.common.io.Closer;
import io.ltq.api.ErrorCode;
import io.ltq.api.LtqException;
import io.ltq.cluster.ClusterTimes;
import io.ltq.cluster.log.QueryLogStore.LogWriter;
import io.ltq.cluster.log.QueryLogStore.RecoveredLog;
import io.ltq.cluster.log.QueryLogStore.WritableLog;
import io.ltq.cluster.log.bookie.BookieConfig;
import io.ltq.cluster.log.bookie.BookieSupervisor;
import io.ltq.cluster.log.ledger.CopyInspector;
import io.ltq.cluster.log.ledger.LedgerClient;
import io.ltq.cluster.log.ledger.LedgerRotation;
import io.ltq.cluster.log.ledger.LogContent;
import io.ltq.cluster.log.ledger.LogLocation;
import io.ltq.cluster.log.ledger.LogReader;
import io.ltq.cluster.log.ledger.SlotLog;
import io.ltq.cluster.log.ledger.WriteCounters;
import io.ltq.cluster.log.ledger.WriterContext;
import io.ltq.cluster.log.maintenance.AssignedLedgers;
import io.ltq.cluster.log.maintenance.BookieCatchUp;
import io.ltq.cluster.log.maintenance.LedgerRepair;
import io.ltq.cluster.log.maintenance.LedgerRetention;
import io.ltq.cluster.log.maintenance.MaintenanceConfig;
import io.ltq.cluster.log.metadata.BookieRegistry;
import io.ltq.cluster.log.metadata.CatalogLedgerManager;
import io.ltq.cluster.log.metadata.ClusterClock;
import io.ltq.cluster.log.metadata.LedgerAttributes;
import io.ltq.cluster.log.metadata.LedgerCatalog;
import io.ltq.cluster.log.metadata.LedgerOwner;
import io.ltq.cluster.log.metadata.LogFailures;
import io.ltq.cluster.log.metadata.MemberFilter;
import io.ltq.cluster.log.metadata.MetadataStore;
import io.ltq.cluster.log.metadata.Registration;
import io.ltq.cluster.log.security.BookieSecurity;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BiPredicate;
import java.util.function.BooleanSupplier;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import org.apache.bookkeeper.client.api.LedgerMetadata;
import org.apache.bookkeeper.net.BookieId;
import org.apache.bookkeeper.versioning.Versioned;
import org.apache.curator.framework.CuratorFramework;
import org.apache.zookeeper.KeeperException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The query logs of the cluster on BookKeeper, together with this node's bookie. Thread-safe.
 *
 * <p>Invariant: all records of a query are in one slot of one ledger. A takeover stops the earlier writer, copies the
 * records into the successor's ledger, and only then stores the claim that points to the copy. A crash at any step thus
 * leaves a complete log, and no ledger's retention depends on another's.
 */
public final class BookKeeperLogStore implements QueryLogStore, AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(BookKeeperLogStore.class);

    private final LogStoreConfig config;
    private final Closer resources;
    private final LogExecutors executors;
    private final BookieRegistry registry;
    private final LedgerCatalog catalog;
    private final ClaimStore claims;
    private final ClusterClock clusterClock;
    private final BookieSupervisor bookie;
    private final CopyInspector inspector;
    private final LogMover mover;
    private final LogReader reader;
    private final LedgerRotation rotation;
    private final LedgerRetention retention;
    private final LedgerRepair repair;
    private final WriteCounters writeCounters = new WriteCounters();
    private final LongAdder claimCount = new LongAdder();
    private volatile BooleanSupplier isStarting = () -> false;

    private BookKeeperLogStore(
            LogStoreConfig config, MetadataStore store, MemberFilter members, LogTuning tuning, Closer resources)
            throws IOException {
        this.config = config;
        this.resources = resources;
        executors = new LogExecutors();
        registry = resources.register(new BookieRegistry(store, members));
        catalog = new LedgerCatalog(store);
        claims = new ClaimStore(store, catalog);
        clusterClock = new ClusterClock(store, tuning.clock()::getNanos, tuning.maxClockStep());
        CatalogLedgerManager ledgerManager = new CatalogLedgerManager(catalog, executors.createPool("metadata"));
        BookieSecurity security = BookieSecurity.of(config.host(), config.certificates());

        BookieConfig bookieConfig = new BookieConfig(
                config.nodeId(),
                config.incarnation(),
                config.host(),
                config.firstPort(),
                config.directory(),
                security,
                config.retention(),
                tuning.clock());
        bookie = resources.register(
                new BookieSupervisor(bookieConfig, store, registry, ledgerManager, tuning.diskSpaceProbe()));
        LedgerClient client = resources.register(
                new LedgerClient(registry, ledgerManager, security, config.nodeId(), config.copyCount()));
        reader = new LogReader(client);
        inspector = new CopyInspector(client);

        resources.register(executors);
        WriterContext context = new WriterContext(
                executors.createThread("commit"),
                tuning.commitInterval(),
                config.retention(),
                tuning.clock(),
                clusterClock,
                writeCounters);
        rotation = resources.register(new LedgerRotation(
                client, catalog, context, () -> LedgerOwner.generateOwner(config.nodeId(), config.incarnation())));
        mover = new LogMover(new LogMover.Services(client, rotation, reader, registry, claims), tuning);
        AssignedLedgers assigned = new AssignedLedgers(config.nodeId(), registry::listMembers, catalog);
        MaintenanceConfig maintenance =
                new MaintenanceConfig(config.copyCount(), config.retention(), tuning.absenceTimeout(), tuning.clock());
        retention = new LedgerRetention(client, catalog, registry, clusterClock, bookie::listCurrentDisks, maintenance);

        repair = new LedgerRepair(client, catalog, registry, maintenance);
        BookieCatchUp catchUp = new BookieCatchUp(
                bookie.getRestartGuard(),
                inspector,
                catalog,
                () -> bookie.listCurrentDisks().keySet());

        executors.repeatTask("bookie", BookieSupervisor.INTERVAL, bookie::superviseBookie);
        executors.repeatTask("registration", BookieSupervisor.INTERVAL, bookie::publishState);
        executors.repeatTask("registry", BookieSupervisor.INTERVAL, registry::reloadRegistrations);
        executors.repeatTask("compaction", LedgerCatalog.POLL_INTERVAL, bookie::compactEntryLogs);
        executors.repeatTask("catch-up", ClusterTimes.RETRY_INTERVAL, catchUp::runComparisons);
        executors.repeatTask("rotation", ClusterTimes.TICK_INTERVAL, () -> rotation.maintainLedgers(isMember()));
        repeatAsMember("move", mover::moveLogs);
        repeatAsMember("repair", () -> repair.repairLedgers(assigned.getLedgers()));
        repeatAsMember("spread", () -> repair.spreadLedger(assigned.getLedgers()));
        repeatAsMember("retention", () -> {
            boolean hasListedLedgers = assigned.refreshLedgers();
            // After the refresh, so that a suspension of this machine cannot date a ledger before its state was read.
            if (isStarting.getAsBoolean()) {
                clusterClock.observeClock();
            } else {
                clusterClock.synchronizeClock();
            }
            retention.expireLedgers(assigned.getLedgers());
            if (hasListedLedgers) {
                claims.deleteExpiredClaims(assigned.createFilter());
            }
        });
    }

    private void repeatAsMember(String name, Runnable task) {
        executors.repeatTask(name, LedgerCatalog.POLL_INTERVAL, () -> {
            if (isMember()) {
                task.run();
            }
        });
    }

    /**
     * Checks the directory and the port, and starts the client. Waits for the coordinators but not for other nodes; see {@link #isReady}.
     * The store changes no log and no record of a disk until {@code members} includes this process.
     *
     * @param zooKeeper a started client, which the store does not close
     */
    public static BookKeeperLogStore start(LogStoreConfig config, CuratorFramework zooKeeper, MemberFilter members)
            throws IOException {
        return start(config, zooKeeper, members, LogTuning.DEFAULT);
    }

    static BookKeeperLogStore start(
            LogStoreConfig config, CuratorFramework zooKeeper, MemberFilter members, LogTuning tuning)
            throws IOException {
        while (true) {
            try {
                return createStore(config, zooKeeper, members, tuning);
            } catch (LtqException e) {
                Throwable cause = Throwables.getRootCause(e);
                if (!(cause instanceof KeeperException.ConnectionLossException
                        || cause instanceof KeeperException.SessionExpiredException
                        || cause instanceof TimeoutException)) {
                    throw e;
                }
                LOG.warn("{}; its start is retried", e.getMessage());
            }
        }
    }

    private static BookKeeperLogStore createStore(
            LogStoreConfig config, CuratorFramework zooKeeper, MemberFilter members, LogTuning tuning)
            throws IOException {
        Closer resources = Closer.create();
        try {
            return new BookKeeperLogStore(config, new MetadataStore(zooKeeper), members, tuning, resources);
        } catch (UncheckedIOException e) {
            resources.close();
            throw new IOException(e.getMessage(), e);
        } catch (IOException | RuntimeException e) {
            resources.close();
            throw e;
        }
    }

    /** Starts the bookie of a process that has just become a member. A failed start is repeated in the background. */
    public void startBookie() {
        try {
            bookie.superviseBookie();
            bookie.publishState();
        } catch (UncheckedIOException | LtqException e) {
            LOG.warn("{}; the start of the bookie is retried", e.getMessage());
        }
    }

    /** Keeps this node from counting time toward the retention of any log while {@code isStarting} holds. */
    public void pauseRetentionWhile(BooleanSupplier isStarting) {
        this.isStarting = isStarting;
    }

    private boolean isMember() {
        return registry.isMember(config.nodeId(), config.incarnation());
    }

    /** Returns whether a ledger is open for new queries. */
    public boolean isReady() {
        return rotation.isReady();
    }

    @Override
    public CompletableFuture<WritableLog> createLog() {
        return rotation.openLog().thenApply(log -> {
            QueryId id = QueryId.generateId(log.getLocation(), log.getIdKey());
            LogWriter writer = new LogWriter(config.nodeId(), config.incarnation(), 0);
            return new WritableLog(id.text(), mover.trackLog(id, log, writer), List.of());
        });
    }

    @Override
    public CompletableFuture<LogWriter> findWriter(String queryId) {
        return executors.submitLookup(
                () -> claims.findClaim(QueryId.parseId(queryId)).writer());
    }

    @Override
    public CompletableFuture<Void> renewRetention(String queryId, BiPredicate<byte[], byte[]> isNeeded) {
        return executors.submitRenewal(() -> {
            if (isMember()) {
                LogLocation location =
                        claims.findClaim(QueryId.parseId(queryId)).location();
                retention.renewLedger(location.ledgerId(), () -> reader.testBoundaryRecords(location, isNeeded));
            }
            return null;
        });
    }

    @Override
    public CompletableFuture<Set<String>> selectStoredIds(Set<String> queryIds) {
        return executors.submitLookup(() -> claims.selectStoredIds(queryIds));
    }

    /** Reads the records known to be durable, without disturbing the writer. The newest ones may be missing. */
    @VisibleForTesting
    CompletableFuture<List<byte[]>> readRecords(String queryId) {
        return executors.submitRead(() ->
                reader.readRecords(claims.findClaim(QueryId.parseId(queryId)).location()));
    }

    @Override
    public CompletableFuture<RecoveredLog> recoverRecords(String queryId, LogWriter writer) {
        return recoverRecords(queryId, writer, byteCount -> {});
    }

    @Override
    public CompletableFuture<RecoveredLog> recoverRecords(String queryId, LogWriter writer, LongConsumer sizeListener) {
        return executors.submitRead(() -> recoverLog(QueryId.parseId(queryId), writer, sizeListener));
    }

    @Override
    public CompletableFuture<WritableLog> claimLog(String queryId, LogWriter writer) {
        return executors.submitRead(() -> takeOverLog(QueryId.parseId(queryId), writer));
    }

    private RecoveredLog recoverLog(QueryId id, LogWriter writer, LongConsumer sizeListener) {
        ClaimStore.Claim claim = claims.findClaim(id);
        if (!claim.writer().equals(writer)) {
            throw createClaimConflict();
        }
        boolean isOwnLog = writer.isProcess(config.nodeId(), config.incarnation());
        LogContent content = reader.recoverRecords(claim.location(), isOwnLog, sizeListener);
        LedgerMetadata ledger = claims.readLedger(claim.location());
        Duration outages = LedgerAttributes.measureOutages(ledger, clusterClock);
        return new RecoveredLog(
                content.records(),
                Comparators.max(
                        Duration.ZERO,
                        clusterClock.measureAge(content.timestampMillis()).minus(outages)),
                LedgerAttributes.getRetention(ledger, Duration.ZERO));
    }

    private WritableLog takeOverLog(QueryId id, LogWriter writer) {
        List<byte[]> records = recoverLog(id, writer, byteCount -> {}).records();
        SlotLog log = LogFailures.awaitResult("open a log", rotation.openLog());
        LogWriter successor = new LogWriter(config.nodeId(), config.incarnation(), writer.generation() + 1);
        try {
            LogFailures.awaitResults(
                    "copy the records", records.stream().map(log::appendRecord).toList());
            claims.transferRetention(claims.findClaim(id).location(), log.getLocation());
            if (!claims.storeClaim(id, new ClaimStore.Claim(log.getLocation(), successor))) {
                throw createClaimConflict();
            }
        } catch (RuntimeException e) {
            log.close();
            throw e;
        }
        claimCount.increment();
        return new WritableLog(id.text(), mover.trackLog(id, log, successor), records);
    }

    private static LtqException createClaimConflict() {
        return new LtqException(ErrorCode.UNAVAILABLE, "Another node has taken over the query; retry the request");
    }

    public LogStatistics getStatistics() {
        return new LogStatistics(
                writeCounters.records().sum(),
                writeCounters.bytes().sum(),
                writeCounters.entries().sum(),
                writeCounters.failedLedgers().sum(),
                claimCount.sum(),
                retention.getDeletedLedgerCount(),
                repair.getRestoredLedgerCount());
    }

    /**
     * Reads the metadata of every ledger, and lists the entries of the unverified ones, so it suits an operator's request and not a health probe.
     *
     * @param isLive selects the processes that have just answered a request; only their copies count
     */
    public CompletableFuture<ReplicationReport> reportReplication(Predicate<Registration> isLive) {
        return executors.submitRead(() -> {
            Set<BookieId> liveBookies = registry.selectBookies(isLive.and(Registration::isHealthy));
            List<CompletableFuture<List<CopyInspector.Fragment>>> inspections = catalog.readAllLedgers().stream()
                    .map(Versioned::getValue)
                    .map(ledger -> ledger.isClosed() && ledger.getLastEntryId() < 0
                            ? CompletableFuture.completedFuture(List.<CopyInspector.Fragment>of())
                            : inspector.inspectLedger(ledger, liveBookies))
                    .toList();
            return ReplicationReport.of(
                    LogFailures.awaitResults("inspect the copies", inspections),
                    registry.listMembers(),
                    liveBookies,
                    registry::findZone,
                    config.copyCount());
        });
    }

    /** Declares the following {@link #close} an orderly stop, after which no recovery waits for this node. */
    public void markDrained() {
        bookie.markDrained();
    }

    /** Fails the appends that are still pending, closes this node's ledgers and stops its bookie. */
    @Override
    public void close() {
        try {
            resources.close();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
