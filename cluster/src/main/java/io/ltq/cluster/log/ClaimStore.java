package io.ltq.cluster.log;

import com.google.common.collect.Comparators;
import com.google.common.collect.Sets;
import io.ltq.api.Json;
import io.ltq.cluster.log.QueryLogStore.LogWriter;
import io.ltq.cluster.log.ledger.LogLocation;
import io.ltq.cluster.log.metadata.LedgerAttributes;
import io.ltq.cluster.log.metadata.LedgerCatalog;
import io.ltq.cluster.log.metadata.LedgerOwner;
import io.ltq.cluster.log.metadata.LogFailures;
import io.ltq.cluster.log.metadata.MetadataStore;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.LongPredicate;
import java.util.stream.Collectors;
import org.apache.bookkeeper.client.api.LedgerMetadata;
import org.apache.zookeeper.CreateMode;

/**
 * Maps a query id to the location and the writer of its current log. Only a query whose log was taken over or moved has a claim node
 * in ZooKeeper; for every other query the id itself is the location. Thread-safe; methods block.
 */
final class ClaimStore {
    private static final String ROOT = "/claims";

    /**
     * Lists the claims under the first ledger of their query. {@link #ROOT} itself must never be listed: 20,000 names
     * exceed ZooKeeper's limit of 1 MiB per reply, which closes the connection. A ledger has fewer queries than that.
     */
    private static final String INDEX_ROOT = "/claims-by-ledger";

    /** The ZooKeeper version of a stored claim is always {@code writer.generation() - 1}. */
    record Claim(LogLocation location, LogWriter writer) {}

    private final MetadataStore store;
    private final LedgerCatalog catalog;

    ClaimStore(MetadataStore store, LedgerCatalog catalog) {
        this.store = store;
        this.catalog = catalog;
    }

    Claim findClaim(QueryId id) {
        Optional<Claim> stored = readClaim(id);
        LogLocation location = stored.map(Claim::location).orElse(id.location());
        LedgerOwner owner = LedgerOwner.of(readLedger(location));
        if (stored.isEmpty() && !id.isSignedWith(owner.idKey())) {
            throw LogFailures.createNotFound();
        }
        return stored.orElseGet(() -> new Claim(location, new LogWriter(owner.nodeId(), owner.incarnation(), 0)));
    }

    /** Returns those of {@code queryIds} whose first ledger exists or has claims. Ledgers are read first, as claims outlast them. */
    Set<String> selectStoredIds(Set<String> queryIds) {
        Set<Long> firstLedgerIds = queryIds.stream()
                .filter(QueryId::isWellFormed)
                .map(id -> QueryId.parseId(id).location().ledgerId())
                .collect(Collectors.toSet());
        Set<Long> ledgerIds = new HashSet<>(catalog.selectExistingIds(firstLedgerIds));
        ledgerIds.addAll(store.readNodes(Sets.difference(firstLedgerIds, ledgerIds), ClaimStore::getIndexPath)
                .keySet());
        return queryIds.stream()
                .filter(id -> QueryId.isWellFormed(id)
                        && ledgerIds.contains(QueryId.parseId(id).location().ledgerId()))
                .collect(Collectors.toSet());
    }

    /** Makes the ledger at {@code target} keep a copied log at least as long as the one at {@code source} would have. */
    void transferRetention(LogLocation source, LogLocation target) {
        Duration retention = readRetention(source);
        if (retention.compareTo(readRetention(target)) > 0) {
            catalog.changeLedger(
                    target.ledgerId(),
                    ledger -> LedgerAttributes.withRetention(
                            ledger, Comparators.max(retention, LedgerAttributes.getRetention(ledger, retention))));
        }
    }

    private Duration readRetention(LogLocation location) {
        return LedgerAttributes.getRetention(readLedger(location), Duration.ZERO);
    }

    /** Returns a state of the metadata that is at least as recent as the preceding read of a claim. */
    LedgerMetadata readLedger(LogLocation location) {
        return catalog.findLedgerAfterSync(location.ledgerId())
                .or(() -> catalog.findLedger(location.ledgerId()))
                .orElseThrow(LogFailures::createNotFound)
                .getValue();
    }

    /** Stores {@code claim} by compare-and-set; returns false if another claim has taken its generation. */
    boolean storeClaim(QueryId id, Claim claim) {
        int generation = claim.writer().generation();
        byte[] data = Json.encodeValue(claim);
        if (generation > 1) {
            return store.updateNode(getPath(id), data, generation - 2);
        }
        store.createNode(getIndexPath(id.location().ledgerId()) + "/" + id.text(), new byte[0], CreateMode.PERSISTENT);
        return store.createNode(getPath(id), data, CreateMode.PERSISTENT);
    }

    /**
     * Deletes the claims whose first and current ledgers are both deleted. While the first ledger exists, the id would
     * resolve to the superseded log in it if the claim were missing.
     */
    void deleteExpiredClaims(LongPredicate isAssignedLedger) {
        List<Long> indexedIds = store.listChildren(INDEX_ROOT).stream()
                .map(Long::valueOf)
                .filter(isAssignedLedger::test)
                .toList();
        for (long ledgerId : indexedIds) {
            if (catalog.findLedgerAfterSync(ledgerId).isEmpty() && isDeleted(ledgerId)) {
                deleteClaimsOfLedger(ledgerId);
            }
        }
    }

    private void deleteClaimsOfLedger(long firstLedgerId) {
        String indexPath = getIndexPath(firstLedgerId);
        for (String name : store.listChildren(indexPath)) {
            QueryId id = QueryId.parseId(name);
            Optional<Claim> claim = readClaim(id);
            if (claim.isPresent() && !isDeleted(claim.get().location().ledgerId())) {
                // The remaining claims wait too, so that a call reads only one claim in vain.
                return;
            }
            claim.ifPresent(
                    stored -> store.deleteNode(getPath(id), stored.writer().generation() - 1));
            store.deleteNode(indexPath + "/" + name, 0);
        }
        store.deleteNode(indexPath, 0);
    }

    private boolean isDeleted(long ledgerId) {
        return catalog.findLedger(ledgerId).isEmpty();
    }

    private Optional<Claim> readClaim(QueryId id) {
        return store.readNode(getPath(id)).map(node -> Json.decodeValue(node.data(), Claim.class));
    }

    private static String getIndexPath(long firstLedgerId) {
        return INDEX_ROOT + "/" + firstLedgerId;
    }

    private static String getPath(QueryId id) {
        return ROOT + "/" + id.text();
    }
}
