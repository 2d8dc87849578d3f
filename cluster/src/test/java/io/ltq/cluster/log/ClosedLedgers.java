package io.ltq.cluster.log;

import io.ltq.cluster.log.metadata.CatalogLedgerManager;
import io.ltq.cluster.log.metadata.LedgerAttributes;
import io.ltq.cluster.log.metadata.LedgerCatalog;
import io.ltq.cluster.log.metadata.LedgerOwner;
import io.ltq.cluster.log.metadata.MetadataStore;
import java.util.List;
import java.util.Random;
import org.apache.bookkeeper.client.LedgerMetadataBuilder;
import org.apache.bookkeeper.client.api.DigestType;
import org.apache.bookkeeper.client.api.LedgerMetadata;
import org.apache.bookkeeper.net.BookieId;

/** Creates the metadata of closed and verified ledgers, whose maintenance needs no running bookie. */
final class ClosedLedgers {
    private ClosedLedgers() {}

    static void createLedgers(MetadataStore store, List<BookieId> bookies, int ledgerCount) {
        CatalogLedgerManager manager = new CatalogLedgerManager(new LedgerCatalog(store), Runnable::run);
        Random random = new Random(1);
        for (int index = 0; index < ledgerCount; index++) {
            int firstIndex = index % (bookies.size() - 2);
            LedgerMetadata ledger = LedgerMetadataBuilder.create()
                    .withId(random.nextLong(Long.MAX_VALUE))
                    .withDigestType(DigestType.CRC32C)
                    .withPassword(new byte[0])
                    .withEnsembleSize(3)
                    .withWriteQuorumSize(3)
                    .withAckQuorumSize(2)
                    .newEnsembleEntry(0, bookies.subList(firstIndex, firstIndex + 3))
                    .withClosedState()
                    .withLastEntryId(0)
                    .withLength(1)
                    .withCustomMetadata(LedgerAttributes.createAttributes(
                            LedgerOwner.generateOwner("node-1", 1), LogCluster.RETENTION))
                    .build();
            manager.createLedgerMetadata(
                            ledger.getLedgerId(),
                            LedgerAttributes.withStateTimestamp(LedgerAttributes.withVerified(ledger, true), 0))
                    .join();
        }
    }
}
