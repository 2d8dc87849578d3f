package io.ltq.cluster.log;

import io.ltq.cluster.log.QueryLogStore.LogWriter;
import io.ltq.cluster.log.ledger.LogLocation;
import io.ltq.cluster.log.metadata.LedgerCatalog;
import io.ltq.cluster.log.metadata.LedgerOwner;
import io.ltq.cluster.log.metadata.LogFailures;
import io.ltq.cluster.log.metadata.MetadataJson;
import io.ltq.cluster.log.metadata.MetadataStore;
import java.util.Optional;
import java.util.Set;
import java.util.function.LongPredicate;
import org.apache.zookeeper.CreateMode;

/**
 * Maps a query id to the location and the writer of its current log. Only a query that was taken over has a claim node
 * in ZooKeeper; for every other query the id itself is the location. Thread-safe; methods block.
 */
final class ClaimStore {
    private static final String ROOT = "/claims";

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
        LedgerOwner owner = LedgerOwner.of(catalog.findLedgerAfterSync(location.ledgerId())
                .or(() -> catalog.findLedger(location.ledgerId()))
                .orElseThrow(LogFailures::createNotFound)
                .getValue());
        if (stored.isEmpty() && !id.isSignedWith(owner.idKey())) {
            throw LogFailures.createNotFound();
        }
        return stored.orElseGet(() -> new Claim(location, new LogWriter(owner.nodeId(), owner.incarnation(), 0)));
    }

    /** Stores {@code claim} by compare-and-set; returns false if another claim has taken its generation. */
    boolean storeClaim(QueryId id, Claim claim) {
        int generation = claim.writer().generation();
        byte[] data = MetadataJson.encodeValue(claim);
        return generation == 1
                ? store.createNode(getPath(id), data, CreateMode.PERSISTENT)
                : store.updateNode(getPath(id), data, generation - 2);
    }

    /**
     * Deletes the claims whose first and current ledgers are both deleted. While the first ledger exists, the id would
     * resolve to the superseded log in it if the claim were missing.
     */
    void deleteExpiredClaims(LongPredicate isAssignedLedger) {
        Set<Long> ledgerIds = catalog.listLedgerIds();
        for (String name : store.listChildren(ROOT)) {
            QueryId id = QueryId.parseId(name);
            long firstLedgerId = id.location().ledgerId();
            if (!ledgerIds.contains(firstLedgerId) && isAssignedLedger.test(firstLedgerId)) {
                readClaim(id)
                        .filter(claim -> isDeleted(claim.location()) && isDeleted(id.location()))
                        .ifPresent(claim ->
                                store.deleteNode(getPath(id), claim.writer().generation() - 1));
            }
        }
    }

    private boolean isDeleted(LogLocation location) {
        return catalog.findLedger(location.ledgerId()).isEmpty();
    }

    private Optional<Claim> readClaim(QueryId id) {
        return store.readNode(getPath(id)).map(node -> MetadataJson.decodeValue(node.data(), Claim.class));
    }

    private static String getPath(QueryId id) {
        return ROOT + "/" + id.text();
    }
}
