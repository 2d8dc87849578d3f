package io.ltq.cluster.log.bookie;

import io.netty.buffer.ByteBuf;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.BitSet;
import java.util.Map;
import java.util.PrimitiveIterator;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.LongStream;
import java.util.zip.CRC32C;
import org.apache.bookkeeper.bookie.Bookie;
import org.apache.bookkeeper.bookie.BookieException;
import org.apache.bookkeeper.bookie.CheckpointSource.Checkpoint;
import org.apache.bookkeeper.bookie.SortedLedgerStorage;
import org.apache.bookkeeper.bookie.StateManager;
import org.apache.bookkeeper.proto.BookieProtocol;
import org.apache.bookkeeper.proto.checksum.DigestManager;
import org.jspecify.annotations.Nullable;

/**
 * Ledger storage that stays consistent with its journal through crashes and I/O errors. Instantiated by reflection.
 *
 * <p>The journal is preallocated and has no checksums, so a crash in the middle of a write leaves a last entry that ends
 * in zeros. That entry was never acknowledged. If it were stored, it would fail the digest check of every recovery, and
 * a crash of all its bookies at once would leave the ledger unrecoverable.
 *
 * <p>Invariant: after a failed write no flush succeeds, so the journal's replay mark stays before the lost entries.
 */
public final class ReplayCheckingStorage extends SortedLedgerStorage {
    private static final int DIGEST_OFFSET = DigestManager.METADATA_LENGTH;
    private static final int PAYLOAD_OFFSET = DIGEST_OFFSET + Integer.BYTES;

    private record EntryKey(long ledgerId, long entryId) {}

    private interface Write {
        void run() throws IOException;
    }

    /** Makes a flush wait for the outcome of another, whose entries it would skip. */
    private final Object flushLock = new Object();

    /** The entries found readable, for each ledger that existed at the start. An index can outlive its entries. */
    private final Map<Long, BitSet> checkedEntries = new ConcurrentHashMap<>();

    private final Set<EntryKey> damagedEntries = ConcurrentHashMap.newKeySet();
    private volatile @Nullable StateManager stateManager;
    private volatile boolean isReplaying = true;
    private volatile boolean hasFailed;

    boolean hasFailed() {
        return hasFailed;
    }

    @Override
    public void setStateManager(StateManager stateManager) {
        this.stateManager = stateManager;
        super.setStateManager(stateManager);
    }

    @Override
    public void start() {
        isReplaying = false;
        try {
            getActiveLedgersInRange(0, Long.MAX_VALUE).forEach(ledgerId -> checkedEntries.put(ledgerId, new BitSet()));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        registerLedgerDeletionListener(checkedEntries::remove);
        super.start();
    }

    @Override
    public long addEntry(ByteBuf entry) throws IOException {
        if (isReplaying && !hasValidDigest(entry.slice())) {
            return BookieProtocol.INVALID_ENTRY_ID;
        }
        long ledgerId = entry.getLong(entry.readerIndex());
        long entryId = entry.getLong(entry.readerIndex() + Long.BYTES);
        if (damagedEntries.remove(new EntryKey(ledgerId, entryId))) {
            // A read prefers the index to the entries in memory, so the index must point to the new copy at once.
            process(ledgerId, entryId, entry.slice());
        }
        return super.addEntry(entry);
    }

    @Override
    public void process(long ledgerId, long entryId, ByteBuf entry) throws IOException {
        try {
            super.process(ledgerId, entryId, entry);
        } catch (Bookie.NoLedgerException e) {
            // The ledger was deleted while its entry was in memory.
            throw e;
        } catch (IOException e) {
            hasFailed = true;
            throw e;
        }
    }

    @Override
    public void checkpoint(Checkpoint checkpoint) throws IOException {
        runFlush(() -> super.checkpoint(checkpoint));
    }

    @Override
    public void flush() throws IOException {
        runFlush(super::flush);
    }

    /** Refuses the flush of a shutdown too, because BookKeeper shuts down after write errors that it does not report. */
    private void runFlush(Write flush) throws IOException {
        synchronized (flushLock) {
            StateManager state = stateManager;
            if (hasFailed || (state != null && state.isShuttingDown())) {
                throw new IOException("The storage has failed or is shutting down; the next start replays the journal");
            }
            try {
                flush.run();
            } catch (IOException | RuntimeException e) {
                hasFailed = true;
                throw e;
            }
        }
    }

    /** Omits the entries that cannot be read, so that they are copied again. */
    @Override
    public PrimitiveIterator.OfLong getListOfEntriesOfLedger(long ledgerId) throws IOException {
        PrimitiveIterator.OfLong entryIds = super.getListOfEntriesOfLedger(ledgerId);
        BitSet checked = checkedEntries.get(ledgerId);
        if (checked == null) {
            return entryIds;
        }
        LongStream.Builder readableIds = LongStream.builder();
        synchronized (checked) {
            while (entryIds.hasNext()) {
                int entryId = Math.toIntExact(entryIds.nextLong());
                if (checked.get(entryId) || isReadable(ledgerId, entryId)) {
                    checked.set(entryId);
                    readableIds.add(entryId);
                } else {
                    damagedEntries.add(new EntryKey(ledgerId, entryId));
                }
            }
        }
        return readableIds.build().iterator();
    }

    private boolean isReadable(long ledgerId, long entryId) {
        try {
            ByteBuf entry = getEntry(ledgerId, entryId);
            try {
                return hasValidDigest(entry.slice());
            } finally {
                entry.release();
            }
        } catch (IOException | BookieException e) {
            return false;
        }
    }

    private static boolean hasValidDigest(ByteBuf entry) {
        if (entry.readableBytes() < PAYLOAD_OFFSET) {
            return false;
        }
        CRC32C digest = new CRC32C();
        digest.update(entry.nioBuffer(0, DIGEST_OFFSET));
        digest.update(entry.nioBuffer(PAYLOAD_OFFSET, entry.readableBytes() - PAYLOAD_OFFSET));
        return (int) digest.getValue() == entry.getInt(DIGEST_OFFSET);
    }
}
