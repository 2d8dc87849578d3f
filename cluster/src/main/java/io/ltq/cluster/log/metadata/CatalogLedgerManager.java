package io.ltq.cluster.log.metadata;

import java.util.Collection;
import java.util.Iterator;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.apache.bookkeeper.client.BKException;
import org.apache.bookkeeper.client.api.LedgerMetadata;
import org.apache.bookkeeper.meta.LedgerManager;
import org.apache.bookkeeper.proto.BookkeeperInternalCallbacks.LedgerMetadataListener;
import org.apache.bookkeeper.proto.BookkeeperInternalCallbacks.Processor;
import org.apache.bookkeeper.versioning.Version;
import org.apache.bookkeeper.versioning.Versioned;
import org.apache.zookeeper.AsyncCallback;

/** Adapts the blocking {@link LedgerCatalog} to the interface of BookKeeper's client and garbage collector. */
public final class CatalogLedgerManager implements LedgerManager {
    private final LedgerCatalog catalog;
    private final Executor executor;
    private final Supplier<Set<Long>> listedLedgerIds;

    public CatalogLedgerManager(LedgerCatalog catalog, Executor executor) {
        this(catalog, executor, () -> catalog.listLedgerIds());
    }

    private CatalogLedgerManager(LedgerCatalog catalog, Executor executor, Supplier<Set<Long>> listedLedgerIds) {
        this.catalog = catalog;
        this.executor = executor;
        this.listedLedgerIds = listedLedgerIds;
    }

    /**
     * Returns a manager for the garbage collector of a bookie. It lists only the existing ledgers among {@code storedIds},
     * which the collector has read just before, so a collection costs the same in a cluster of any size.
     */
    public LedgerManager createCollectorView(Supplier<Collection<Long>> storedIds) {
        return new CatalogLedgerManager(catalog, executor, () -> catalog.selectExistingIds(storedIds.get()));
    }

    @Override
    public CompletableFuture<Versioned<LedgerMetadata>> createLedgerMetadata(long ledgerId, LedgerMetadata metadata) {
        return callCatalog(() -> catalog.createLedger(metadata), BKException.Code.LedgerExistException);
    }

    @Override
    public CompletableFuture<Versioned<LedgerMetadata>> readLedgerMetadata(long ledgerId) {
        return callCatalog(
                () -> catalog.findLedger(ledgerId), BKException.Code.NoSuchLedgerExistsOnMetadataServerException);
    }

    @Override
    public CompletableFuture<Versioned<LedgerMetadata>> writeLedgerMetadata(
            long ledgerId, LedgerMetadata metadata, Version currentVersion) {
        return callCatalog(
                () -> catalog.updateLedger(metadata, currentVersion), BKException.Code.MetadataVersionException);
    }

    private <T> CompletableFuture<T> callCatalog(Supplier<Optional<T>> operation, int errorCodeIfEmpty) {
        // BookKeeper tests the class of the failure, so it must not be wrapped in a CompletionException.
        CompletableFuture<T> result = new CompletableFuture<>();
        executor.execute(() -> {
            try {
                operation
                        .get()
                        .ifPresentOrElse(
                                result::complete,
                                () -> result.completeExceptionally(BKException.create(errorCodeIfEmpty)));
            } catch (RuntimeException e) {
                result.completeExceptionally(new BKException.ZKException(e));
            }
        });
        return result;
    }

    /** Returns the ledgers as one range. */
    @Override
    public LedgerRangeIterator getLedgerRanges(long timeoutMillis) {
        Iterator<LedgerRange> ranges = Stream.of(listedLedgerIds.get())
                .filter(ids -> !ids.isEmpty())
                .map(LedgerRange::new)
                .iterator();
        return new LedgerRangeIterator() {
            @Override
            public boolean hasNext() {
                return ranges.hasNext();
            }

            @Override
            public LedgerRange next() {
                return ranges.next();
            }
        };
    }

    @Override
    public void registerLedgerMetadataListener(long ledgerId, LedgerMetadataListener listener) {
        // A read handle serves one request, so it needs no updates.
    }

    @Override
    public void unregisterLedgerMetadataListener(long ledgerId, LedgerMetadataListener listener) {}

    @Override
    public CompletableFuture<Void> removeLedgerMetadata(long ledgerId, Version version) {
        throw new UnsupportedOperationException("Ledgers are deleted through LedgerCatalog");
    }

    @Override
    public void asyncProcessLedgers(
            Processor<Long> processor,
            AsyncCallback.VoidCallback callback,
            Object context,
            int successCode,
            int failureCode) {
        throw new UnsupportedOperationException("Ledgers are listed through LedgerCatalog");
    }

    @Override
    public void close() {}
}
