package io.ltq.cluster.log.metadata;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import org.apache.bookkeeper.client.api.LedgerMetadata;
import org.apache.bookkeeper.meta.LedgerMetadataSerDe;
import org.apache.bookkeeper.net.BookieId;
import org.apache.bookkeeper.versioning.LongVersion;
import org.apache.bookkeeper.versioning.Version;
import org.apache.bookkeeper.versioning.Versioned;
import org.apache.zookeeper.CreateMode;

/** The metadata of all ledgers, one ZooKeeper node each, in BookKeeper's encoding. Thread-safe; methods block. */
public final class LedgerCatalog {
    /** How often a node reads the metadata of the ledgers that it writes or maintains. */
    public static final Duration POLL_INTERVAL = Duration.ofSeconds(1);

    private static final String ROOT = "/ledgers";
    private static final LedgerMetadataSerDe CODEC = new LedgerMetadataSerDe();

    private final MetadataStore store;

    public LedgerCatalog(MetadataStore store) {
        this.store = store;
    }

    public Set<Long> listLedgerIds() {
        return store.listChildren(ROOT).stream().map(Long::valueOf).collect(Collectors.toSet());
    }

    public Optional<Versioned<LedgerMetadata>> findLedger(long ledgerId) {
        return store.readNode(getPath(ledgerId)).map(node -> decodeLedger(ledgerId, node));
    }

    /** Saves the round trip to the leader. The state is at least as recent as that of this session's previous read. */
    public Optional<Versioned<LedgerMetadata>> findLedgerAfterSync(long ledgerId) {
        return store.readLocalNode(getPath(ledgerId)).map(node -> decodeLedger(ledgerId, node));
    }

    /** Its cost grows with the cluster, as that of {@link #listLedgerIds()} does. */
    public List<Versioned<LedgerMetadata>> readAllLedgers() {
        return readLedgers(listLedgerIds());
    }

    /** Omits the ledgers that do not exist. */
    public List<Versioned<LedgerMetadata>> readLedgers(Collection<Long> ledgerIds) {
        return store.readNodes(ledgerIds, LedgerCatalog::getPath).entrySet().stream()
                .map(node -> decodeLedger(node.getKey(), node.getValue()))
                .toList();
    }

    public Set<Long> selectExistingIds(Collection<Long> ledgerIds) {
        return store.readNodes(ledgerIds, LedgerCatalog::getPath).keySet();
    }

    /** Returns the ids of the ledgers that have had {@code bookie} in an ensemble. */
    public List<Long> listLedgerIds(BookieId bookie) {
        return readAllLedgers().stream()
                .map(Versioned::getValue)
                .filter(ledger -> LedgerAttributes.listBookies(ledger).contains(bookie))
                .map(LedgerMetadata::getLedgerId)
                .toList();
    }

    /** Returns the stored metadata, or nothing if the id is in use. */
    Optional<Versioned<LedgerMetadata>> createLedger(LedgerMetadata ledger) {
        return store.createNode(getPath(ledger.getLedgerId()), encodeLedger(ledger), CreateMode.PERSISTENT)
                ? Optional.of(new Versioned<>(ledger, new LongVersion(0)))
                : Optional.empty();
    }

    /** Returns the stored metadata, or nothing if the ledger was changed or deleted since {@code expectedVersion}. */
    public Optional<Versioned<LedgerMetadata>> updateLedger(LedgerMetadata ledger, Version expectedVersion) {
        int version = toNodeVersion(expectedVersion);
        return store.updateNode(getPath(ledger.getLedgerId()), encodeLedger(ledger), version)
                ? Optional.of(new Versioned<>(ledger, new LongVersion(version + 1L)))
                : Optional.empty();
    }

    /** Applies {@code change} to the current metadata, unless the ledger is deleted. */
    public void changeLedger(long ledgerId, UnaryOperator<LedgerMetadata> change) {
        findLedger(ledgerId)
                .filter(ledger -> updateLedger(change.apply(ledger.getValue()), ledger.getVersion())
                        .isEmpty())
                .ifPresent(conflict -> changeLedger(ledgerId, change));
    }

    /** Deletes the metadata in whichever version it has. */
    public void deleteLedger(long ledgerId) {
        store.deleteNode(getPath(ledgerId), MetadataStore.ANY_VERSION);
    }

    /** Deletes the metadata, after which the garbage collector of each bookie deletes the entries. */
    public void deleteLedger(long ledgerId, Version expectedVersion) {
        store.deleteNode(getPath(ledgerId), toNodeVersion(expectedVersion));
    }

    private static int toNodeVersion(Version version) {
        return Math.toIntExact(((LongVersion) version).getLongVersion());
    }

    private static byte[] encodeLedger(LedgerMetadata ledger) {
        try {
            return CODEC.serialize(ledger);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static Versioned<LedgerMetadata> decodeLedger(long ledgerId, MetadataStore.Node node) {
        try {
            return new Versioned<>(
                    CODEC.parseConfig(node.data(), ledgerId, Optional.empty()), new LongVersion(node.version()));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static String getPath(long ledgerId) {
        return ROOT + "/" + ledgerId;
    }
}
