package io.ltq.server.admission;

import io.ltq.api.Outcome;
import io.ltq.api.QueryEvent;
import io.ltq.engine.execution.QueryHandle;

/**
 * What one query has used so far. The unit of work is the cost of one document.
 *
 * @param fetchedCount the documents with an outcome other than {@code skipped}
 * @param skippedCount the URLs that are skipped or beyond the budget
 * @param computationSeconds the query's CPU time if it is compute-bound, else 0
 */
record QueryUsage(int fetchedCount, int pendingCount, int skippedCount, double computationSeconds) {
    static final QueryUsage NONE = new QueryUsage(0, 0, 0, 0);

    /** The fixed cost of compiling, logging and streaming a query. */
    static final int OVERHEAD_WORK = 20;

    /** Even a URL that is never fetched is interned, joined and listed in the manifest. */
    static final double WORK_PER_URL = 0.125;

    /** Traversal stays below this per URL and a second in all, even on a cold JVM. It catches few but long steps. */
    private static final double MAX_TRAVERSAL_SECONDS_PER_URL = 0.001;

    static QueryUsage measureQuery(QueryHandle query) {
        int urlCount = query.getUrlCount();
        QueryEvent.Progress progress = query.getProgress();
        int fetchedCount =
                progress.counts().values().stream().mapToInt(Integer::intValue).sum()
                        - progress.counts().getOrDefault(Outcome.SKIPPED, 0);
        double cpuSeconds = (double) query.getCpuNanos() / 1e9;
        return new QueryUsage(
                fetchedCount,
                progress.documentsPending(),
                Math.max(0, urlCount - fetchedCount - progress.documentsPending()),
                query.isComputeBound() || cpuSeconds > 1 + MAX_TRAVERSAL_SECONDS_PER_URL * urlCount ? cpuSeconds : 0);
    }

    int getUrlCount() {
        return fetchedCount + pendingCount + skippedCount;
    }

    double getDoneWork() {
        return OVERHEAD_WORK + fetchedCount + WORK_PER_URL * skippedCount;
    }

    /** Returns the work including the pending documents. */
    double getKnownWork() {
        return getDoneWork() + pendingCount;
    }

    /** Returns the share of the known work that is still to do. It stays near 1 while the query fans out. */
    double getPendingShare() {
        return (OVERHEAD_WORK + pendingCount) / getKnownWork();
    }
}
