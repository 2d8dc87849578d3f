package io.ltq.cluster.log.ledger;

import java.time.Duration;

/** Limits commits to one per interval on average, after a burst of {@code burstSize}. Not thread-safe. */
final class CommitPacer {
    private final long intervalNanos;
    private final int burstSize;
    private long nextCommitNanos;

    CommitPacer(Duration interval, int burstSize, long nowNanos) {
        intervalNanos = interval.toNanos();
        this.burstSize = burstSize;
        nextCommitNanos = nowNanos - burstSize * intervalNanos;
    }

    /** Returns the time until the next commit may start. */
    long getDelayNanos(long nowNanos) {
        return Math.max(0, nextCommitNanos - nowNanos);
    }

    /** Counts a commit. One that started early postpones the next by no more than one interval. */
    void recordCommit(long nowNanos) {
        long offsetNanos = Math.max(nextCommitNanos - nowNanos, (1 - burstSize) * intervalNanos);
        nextCommitNanos = nowNanos + Math.min(0, offsetNanos) + intervalNanos;
    }
}
