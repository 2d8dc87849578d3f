package io.ltq.cluster.log.ledger;

import java.time.Duration;

/**
 * Limits commits to one per interval on average, with a burst allowance so that the successive commits of a lone query
 * do not wait. Not thread-safe.
 */
final class CommitPacer {
    private static final int BURST_SIZE = 4;

    private final long intervalNanos;
    private long nextCommitNanos;

    CommitPacer(Duration interval, long nowNanos) {
        intervalNanos = interval.toNanos();
        nextCommitNanos = nowNanos - BURST_SIZE * intervalNanos;
    }

    /** Returns the time until the next commit may start. */
    long getDelayNanos(long nowNanos) {
        return Math.max(0, nextCommitNanos - nowNanos);
    }

    /** Counts a commit. One that started early postpones the next by no more than one interval. */
    void recordCommit(long nowNanos) {
        long offsetNanos = Math.max(nextCommitNanos - nowNanos, (1 - BURST_SIZE) * intervalNanos);
        nextCommitNanos = nowNanos + Math.min(0, offsetNanos) + intervalNanos;
    }
}
