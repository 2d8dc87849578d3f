package io.ltq.server.admission;

import io.ltq.api.QueryRequest;
import io.ltq.api.Reachability;
import java.util.Objects;

/**
 * The expected size of the queries that differ only in their IRIs, strings and numbers. An application sends a few
 * templates many times, so earlier instances predict the cost of the next. Guarded by the policy's lock.
 */
final class QueryTemplate {
    /** May be low, because only a few instances are admitted before their size shows. */
    private static final int INITIAL_DOCUMENT_COUNT = 20;

    /** A running query that has discovered this many documents is expected to reach {@link #LARGE_DOCUMENT_COUNT}. */
    private static final int FAN_OUT_DOCUMENT_COUNT = 500;

    private static final int LARGE_DOCUMENT_COUNT = 10_000;

    /** A query that has not fanned out in this time, with CPU to spare, waits for a slow pod or computes. */
    private static final double OBSERVATION_SECONDS = 2;

    /** The mean covers smaller deviations. Charging those at once, and refunding others at their end, overcharges. */
    private static final double OUTLIER_FACTOR = 2.5;

    private static final int AVERAGED_QUERY_COUNT = 16;

    private double expectedDocumentCount = INITIAL_DOCUMENT_COUNT;
    private double expectedComputation;
    private int endedQueryCount;
    private int runningQueryCount;
    private boolean sizeObserved;

    /** Hashes the template of {@code request} without parsing it. A collision only merges two estimates. */
    static int computeHash(QueryRequest request) {
        Reachability reachability = request.reachability();
        int hash = reachability == null ? 0 : Objects.hash(String.valueOf(reachability.rule()), reachability.path());
        String query = request.query();
        char terminator = 0;
        for (int index = 0; index < query.length(); index++) {
            char character = query.charAt(index);
            if (terminator != 0) {
                // Whitespace shows that a '<' was an operator and not the start of an IRI.
                if (character == terminator || (terminator == '>' && character <= ' ')) {
                    terminator = 0;
                }
            } else if (character == '<') {
                terminator = '>';
            } else if (character == '"' || character == '\'') {
                terminator = character;
            } else if (!Character.isDigit(character)) {
                hash = 31 * hash + character;
            }
        }
        return hash;
    }

    /** Returns the expected total work of an instance that has reached {@code usage}. */
    double predictWork(int maxDocuments, QueryUsage usage) {
        boolean isOutlier = usage.getKnownCount() > OUTLIER_FACTOR * expectedDocumentCount;
        return QueryUsage.OVERHEAD_WORK
                + Math.min(maxDocuments, isOutlier ? usage.getKnownCount() : expectedDocumentCount)
                + Math.max(usage.getComputation(), expectedComputation);
    }

    /** Returns the number of running instances while nothing shows yet whether they are large, and 0 afterwards. */
    int countUnobservedQueries() {
        return sizeObserved ? 0 : runningQueryCount;
    }

    /** Returns whether an instance is running and none has ended, so that further ones may cost anything. */
    boolean isUnmeasuredBurst() {
        return endedQueryCount == 0 && runningQueryCount > 0;
    }

    void recordStartedQuery() {
        runningQueryCount++;
    }

    void recordRunningQuery(QueryUsage usage, double unsaturatedSeconds) {
        boolean fannedOut = usage.getKnownCount() >= FAN_OUT_DOCUMENT_COUNT;
        sizeObserved |= fannedOut || unsaturatedSeconds >= OBSERVATION_SECONDS;
        if (fannedOut && endedQueryCount == 0) {
            expectedDocumentCount =
                    Math.max(expectedDocumentCount, Math.max(LARGE_DOCUMENT_COUNT, usage.getKnownCount()));
        }
        if (sizeObserved && endedQueryCount == 0) {
            // Further instances no longer wait, and each that is admitted postpones the end of the first.
            expectedComputation = Math.max(expectedComputation, usage.getComputation());
        }
    }

    /** The usage of a query that was {@code truncated} is only a lower bound. */
    void recordStoppedQuery(QueryUsage usage, boolean truncated) {
        int documentCount = usage.fetchedCount();
        double computation = usage.getComputation();
        runningQueryCount--;
        if (truncated && documentCount < expectedDocumentCount) {
            return;
        }
        sizeObserved = true;
        endedQueryCount = Math.min(endedQueryCount + 1, AVERAGED_QUERY_COUNT);
        expectedDocumentCount += (documentCount - expectedDocumentCount) / endedQueryCount;
        if (!truncated || computation > expectedComputation) {
            expectedComputation += (computation - expectedComputation) / endedQueryCount;
        }
    }
}
