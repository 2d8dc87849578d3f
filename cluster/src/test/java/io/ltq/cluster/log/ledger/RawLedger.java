package io.ltq.cluster.log.ledger;

import io.ltq.cluster.log.TestMembers;
import io.ltq.cluster.log.metadata.BookieRegistry;
import io.ltq.cluster.log.metadata.CatalogLedgerManager;
import io.ltq.cluster.log.metadata.LedgerCatalog;
import io.ltq.cluster.log.metadata.LedgerOwner;
import io.ltq.cluster.log.metadata.MetadataStore;
import io.ltq.cluster.log.security.BookieSecurity;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.apache.bookkeeper.client.api.ReadHandle;
import org.apache.bookkeeper.client.api.WriteAdvHandle;
import org.apache.bookkeeper.meta.LedgerManager;
import org.awaitility.Awaitility;

/** A ledger whose writer never reads the metadata again, like one that is cut off from ZooKeeper. */
public final class RawLedger implements AutoCloseable {
    private final BookieRegistry registry;
    private final LedgerClient client;
    private final WriteAdvHandle handle;

    public RawLedger(MetadataStore store, int copyCount) throws IOException {
        this(store, copyCount, new TestMembers());
    }

    public RawLedger(MetadataStore store, int copyCount, TestMembers members) throws IOException {
        registry = new BookieRegistry(store, members);
        Awaitility.await()
                .atMost(Duration.ofMinutes(1))
                .until(() -> registry.getRegistrations().size() == copyCount);
        LedgerManager manager = new CatalogLedgerManager(new LedgerCatalog(store), task -> new Thread(task).start());
        client = new LedgerClient(registry, manager, BookieSecurity.of("127.0.0.1", null), "raw", copyCount);
        handle = client.createLedger(1, LedgerOwner.generateOwner("raw", 0).toCustomMetadata())
                .join();
    }

    public CompletableFuture<Long> writeEntry(long entryId) {
        return handle.writeAsync(entryId, new byte[1]);
    }

    public CompletableFuture<ReadHandle> recoverLedger() {
        return client.recoverLedger(handle.getId());
    }

    @Override
    public void close() {
        client.close();
        registry.close();
    }
}
