package io.ltq.cluster.log.bookie;

import io.netty.buffer.ByteBuf;
import java.io.IOException;
import java.util.zip.CRC32C;
import org.apache.bookkeeper.bookie.SortedLedgerStorage;
import org.apache.bookkeeper.proto.BookieProtocol;
import org.apache.bookkeeper.proto.checksum.DigestManager;

/**
 * Ledger storage that discards torn entries while the journal is replayed. Instantiated by reflection.
 *
 * <p>The journal is preallocated and has no checksums, so a crash in the middle of a write leaves a last entry that ends
 * in zeros. That entry was never acknowledged. If it were stored, it would fail the digest check of every recovery, and
 * a crash of all its bookies at once would leave the ledger unrecoverable.
 */
public final class ReplayCheckingStorage extends SortedLedgerStorage {
    private static final int DIGEST_OFFSET = DigestManager.METADATA_LENGTH;
    private static final int PAYLOAD_OFFSET = DIGEST_OFFSET + Integer.BYTES;

    private volatile boolean isReplaying = true;

    @Override
    public void start() {
        isReplaying = false;
        super.start();
    }

    @Override
    public long addEntry(ByteBuf entry) throws IOException {
        return isReplaying && !hasValidDigest(entry.slice()) ? BookieProtocol.INVALID_ENTRY_ID : super.addEntry(entry);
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
