package io.ltq.cluster.log.ledger;

import io.ltq.cluster.log.metadata.BookieRegistry;
import io.ltq.cluster.log.metadata.CopyPlacement;
import io.ltq.cluster.log.metadata.CuratorMetadataDriver;
import io.ltq.cluster.log.metadata.LogFailures;
import io.ltq.cluster.log.metadata.Registration;
import io.ltq.cluster.log.metadata.RegistryClient;
import io.ltq.cluster.log.metadata.ZonePlacementPolicy;
import io.ltq.cluster.log.security.BookieSecurity;
import io.netty.buffer.ByteBufAllocator;
import java.io.Closeable;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.bookkeeper.client.BKException;
import org.apache.bookkeeper.client.BookKeeper;
import org.apache.bookkeeper.client.LedgerRecovery;
import org.apache.bookkeeper.client.api.DigestType;
import org.apache.bookkeeper.client.api.LedgerMetadata;
import org.apache.bookkeeper.client.api.ReadHandle;
import org.apache.bookkeeper.client.api.WriteAdvHandle;
import org.apache.bookkeeper.conf.ClientConfiguration;
import org.apache.bookkeeper.meta.LedgerManager;
import org.apache.bookkeeper.net.BookieId;
import org.apache.bookkeeper.proto.BookieClient;
import org.apache.bookkeeper.util.AvailabilityOfEntriesOfLedger;

/** BookKeeper's client, with the quorum sizes, timeouts and memory limits of the query log. Thread-safe. */
public final class LedgerClient implements Closeable {
    /** Access is controlled per connection, so ledgers have no password. */
    static final byte[] PASSWORD = {};

    /** A bookie with this many unsent bytes is skipped, which bounds the memory that a paused bookie retains. */
    private static final int MAX_UNSENT_BYTES = 4 * LedgerWriter.MAX_IN_FLIGHT_BYTES;

    private final BookKeeper bookKeeper;
    private final LedgerRecovery ledgerRecovery;
    private final BookieRegistry registry;
    private final RegistryClient registryClient;
    private final int copyCount;
    /** The recoveries in progress, which the takeovers of all queries in a ledger share. */
    private final Map<Long, CompletableFuture<ReadHandle>> recoveries = new ConcurrentHashMap<>();

    public LedgerClient(
            BookieRegistry registry, LedgerManager ledgerManager, BookieSecurity security, String nodeId, int copyCount)
            throws IOException {
        this.registry = registry;
        this.copyCount = copyCount;
        registryClient = new RegistryClient(registry, nodeId, copyCount);
        ClientConfiguration configuration = createConfiguration();
        CuratorMetadataDriver.configureClient(configuration, registryClient, ledgerManager);
        ZonePlacementPolicy.configureClient(configuration, registryClient);
        security.configureClient(configuration, registry);
        try {
            bookKeeper = BookKeeper.forConfig(configuration)
                    .allocator(ByteBufAllocator.DEFAULT)
                    .build();
        } catch (BKException | InterruptedException e) {
            throw LogFailures.createUnavailable("start its client", e);
        }
        ledgerRecovery = new LedgerRecovery(
                bookKeeper,
                bookie -> registry.selectBookies(Registration::isHealthy).contains(bookie));
    }

    private static ClientConfiguration createConfiguration() {
        ClientConfiguration configuration = new ClientConfiguration();
        configuration.setNumIOThreads(1);
        configuration.setNumWorkerThreads(1);
        configuration.setThrottleValue(0);

        // One silent bookie delays no add, so the timeouts can be long enough to outlast a stall of two.
        configuration.setDelayEnsembleChange(true);
        configuration.setAddEntryTimeout(10);
        configuration.setAddEntryQuorumTimeout(30);
        configuration.setTimeoutMonitorIntervalSec(1);
        configuration.setClientConnectTimeoutMillis(3000);
        configuration.setWaitTimeoutOnBackpressureMillis(0);
        configuration.setClientWriteBufferLowWaterMark(MAX_UNSENT_BYTES / 2);
        configuration.setClientWriteBufferHighWaterMark(MAX_UNSENT_BYTES);

        // One silent bookie delays a read by the speculative timeout.
        configuration.setReadEntryTimeout(5);
        configuration.setFirstSpeculativeReadTimeout(25);
        configuration.setMaxSpeculativeReadTimeout(400);
        // In a larger batch, a reply for one entry suppresses the speculative reads of the others.
        configuration.setRecoveryReadBatchSize(1);
        return configuration;
    }

