package io.ltq.server.admission;

import io.ltq.api.Outcome;
import io.ltq.api.QueryEvent;
import io.ltq.engine.execution.QueryHandle;

/**
 * What one query has used so far, and its conversion to work, whose unit is the cost of one document.
 *
 * @param fetchedCount the documents with an outcome other than {@code skipped}
 */
record QueryUsage(int fetchedCount, int pendingCount, int skippedCount, long cpuNanos) {
    static final QueryUsage NONE = new QueryUsage(0, 0, 0, 0);

    /** The fixed cost of compiling, logging and streaming a query. */
    static final int OVERHEAD_WORK = 20;

    /** Even a URL that is never fetched is interned, joined and listed in the manifest. */
    static final double WORK_PER_URL = 0.125;

    /** A query's CPU time beyond this per document is computation. Traversal stays below it even on a cold JVM. */
    private static final double MAX_TRAVERSAL_NANOS_PER_DOCUMENT = 1e6;

    /** Converts computation to work; see journal/independent-check.md. */
    private static final double COMPUTATION_NANOS_PER_DOCUMENT = 50e3;

    static QueryUsage measureQuery(QueryHandle query) {
        QueryEvent.Progress progress = query.getProgress();
        int settledCount =
                progress.counts().values().stream().mapToInt(Integer::intValue).sum();
        int skippedCount = progress.counts().getOrDefault(Outcome.SKIPPED, 0);
        return new QueryUsage(
                settledCount - skippedCount, progress.documentsPending(), skippedCount, query.getCpuNanos());
    }

    int getKnownCount() {
        return fetchedCount + pendingCount;
    }

    /** Returns the work that the query's fetches do not explain. */
    double getComputation() {
        double traversalNanos = MAX_TRAVERSAL_NANOS_PER_DOCUMENT * (OVERHEAD_WORK + getKnownCount());
        return Math.max(
                WORK_PER_URL * skippedCount, ((double) cpuNanos - traversalNanos) / COMPUTATION_NANOS_PER_DOCUMENT);
    }

    double getCompletedWork() {
        return OVERHEAD_WORK + fetchedCount + getComputation();
    }
}
