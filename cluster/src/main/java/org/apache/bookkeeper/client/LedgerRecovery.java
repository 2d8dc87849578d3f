package org.apache.bookkeeper.client;

import com.google.common.reflect.Reflection;
import io.netty.buffer.ByteBufAllocator;
import java.security.GeneralSecurityException;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.apache.bookkeeper.client.api.LedgerMetadata;
import org.apache.bookkeeper.client.api.ReadHandle;
import org.apache.bookkeeper.common.util.OrderedExecutor;
import org.apache.bookkeeper.common.util.OrderedScheduler;
import org.apache.bookkeeper.meta.LedgerManager;
import org.apache.bookkeeper.net.BookieId;
import org.apache.bookkeeper.proto.BookieClient;
import org.apache.bookkeeper.proto.BookkeeperInternalCallbacks.WriteCallback;
import org.apache.bookkeeper.versioning.Versioned;
import org.jspecify.annotations.NullMarked;

/**
 * BookKeeper's recovery, without the wait for a bookie that is known to have failed. A recovery writes the last entries
 * again, and replaces a silent bookie that it needs only after the timeout of an add. The classes that allow another
 * {@link BookieClient} for one ledger are not public. Thread-safe; no method blocks.
 */
@NullMarked
public final class LedgerRecovery {
    private final ClientContext context;

    /** A recovery's adds to a bookie that {@code isHealthy} rejects fail at once. Its reads and fences are sent. */
    public LedgerRecovery(BookKeeper bookKeeper, Predicate<BookieId> isHealthy) {
        ClientContext base = bookKeeper.getClientCtx();
        context = new RecoveryContext(base, filterAdds(base, isHealthy));
    }

    /** Fences and closes a ledger unless it is closed, and opens it. */
    public CompletableFuture<ReadHandle> recoverLedger(long ledgerId) {
        return context.getLedgerManager()
                .readLedgerMetadata(ledgerId)
                .thenComposeAsync(this::recoverLedger, context.getScheduler().chooseThread(ledgerId));
    }

    private CompletableFuture<ReadHandle> recoverLedger(Versioned<LedgerMetadata> versioned) {
        LedgerMetadata ledger = versioned.getValue();
        ReadOnlyLedgerHandle handle;
        try {
            handle = new ReadOnlyLedgerHandle(
                    context,
                    ledger.getLedgerId(),
                    versioned,
                    BookKeeper.DigestType.fromApiDigestType(ledger.getDigestType()),
                    ledger.getPassword(),
                    /* watchImmediately= */ false);
        } catch (GeneralSecurityException e) {
            return CompletableFuture.failedFuture(e);
        }
        if (ledger.isClosed()) {
            return CompletableFuture.completedFuture(handle);
        }
        CompletableFuture<ReadHandle> recovery = new CompletableFuture<>();
        handle.recover((code, unused) -> {
            if (code == BKException.Code.OK) {
                recovery.complete(handle);
            } else {
                recovery.completeExceptionally(BKException.create(BKException.Code.LedgerRecoveryException));
            }
        });
        return recovery;
    }

    private static BookieClient filterAdds(ClientContext base, Predicate<BookieId> isHealthy) {
        return Reflection.newProxy(BookieClient.class, (proxy, method, arguments) -> {
            if (!method.getName().equals("addEntry") || isHealthy.test((BookieId) arguments[0])) {
                return method.invoke(base.getBookieClient(), arguments);
            }
            // addEntry(address, ledgerId, masterKey, entryId, toSend, callback, callbackContext, ...)
            long ledgerId = (long) arguments[1];
            base.getMainWorkerPool()
                    .executeOrdered(
                            ledgerId,
                            () -> ((WriteCallback) arguments[5])
                                    .writeComplete(
                                            BKException.Code.BookieHandleNotAvailableException,
                                            ledgerId,
                                            (long) arguments[3],
                                            (BookieId) arguments[0],
                                            arguments[6]));
            return null;
        });
    }

    private record RecoveryContext(ClientContext base, BookieClient bookieClient) implements ClientContext {
        @Override
        public BookieClient getBookieClient() {
            return bookieClient;
        }

        @Override
        public ClientInternalConf getConf() {
            return base.getConf();
        }

        @Override
        public LedgerManager getLedgerManager() {
            return base.getLedgerManager();
        }

        @Override
        public BookieWatcher getBookieWatcher() {
            return base.getBookieWatcher();
        }

        @Override
        public EnsemblePlacementPolicy getPlacementPolicy() {
            return base.getPlacementPolicy();
        }

        @Override
        public ByteBufAllocator getByteBufAllocator() {
            return base.getByteBufAllocator();
        }

        @Override
        public OrderedExecutor getMainWorkerPool() {
            return base.getMainWorkerPool();
        }

        @Override
        public OrderedScheduler getScheduler() {
            return base.getScheduler();
        }

        @Override
        public BookKeeperClientStats getClientStats() {
            return base.getClientStats();
        }

        @Override
        public boolean isClientClosed() {
            return base.isClientClosed();
        }
    }
}