    public static int getAckQuorumSize(int copyCount) {
        return Math.min(2, copyCount);
    }

    /** Creates a ledger on {@code copyCount} bookies, or on fewer, down to the ack quorum, while some are missing. */
    CompletableFuture<WriteAdvHandle> createLedger(long ledgerId, Map<String, byte[]> attributes) {
        int ensembleSize = getNewEnsembleSize();
        return bookKeeper
                .newCreateLedgerOp()
                .withEnsembleSize(ensembleSize)
                .withWriteQuorumSize(ensembleSize)
                .withAckQuorumSize(getAckQuorumSize(copyCount))
                .withDigestType(DigestType.CRC32C)
                .withPassword(PASSWORD)
                .withCustomMetadata(attributes)
                .makeAdv()
                .withLedgerId(ledgerId)
                .execute();
    }

    Set<Registration> getRegistrations() {
        return registry.getRegistrations();
    }

    public boolean canCreateLedger() {
        return registryClient.getPlacement().getCandidates().size() >= getAckQuorumSize(copyCount);
    }

    /** Returns whether a ledger created now could have the same bookies that {@code ledger} is written to. */
    boolean isWellPlaced(LedgerMetadata ledger) {
        List<BookieId> ensemble = ledger.getAllEnsembles().lastEntry().getValue();
        CopyPlacement placement = registryClient.getPlacement();
        return placement.getCandidates().containsAll(ensemble)
                && ensemble.size() == chooseEnsembleSize(placement.getCandidates())
                && !placement.canSpread(ensemble);
    }

    /** Returns whether a ledger created now would have its copies in more zones than some fragment of {@code ledger}. */
    public boolean lacksZone(LedgerMetadata ledger) {
        return ledger.getAllEnsembles().values().stream().anyMatch(registryClient.getPlacement()::canSpread);
    }

    /** Returns the number of copies that a ledger created now would have. */
    public int getNewEnsembleSize() {
        return chooseEnsembleSize(registryClient.getPlacement().getCandidates());
    }

    private int chooseEnsembleSize(Set<BookieId> candidates) {
        return Math.max(getAckQuorumSize(copyCount), Math.min(copyCount, candidates.size()));
    }

    /** Opens a ledger up to its last confirmed entry. The handle holds no resources and need not be closed. */
    CompletableFuture<ReadHandle> openLedger(long ledgerId) {
        return bookKeeper
                .newOpenLedgerOp()
                .withLedgerId(ledgerId)
                .withDigestType(DigestType.CRC32C)
                .withPassword(PASSWORD)
                .withRecovery(false)
                .execute();
    }

    /** Fences and closes a ledger unless it is closed, and opens it. */
    public CompletableFuture<ReadHandle> recoverLedger(long ledgerId) {
        CompletableFuture<ReadHandle> recovery = recoveries.computeIfAbsent(ledgerId, ledgerRecovery::recoverLedger);
        return recovery.whenComplete((handle, cause) -> recoveries.remove(ledgerId, recovery));
    }

    CompletableFuture<AvailabilityOfEntriesOfLedger> listEntries(long ledgerId, BookieId bookie) {
        return getBookieClient()
                .getListOfEntriesOfLedger(bookie, ledgerId)
                .exceptionallyCompose(
                        cause -> BKException.getExceptionCode(cause) == BKException.Code.NoSuchLedgerExistsException
                                ? CompletableFuture.completedFuture(
                                        AvailabilityOfEntriesOfLedger.EMPTY_AVAILABILITYOFENTRIESOFLEDGER)
                                : CompletableFuture.failedFuture(cause));
    }

    BookieClient getBookieClient() {
        return bookKeeper.getClientCtx().getBookieClient();
    }

    @Override
    public void close() {
        try {
            bookKeeper.close();
        } catch (BKException | InterruptedException e) {
            throw LogFailures.createUnavailable("close its client", e);
        }
    }
}
