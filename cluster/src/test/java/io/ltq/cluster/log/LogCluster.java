package io.ltq.cluster.log;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.ltq.api.ErrorCode;
import io.ltq.api.Json;
import io.ltq.api.LtqException;
import io.ltq.cluster.ClusterCertificates;
import io.ltq.cluster.LoopbackPorts;
import io.ltq.cluster.coordinator.Coordinator;
import io.ltq.cluster.coordinator.CoordinatorClients;
import io.ltq.cluster.coordinator.CoordinatorConfig;
import io.ltq.cluster.log.QueryLogStore.WritableLog;
import io.ltq.cluster.log.bookie.DiskSpace;
import io.ltq.cluster.log.metadata.LedgerAttributes;
import io.ltq.cluster.log.metadata.LedgerCatalog;
import io.ltq.cluster.log.metadata.MetadataStore;
import io.ltq.cluster.log.metadata.Registration;
import io.ltq.engine.spi.TimeSource;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.bookkeeper.client.api.LedgerMetadata;
import org.apache.bookkeeper.net.BookieId;
import org.apache.bookkeeper.versioning.Versioned;
import org.apache.commons.io.FileUtils;
import org.apache.curator.framework.CuratorFramework;
import org.awaitility.Awaitility;
import org.awaitility.core.ConditionFactory;

/** A ZooKeeper server and log stores with real bookies in this JVM, on a clock that a test can advance. */
final class LogCluster implements AutoCloseable {
    static final String HOST = "127.0.0.1";
    static final Duration RETENTION = LogStoreConfig.DEFAULT_RETENTION;
    private static final Duration TIMEOUT = Duration.ofSeconds(60);

    static final Duration UNREACHED_DURATION = Duration.ofDays(10_000);

    private final Path directory;

    private final CuratorFramework zooKeeper;
    private final Map<String, BookKeeperLogStore> stores = new ConcurrentHashMap<>();
    private final Map<String, Integer> firstPorts = new HashMap<>();
    private final Map<Path, DiskSpace> diskSpaces = new ConcurrentHashMap<>();
    private final Map<String, String> processEnvironment = new HashMap<>();
    private final AtomicLong clockOffsetNanos = new AtomicLong();
    private final TestMembers members = new TestMembers();
    private Duration retention = RETENTION;
    private Duration moveDelay = LogTuning.DEFAULT.moveDelay();
    private Coordinator coordinator;
    private int copyCount = LogStoreConfig.DEFAULT_COPY_COUNT;
    private ClusterCertificates certificates;

    LogCluster(Path directory) throws IOException, InterruptedException {
        this.directory = directory;
        startCoordinator();
        zooKeeper = new CoordinatorClients(getConnectString(), null).createCurator();
    }

    void startCoordinator() throws IOException, InterruptedException {
        coordinator = Coordinator.start(
                CoordinatorConfig.createStandalone(getDirectory("coordinator"), getFirstPort("coordinator")));
    }

    void stopCoordinator() {
        coordinator.close();
    }

    String getConnectString() {
        return coordinator.getConnectString();
    }

    MetadataStore getMetadata() {
        return new MetadataStore(zooKeeper);
    }

    /** Returns the metadata of the ledger in which the query was created. */
    Optional<LedgerMetadata> findFirstLedger(String queryId) {
        return new LedgerCatalog(getMetadata())
                .findLedger(QueryId.parseId(queryId).location().ledgerId())
                .map(Versioned::getValue);
    }

    /** Applies to the nodes started from now on. */
    void setCopyCount(int copyCount) {
        this.copyCount = copyCount;
    }

    /** Applies to the nodes started from now on. */
    void setCertificates(ClusterCertificates certificates) {
        this.certificates = certificates;
    }

    /** Applies to the nodes started from now on. */
    void setRetention(Duration retention) {
        this.retention = retention;
    }

    /** Keeps a log in its ledger however far the clock is advanced. Applies to the nodes started from now on. */
    void disableMoves() {
        moveDelay = UNREACHED_DURATION;
    }

    /** Applies to the nodes started from now on. */
    void setMoveDelay(Duration moveDelay) {
        this.moveDelay = moveDelay;
    }

    TestMembers getMembers() {
        return members;
    }

    /** Returns the metadata of the ledger that has the query's current log. */
    LedgerMetadata getCurrentLedger(String queryId) {
        ClaimStore claims = new ClaimStore(getMetadata(), new LedgerCatalog(getMetadata()));
        return claims.readLedger(claims.findClaim(QueryId.parseId(queryId)).location());
    }

    /** Returns the mutable environment variables of the node processes started from now on. */
    Map<String, String> getProcessEnvironment() {
        return processEnvironment;
    }

    void setDiskSpace(String nodeId, DiskSpace space) {
        diskSpaces.put(getDirectory(nodeId), space);
    }

