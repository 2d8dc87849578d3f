package io.ltq.server.admission;

import io.ltq.api.Outcome;
import io.ltq.api.QueryEvent;
import io.ltq.engine.execution.QueryHandle;

/**
 * What one query has used so far.
 *
 * @param fetchedCount the documents with an outcome other than {@code skipped}
 * @param skippedCount the URLs that are skipped or beyond the budget
 */
record QueryUsage(int fetchedCount, int pendingCount, int skippedCount, long cpuNanos, boolean isComputeBound) {
    static final QueryUsage NONE = new QueryUsage(0, 0, 0, 0, false);

    /** Catches the queries whose steps are few but long. Traversal stays below it even on a cold JVM. */
    private static final double MAX_TRAVERSAL_NANOS = 1e9;

    private static final double MAX_TRAVERSAL_NANOS_PER_URL = 1e6;

    static QueryUsage measureQuery(QueryHandle query) {
        int urlCount = query.getUrlCount();
        QueryEvent.Progress progress = query.getProgress();
        int fetchedCount =
                progress.counts().values().stream().mapToInt(Integer::intValue).sum()
                        - progress.counts().getOrDefault(Outcome.SKIPPED, 0);
        long cpuNanos = query.getCpuNanos();
        return new QueryUsage(
                fetchedCount,
                progress.documentsPending(),
                Math.max(0, urlCount - fetchedCount - progress.documentsPending()),
                cpuNanos,
                query.isComputeBound()
                        || (double) cpuNanos > MAX_TRAVERSAL_NANOS + MAX_TRAVERSAL_NANOS_PER_URL * urlCount);
    }

    int getUrlCount() {
        return fetchedCount + pendingCount + skippedCount;
    }

    QueryCost getCost() {
        return QueryCost.of(fetchedCount, skippedCount, getComputationSeconds());
    }

    /** Returns the cost including the pending documents. */
    QueryCost getCommittedCost() {
        return QueryCost.of((double) fetchedCount + pendingCount, skippedCount, getComputationSeconds());
    }

    private double getComputationSeconds() {
        return isComputeBound ? (double) cpuNanos / 1e9 : 0;
    }
}
