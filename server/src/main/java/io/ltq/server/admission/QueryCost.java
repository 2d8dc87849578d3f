package io.ltq.server.admission;

import java.util.function.DoubleBinaryOperator;

/**
 * The measured or expected cost of one query. The unit of work is the cost of one document.
 *
 * @param traversalWork the fetched documents and {@link #OVERHEAD_WORK}
 * @param skippingWork the work for the URLs that are not fetched
 * @param computationSeconds the time on a query loop if the query is compute-bound, else 0
 */
record QueryCost(double traversalWork, double skippingWork, double computationSeconds) {
    static final QueryCost ZERO = new QueryCost(0, 0, 0);

    /** The fixed cost of compiling, logging and streaming a query. */
    static final int OVERHEAD_WORK = 20;

    /** Even a URL that is never fetched is interned, joined and listed in the manifest. */
    static final double WORK_PER_URL = 0.125;

    private static final double COMPUTATION_SECONDS_PER_DOCUMENT = 50e-6;

    static QueryCost of(double fetchedCount, double skippedCount, double computationSeconds) {
        return new QueryCost(OVERHEAD_WORK + fetchedCount, WORK_PER_URL * skippedCount, computationSeconds);
    }

    double getWork() {
        return traversalWork + skippingWork + computationSeconds / COMPUTATION_SECONDS_PER_DOCUMENT;
    }

    boolean isVeryLarge() {
        return traversalWork + skippingWork > WorkBacklog.MAX_NORMAL_WORK;
    }

    QueryCost limitDocuments(int maxDocuments) {
        return new QueryCost(
                Math.min(traversalWork, (double) OVERHEAD_WORK + maxDocuments), skippingWork, computationSeconds);
    }

    /** Applies {@code operator} to each component. */
    QueryCost combineWith(QueryCost other, DoubleBinaryOperator operator) {
        return new QueryCost(
                operator.applyAsDouble(traversalWork, other.traversalWork),
                operator.applyAsDouble(skippingWork, other.skippingWork),
                operator.applyAsDouble(computationSeconds, other.computationSeconds));
    }
}