    void advanceClock(Duration duration) {
        clockOffsetNanos.addAndGet(duration.toNanos());
    }

    /** Advances the cluster clock, which misses a step of the local clock that coincides with its write. */
    void advanceClusterClock(Duration duration) {
        long targetMillis = readClusterMillis() + duration.toMillis();
        while (readClusterMillis() < targetMillis) {
            advanceClock(duration);
            int version = readClusterClock().version();
            waitUntil(() ->
                    readClusterMillis() >= targetMillis || readClusterClock().version() >= version + 2);
        }
    }

    long readClusterMillis() {
        return Json.decodeValue(readClusterClock().data(), Long.class);
    }

    private MetadataStore.Node readClusterClock() {
        return getMetadata().readNode("/clock").orElseThrow();
    }

    /** Waits until every member has maintained its ledgers at least twice. */
    void awaitMaintenance() {
        Awaitility.await()
                .pollDelay(LedgerCatalog.POLL_INTERVAL.multipliedBy(3))
                .atMost(TIMEOUT)
                .dontCatchUncaughtExceptions()
                .until(() -> true);
    }

    ReplicationReport reportReplication(String nodeId) {
        return getNode(nodeId).reportReplication(process -> true).join();
    }

    /** Returns the bookie of a registered node. */
    BookieId getBookie(String nodeId) {
        return readRegistration(nodeId).bookieId();
    }

    Registration readRegistration(String nodeId) {
        return Json.decodeValue(
                getMetadata().readNode("/bookies/" + nodeId).orElseThrow().data(), Registration.class);
    }

    /** Advances the clock by {@code step} before each evaluation of {@code condition}. */
    void advanceClockUntil(Duration step, Callable<Boolean> condition) {
        waitUntil(() -> {
            advanceClock(step);
            return condition.call();
        });
    }

    Path getDirectory(String nodeId) {
        return directory.resolve(nodeId);
    }

    /** Returns the start of a free port range below the ephemeral ports, which is the same for every start. */
    int getFirstPort(String nodeId) {
        return firstPorts.computeIfAbsent(
                nodeId,
                ignored -> new Random()
                        .ints(2000, 2124)
                        .map(index -> index * 8)
                        .filter(first -> !firstPorts.containsValue(first)
                                && LoopbackPorts.isRangeFree(first, LogStoreConfig.PORT_COUNT))
                        .findFirst()
                        .orElseThrow());
    }

    BookKeeperLogStore getNode(String nodeId) {
        return stores.get(nodeId);
    }

    BookKeeperLogStore startNode(String nodeId) throws IOException {
        LogStoreConfig config = new LogStoreConfig(
                nodeId,
                System.nanoTime(),
                HOST,
                getFirstPort(nodeId),
                getDirectory(nodeId),
                copyCount,
                retention,
                certificates);
        LogTuning tuning = new LogTuning(
                LogTuning.DEFAULT.commitInterval(),
                LogTuning.DEFAULT.absenceTimeout(),
                moveDelay,
                UNREACHED_DURATION,
                new OffsetClock(),
                path -> diskSpaces.getOrDefault(path, DiskSpace.SUFFICIENT));
        stores.put(nodeId, BookKeeperLogStore.start(config, zooKeeper, members, tuning));
        getNode(nodeId).startBookie();
        return getNode(nodeId);
    }

    /** Starts the nodes and waits until each creates its logs on as many bookies as possible. */
    void startNodes(String... nodeIds) throws IOException {
        for (String nodeId : nodeIds) {
            startNode(nodeId);
        }
        for (String nodeId : nodeIds) {
            awaitEnsembleSize(nodeId, Math.min(copyCount, stores.size()));
        }
    }

    /** Repeats the recovery until it succeeds. */
    QueryLogStore.RecoveredLog recoverLog(String nodeId, String queryId) {
        BookKeeperLogStore store = getNode(nodeId);
        return createPoller()
                .ignoreException(CompletionException.class)
                .until(
                        () -> store.findWriter(queryId)
                                .thenCompose(writer -> store.recoverRecords(queryId, writer))
                                .join(),
                        log -> true);
    }

    void awaitEnsembleSize(String nodeId, int expectedSize) {
        waitUntil(() -> {
            WritableLog probe = getNode(nodeId).createLog().join();
            probe.log().close();
            return findFirstLedger(probe.queryId()).orElseThrow().getEnsembleSize() == expectedSize;
        });
    }

    void stopNodes(String... nodeIds) {
        Stream.of(nodeIds)
                .map(nodeId ->
                        CompletableFuture.runAsync(stores.remove(nodeId)::close, task -> new Thread(task).start()))
                .toList()
                .forEach(CompletableFuture::join);
    }

