package io.ltq.cluster.log.ledger;

import com.google.common.collect.Lists;
import com.google.common.util.concurrent.RateLimiter;
import io.ltq.cluster.log.metadata.LogFailures;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.Unpooled;
import io.netty.util.ReferenceCounted;
import java.security.GeneralSecurityException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.apache.bookkeeper.client.BKException;
import org.apache.bookkeeper.client.BookKeeper;
import org.apache.bookkeeper.client.api.LedgerEntry;
import org.apache.bookkeeper.client.api.LedgerMetadata;
import org.apache.bookkeeper.client.api.ReadHandle;
import org.apache.bookkeeper.client.api.WriteFlag;
import org.apache.bookkeeper.net.BookieId;
import org.apache.bookkeeper.proto.BookieProtocol;
import org.apache.bookkeeper.proto.BookkeeperInternalCallbacks.WriteCallback;
import org.apache.bookkeeper.proto.checksum.DigestManager;
import org.apache.bookkeeper.util.AvailabilityOfEntriesOfLedger;

/** Copies to a bookie the entries that it lacks, at a bounded rate. Thread-safe; methods block. */
public final class LedgerCopier {
    private static final int BATCH_ENTRY_COUNT = 8;

    private final LedgerClient client;
    private final RateLimiter byteLimiter;

    public LedgerCopier(LedgerClient client, int maxBytesPerSecond) {
        this.client = client;
        byteLimiter = RateLimiter.create(maxBytesPerSecond);
    }

    /** Returns the number of entries copied, once {@code target} has all entries of {@code ledger}. */
    public int copyMissingEntries(LedgerMetadata ledger, BookieId target) {
        String operation = "copy ledger " + ledger.getLedgerId() + " to " + target;
        AvailabilityOfEntriesOfLedger stored =
                LogFailures.awaitResult(operation, client.listEntries(ledger.getLedgerId(), target));
        List<Long> missingIds = LongStream.rangeClosed(0, ledger.getLastEntryId())
                .filter(entryId -> !stored.isEntryAvailable(entryId))
                .boxed()
                .toList();
        if (!missingIds.isEmpty()) {
            ReadHandle source = LogFailures.awaitResult(operation, client.openLedger(ledger.getLedgerId()));
            for (List<Long> batch : Lists.partition(missingIds, BATCH_ENTRY_COUNT)) {
                LogFailures.awaitResults(
                                operation,
                                batch.stream()
                                        .map(entryId -> copyEntry(source, entryId, target))
                                        .toList())
                        .forEach(byteLimiter::acquire);
            }
        }
        return missingIds.size();
    }

    /** Completes with the size of the entry in bytes. */
    private CompletableFuture<Integer> copyEntry(ReadHandle source, long entryId, BookieId target) {
        return source.readAsync(entryId, entryId).thenCompose(entries -> {
            try (entries) {
                return writeEntry(entries.getEntry(entryId), source.getLastAddConfirmed(), target);
            } catch (GeneralSecurityException e) {
                return CompletableFuture.failedFuture(e);
            }
        });
    }

    private CompletableFuture<Integer> writeEntry(LedgerEntry entry, long lastEntryId, BookieId target)
            throws GeneralSecurityException {
        byte[] payload = entry.getEntryBytes();
        byte[] masterKey = DigestManager.generateMasterKey(LedgerClient.PASSWORD);
        DigestManager digests = DigestManager.instantiate(
                entry.getLedgerId(),
                LedgerClient.PASSWORD,
                BookKeeper.DigestType.toProtoDigestType(BookKeeper.DigestType.CRC32C),
                ByteBufAllocator.DEFAULT,
                /* useV2Protocol= */ false);
        ReferenceCounted packet = digests.computeDigestAndPackageForSending(
                entry.getEntryId(),
                lastEntryId,
                entry.getLength(),
                Unpooled.wrappedBuffer(payload),
                masterKey,
                BookieProtocol.FLAG_RECOVERY_ADD);
        CompletableFuture<Integer> result = new CompletableFuture<>();
        WriteCallback callback = (code, ledgerId, entryId, bookie, context) -> {
            if (code == BKException.Code.OK) {
                result.complete(payload.length);
            } else {
                result.completeExceptionally(BKException.create(code));
            }
        };
        try {
            client.getBookieClient()
                    .addEntry(
                            target,
                            entry.getLedgerId(),
                            masterKey,
                            entry.getEntryId(),
                            packet,
                            callback,
                            /* ctx= */ null,
                            BookieProtocol.FLAG_RECOVERY_ADD,
                            /* allowFastFail= */ false,
                            WriteFlag.NONE);
        } finally {
            packet.release();
        }
        return result;
    }
}
