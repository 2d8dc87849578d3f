package io.ltq.cluster.log.ledger;

import io.ltq.engine.spi.QueryLog;
import java.util.concurrent.CompletableFuture;
import org.apache.bookkeeper.client.api.ReadHandle;

/** The log of one query in a slot of a shared ledger. One thread at a time calls it. */
public final class SlotLog implements QueryLog {

    private final LedgerWriter writer;
    private final int slot;
    private final CompletableFuture<Void> failure = new CompletableFuture<>();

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

    /** Returns the writer's view of the ledger, which includes every acknowledged record. Thread-safe. */
    public ReadHandle getLedger() {
        return writer.getHandle();
    }

    /** Returns whether this log keeps closed logs of its ledger from expiring. Thread-safe. */
    public boolean retainsClosedLogs() {
        return writer.retainsClosedLogs();
    }

    void reportFailure() {
        failure.complete(null);
    }

    @Override
    public void addFailureListener(Runnable listener) {
        failure.thenRun(listener);
    }

    @Override
    public CompletableFuture<Void> appendRecord(byte[] record) {
        return isClosed
                ? CompletableFuture.failedFuture(
                        new IllegalStateException("The log at " + getLocation() + " is closed"))
                : writer.appendRecord(slot, record);
    }

    @Override
    public void expediteAppends() {
        writer.expediteAppends();
    }

    @Override
    public void close() {
        if (!isClosed) {
            isClosed = true;
            writer.closeLog(this);
        }
    }
}
