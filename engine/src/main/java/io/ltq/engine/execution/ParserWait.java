package io.ltq.engine.execution;

import io.ltq.api.QueryDelay;
import io.ltq.engine.spi.DelayAccount;
import io.ltq.engine.traversal.Traversal;

/**
 * The time for which one query's bodies wait for threads that other queries have: its own thread or the parser pool.
 * Queries take turns on both, so no single wait is long, however many seconds of parsing are queued. Only their sum shows
 * that. Confined to the query's thread.
 */
final class ParserWait {
    private final Traversal traversal;
    private final QueryTimings timings;
    private final EngineStatistics statistics;
    private boolean isWaitingForSlice;
    private long sliceEndNanos;
    private long sliceWaitNanos;
    private long totalNanos;
    private long reportedNanos;

    ParserWait(Traversal traversal, QueryTimings timings, EngineStatistics statistics) {
        this.traversal = traversal;
        this.timings = timings;
        this.statistics = statistics;
    }

    void startSlice() {
        sliceWaitNanos += isWaitingForSlice ? timings.getNowNanos() - sliceEndNanos : 0;
        isWaitingForSlice = false;
        // A query that waits for its thread leaves the pool idle, so the two waits overlap.
        totalNanos = Math.max(sliceWaitNanos, traversal.getPoolWaitNanos());
        // A body that waits for memory is further back in the same queue.
        long unreportedNanos = Math.max(totalNanos, traversal.getBudgetWaitNanos()) - reportedNanos;
        if (unreportedNanos > 0) {
            statistics.parserWaitNanos.add(unreportedNanos);
            reportedNanos += unreportedNanos;
        }
    }

    void finishSlice() {
        isWaitingForSlice = traversal.hasUnparsedBodies() && traversal.hasWork();
        sliceEndNanos = timings.getNowNanos();
    }

    void recordDelay(DelayAccount account) {
        account.recordTotal(this, QueryDelay.Cause.PARSERS, totalNanos);
    }
}
