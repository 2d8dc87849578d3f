package io.ltq.cluster.log.ledger;

import io.ltq.engine.spi.QueryLog;
import java.util.concurrent.CompletableFuture;

/** The log of one query in a slot of a shared ledger. One thread at a time calls it. */
public final class SlotLog implements QueryLog {

    private final LedgerWriter writer;
    private final int slot;

    private boolean isClosed;

    SlotLog(LedgerWriter writer, int slot) {
        this.writer = writer;
        this.slot = slot;
    }

    public LogLocation getLocation() {
        return new LogLocation(writer.getHandle().getId(), slot);
    }

    /** Returns the key that signs the ids of the queries in this ledger. */
    public byte[] getIdKey() {
        return writer.getOwner().idKey();
    }

    @Override
    public CompletableFuture<Void> appendRecord(byte[] record) {
        return isClosed
                ? CompletableFuture.failedFuture(
                        new IllegalStateException("The log at " + getLocation() + " is closed"))
                : writer.appendRecord(slot, record);
    }

    @Override
    public void close() {
        if (!isClosed) {
            isClosed = true;
            writer.closeLog(slot);
        }
    }
}
