package io.ltq.server.admission;

import io.ltq.api.QueryRequest;
import io.ltq.api.Reachability;
import java.util.Objects;

/**
 * The expected cost of the queries that differ only in their IRIs, strings and numbers. An application sends a few
 * templates many times, so earlier instances predict the cost of the next. Guarded by the policy's lock.
 */
final class QueryTemplate {
    /** A rule that follows this many links in sequence gets {@link #MAX_INITIAL_DOCUMENT_COUNT}. */
    static final int MAX_LINK_DEPTH = 4;

    /** A query that has reached this many URLs is not small. */
    static final int FAN_OUT_URL_COUNT = 500;

    /** Assumed of a template that is known to fan out, or to be compute-bound, but not by how much. */
    static final QueryCost LARGE_COST = QueryCost.of(10_000, 0, 0.1);

    private static final int ASSUMED_LINKS_PER_DOCUMENT = 7;

    /** Lets an idle node accept a few dozen queries that may be of any size. See journal/expensive-queries.md. */
    private static final int MAX_INITIAL_DOCUMENT_COUNT = 2_000;

    /** A query that has neither fanned out nor computed in this time, with CPU to spare, waits for a slow pod. */
    private static final double OBSERVATION_SECONDS = 2;

    private final CostHistory history = new CostHistory();

    /** The estimate until an instance has ended. */
    private QueryCost provisionalCost;

    /** Whether {@link #provisionalCost} is high enough, or well enough founded, to admit a burst by it. */
    private boolean hasSafeEstimate;

    private boolean isNew = true;
    private int runningQueryCount;

    QueryTemplate(int seedCount, int linkDepth) {
        double documentCount = seedCount * Math.pow(ASSUMED_LINKS_PER_DOCUMENT, linkDepth);
        provisionalCost = QueryCost.of(Math.min(documentCount, MAX_INITIAL_DOCUMENT_COUNT), 0, 0);
        hasSafeEstimate = documentCount >= MAX_INITIAL_DOCUMENT_COUNT;
    }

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

    QueryCost predictCost(Submission submission) {
        QueryCost cost = history.isEmpty() ? provisionalCost : history.predictCost(submission.user());
        return cost.limitDocuments(submission.maxDocuments());
    }

    /** Returns true until an instance has ended that was not very large. */
    boolean isNew() {
        return isNew;
    }

    boolean hasRunningQueries() {
        return runningQueryCount > 0;
    }

    /** Returns the number of running instances while they are only assumed to be small, and 0 otherwise. */
    int countUnobservedQueries() {
        return hasSafeEstimate ? 0 : runningQueryCount;
    }

    void recordStartedQuery() {
        runningQueryCount++;
    }

    void recordRunningQuery(QueryUsage usage, double unsaturatedSeconds) {
        boolean hasFannedOut = usage.getUrlCount() >= FAN_OUT_URL_COUNT;
        hasSafeEstimate |= hasFannedOut || usage.isComputeBound() || unsaturatedSeconds >= OBSERVATION_SECONDS;
        provisionalCost = new QueryCost(
                (hasFannedOut ? LARGE_COST : provisionalCost).traversalWork(),
                0,
                (usage.isComputeBound() ? LARGE_COST : provisionalCost).computationSeconds());
    }

    /** The usage of a query that was {@code truncated} is only a lower bound. */
    void recordStoppedQuery(Submission submission, QueryUsage usage, boolean truncated) {
        runningQueryCount--;
        hasSafeEstimate |= !truncated || usage.fetchedCount() > 0;
        QueryCost cost = usage.getCost();
        if (!truncated || cost.getWork() > predictCost(submission).getWork()) {
            isNew &= cost.isVeryLarge();
            history.recordCost(submission.user(), cost);
        }
    }
}
