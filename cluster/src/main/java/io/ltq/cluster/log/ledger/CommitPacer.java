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

    /** Reserves the next commit and returns the time until it may start, in nanoseconds. */
    long reserveCommit(long nowNanos) {
        long offsetNanos = Math.max(nextCommitNanos - nowNanos, (1 - BURST_SIZE) * intervalNanos);
        nextCommitNanos = nowNanos + offsetNanos + intervalNanos;
        return Math.max(0, offsetNanos);
    }
}
