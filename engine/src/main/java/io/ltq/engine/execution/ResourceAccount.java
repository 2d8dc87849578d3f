package io.ltq.engine.execution;

import io.ltq.api.ErrorCode;
import io.ltq.api.LtqException;
import io.ltq.api.Outcome;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Adds one query's usage to the engine's statistics and enforces its limits. Confined to the query's thread. */
final class ResourceAccount {
    /** Slices are timed by the clock, so a longer one is taken to include a pause of the whole process. */
    static final long MAX_SLICE_CHARGE_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** Queries below this size are left to admission control, until the total exceeds {@link #MAX_OVERCOMMIT_FACTOR}. */
    private static final long LARGE_QUERY_BYTES = 32L << 20;

    /** Many queries that were admitted together can exhaust the heap before any of them is large. */
    private static final double MAX_OVERCOMMIT_FACTOR = 1.125;

    private final EngineConfig config;
    private final EngineStatistics statistics;
    private final ResumedQueries resumedQueries;
    private ResumedQueries.@Nullable Entry resumedEntry;
    private ExecutionSnapshot snapshot = ExecutionSnapshot.EMPTY;
    private long retainedBytes;

    /** The part of {@link #retainedBytes} that only a resumed query needs. Its own limit does not count that part. */
    private long restorationBytes;

    ResourceAccount(EngineServices services) {
        config = services.config();
        statistics = services.statistics();
        resumedQueries = services.resumedQueries();
        statistics.runningQueryCount.incrementAndGet();
    }

    /** Must precede the first slice. {@code abandonAction} runs, on any thread, if the node has no room for the query. */
    void markResumed(String queryId, Runnable abandonAction) {
        resumedEntry = resumedQueries.addQuery(queryId, abandonAction);
    }

    void setRestorationBytes(long byteCount) {
        restorationBytes = byteCount;
    }

    /** Charges CPU time that the query's documents took in the parser pool. */
    void recordParserTime(long parserNanos) {
        if (parserNanos > 0) {
            statistics.cpuNanos.add(parserNanos);
            snapshot = snapshot.withCpuNanos(snapshot.cpuNanos() + parserNanos);
        }
    }

    /** Returns {@code newSnapshot} with the query's CPU time so far. */
    ExecutionSnapshot recordSlice(long sliceNanos, ExecutionSnapshot newSnapshot, long newRetainedBytes) {
        long chargedNanos = Math.min(sliceNanos, MAX_SLICE_CHARGE_NANOS);
        statistics.cpuNanos.add(chargedNanos);
        statistics.documentsRead.add((long) newSnapshot.getCount(Outcome.READ) - snapshot.getCount(Outcome.READ));
        statistics.documentsPending.add((long) newSnapshot.pendingCount() - snapshot.pendingCount());
        setRetainedBytes(newRetainedBytes);
        snapshot = newSnapshot.withCpuNanos(snapshot.cpuNanos() + chargedNanos);
        return snapshot;
    }

    /** Throws {@link LtqException} if the recorded usage, of which {@code rowBytes} hold rows, exceeds a limit. */
    void checkLimits(long rowBytes, int maxDocuments) {
        EngineConfig limits = config.scaleQueryLimits(Math.min(maxDocuments, snapshot.urlCount()));
        long maxRowBytes = limits.getMaxRowBytes();
        if (rowBytes > maxRowBytes) {
            throw new LtqException(
                    ErrorCode.MEMORY_LIMIT_EXCEEDED,
                    "the query's rows need more than " + maxRowBytes
                            + " bytes of memory; look for a cross product, or add a LIMIT");
        }
        if (retainedBytes - restorationBytes > limits.maxQueryMemoryBytes()) {
            throw new LtqException(
                    ErrorCode.MEMORY_LIMIT_EXCEEDED,
                    "the query needs more than " + limits.maxQueryMemoryBytes()
                            + " bytes of memory; look for a cross product, or lower maxDocuments");
        }
        if (statistics.getRetainedBytes() > config.maxTotalMemoryBytes()) {
            resumedQueries.abandonExcessQueries();
            if (resumedEntry == null && exceedsShareOfTotal()) {
                throw new LtqException(
                        ErrorCode.MEMORY_LIMIT_EXCEEDED,
                        "the node's queries need more than " + config.maxTotalMemoryBytes()
                                + " bytes of memory, and this one, with " + retainedBytes + ", is among the largest");
            }
        }
        if (snapshot.cpuNanos() > limits.maxQueryCpuTime().toNanos()) {
            throw new LtqException(
                    ErrorCode.CPU_LIMIT_EXCEEDED,
                    "the query needs more than " + limits.maxQueryCpuTime().toMillis() + " ms of CPU time");
        }
    }

    /** Removes the query's memory and pending documents from the statistics. No slice may be recorded afterwards. */
    void releaseUsage() {
        statistics.documentsPending.add(-snapshot.pendingCount());
        setRetainedBytes(0);
        snapshot = ExecutionSnapshot.EMPTY;
    }

    void close() {
        releaseUsage();
        statistics.runningQueryCount.decrementAndGet();
        if (resumedEntry != null) {
            resumedQueries.removeQuery(resumedEntry);
        }
    }

    private void setRetainedBytes(long byteCount) {
        if (resumedEntry == null) {
            statistics.queryMemory.addUsage(byteCount - retainedBytes);
        } else {
            resumedQueries.recordUsage(resumedEntry, byteCount, restorationBytes);
        }
        retainedBytes = byteCount;
    }

    private boolean exceedsShareOfTotal() {
        ResumedQueries.Usage submitted = resumedQueries.measureSubmittedQueries();
        long totalBytes = submitted.retainedBytes();
        double factor = retainedBytes > LARGE_QUERY_BYTES ? 1 : MAX_OVERCOMMIT_FACTOR;
        return totalBytes > factor * config.maxTotalMemoryBytes()
                && retainedBytes >= totalBytes / submitted.queryCount();
    }
}
