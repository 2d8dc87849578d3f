package io.ltq.cluster.log.bookie;

import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Detects a disk that neither completes nor fails its syncs. It counts calls instead of time, so that a pause of the
 * whole process is not taken for one. One thread at a time calls an instance.
 */
final class SyncProbe {
    /** At one call per {@link BookieSupervisor#INTERVAL}, this is the timeout after which writers give up on a bookie. */
    static final int MAX_PENDING_CALL_COUNT = 20;

    private static final Logger LOG = LoggerFactory.getLogger(SyncProbe.class);

    private final Supplier<CompletableFuture<Void>> syncStarter;
    private CompletableFuture<Void> sync = CompletableFuture.completedFuture(null);
    private int pendingCallCount;

    SyncProbe(Supplier<CompletableFuture<Void>> syncStarter) {
        this.syncStarter = syncStarter;
    }

    /** Starts a sync unless one is pending, and returns whether the disk is responsive. Does not block. */
    boolean probeDisk() {
        if (sync.isDone()) {
            sync = syncStarter.get();
            pendingCallCount = 0;
        } else if (++pendingCallCount == MAX_PENDING_CALL_COUNT) {
            LOG.warn("The disk completes no sync; until it does, this node's copies of query logs do not count");
        }
        return pendingCallCount < MAX_PENDING_CALL_COUNT;
    }
}