    /** Stops the writer of a query and leaves its ledger open, as a crash would. */
    void crashWriter(String nodeId, String queryId) {
        LedgerMetadata openLedger = findFirstLedger(queryId).orElseThrow();
        stopNodes(nodeId);
        LedgerCatalog catalog = new LedgerCatalog(getMetadata());
        waitUntil(() -> catalog.findLedger(openLedger.getLedgerId())
                .flatMap(closed -> catalog.updateLedger(openLedger, closed.getVersion()))
                .isPresent());
    }

    /** Copies the files of a bookie without the marker of its disk, so that the copy passes as current. */
    Path copyStorage(String nodeId) throws IOException {
        Path copy = Files.createTempDirectory(directory, "copy");
        FileUtils.copyDirectory(getDirectory(nodeId).resolve("bookie").toFile(), copy.toFile());
        return copy;
    }

    void restoreStorage(String nodeId, Path copy) throws IOException {
        Path storage = getDirectory(nodeId).resolve("bookie");
        FileUtils.deleteDirectory(storage.toFile());
        Files.move(copy, storage);
    }

    boolean containsText(String nodeId, String subdirectory, String text) throws IOException {
        try {
            for (File file : FileUtils.listFiles(
                    getDirectory(nodeId).resolve(subdirectory).toFile(), null, true)) {
                if (Files.readString(file.toPath(), ISO_8859_1).contains(text)) {
                    return true;
                }
            }
            return false;
        } catch (NoSuchFileException | UncheckedIOException e) {
            // The bookie has deleted a file during the scan.
            return containsText(nodeId, subdirectory, text);
        }
    }

    /** Returns an open log on {@code nodeId} in which {@code records} are durable. */
    WritableLog writeLog(String nodeId, List<byte[]> records) {
        WritableLog created = getNode(nodeId).createLog().join();
        appendRecords(created, records);
        return created;
    }

    WritableLog claimLog(String nodeId, String queryId) {
        BookKeeperLogStore store = getNode(nodeId);
        return store.findWriter(queryId)
                .thenCompose(writer -> store.claimLog(queryId, writer))
                .join();
    }

    /** Repeats a claim while it is {@code unavailable}, as it is until restarted bookies have compared their copies. */
    WritableLog awaitClaim(String nodeId, String queryId) {
        return createPoller()
                .ignoreExceptionsMatching(
                        e -> e.getCause() instanceof LtqException cause && cause.getCode() == ErrorCode.UNAVAILABLE)
                .until(() -> claimLog(nodeId, queryId), claimed -> true);
    }

    /** Closes the first ledger of a query whose log is closed, and waits until all its copies are complete. */
    void awaitVerifiedLedger(String queryId) {
        advanceClockUntil(
                Duration.ofSeconds(2),
                () -> findFirstLedger(queryId).orElseThrow().isClosed());
        waitUntil(() -> LedgerAttributes.isVerified(findFirstLedger(queryId).orElseThrow()));
    }

    void assertReadable(String nodeId, String queryId, List<byte[]> expected) {
        waitUntil(() -> getNode(nodeId).readRecords(queryId).join().size() >= expected.size());
        assertThat(getNode(nodeId).readRecords(queryId).join()).containsExactlyElementsOf(expected);
    }

    static List<byte[]> createRecords(int... sizes) {
        List<byte[]> records = IntStream.of(sizes).mapToObj(byte[]::new).toList();
        records.forEach(new Random(Arrays.hashCode(sizes))::nextBytes);
        return records;
    }

    static void appendRecords(WritableLog target, List<byte[]> records) {
        records.stream()
                .map(target.log()::appendRecord)
                .toList()
                .forEach(append -> assertThat(append).succeedsWithin(TIMEOUT));
    }

    static void assertFailure(CompletableFuture<?> future, ErrorCode expectedCode) {
        assertThat(future)
                .failsWithin(TIMEOUT)
                .withThrowableThat()
                .havingCause()
                .isInstanceOfSatisfying(
                        LtqException.class, e -> assertThat(e.getCode()).isEqualTo(expectedCode));
    }

    /** Polls {@code condition}; a failed future counts as false. */
    static void waitUntil(Callable<Boolean> condition) {
        createPoller().ignoreException(CompletionException.class).until(condition);
    }

    private static ConditionFactory createPoller() {
        return Awaitility.await()
                .atMost(TIMEOUT)
                .pollDelay(Duration.ZERO)
                .pollInterval(Duration.ofMillis(50))
                .dontCatchUncaughtExceptions();
    }

    @Override
    public void close() {
        stopNodes(stores.keySet().toArray(String[]::new));
        zooKeeper.close();
        coordinator.close();
    }

    private final class OffsetClock implements TimeSource {
        @Override
        public long getNanos() {
            return System.nanoTime() + clockOffsetNanos.get();
        }

        @Override
        public long getEpochMillis() {
            throw new AssertionError("The query log must not read the wall clock");
        }
    }
}
