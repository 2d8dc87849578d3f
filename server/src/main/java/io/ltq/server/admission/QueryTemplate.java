package io.ltq.server.admission;

import io.ltq.api.QueryRequest;
import io.ltq.api.Reachability;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.function.ToDoubleFunction;

/**
 * The expected cost of the queries that differ only in their IRIs, strings and numbers. An application sends a few
 * templates many times, so earlier instances predict the cost of the next. Guarded by the policy's lock.
 *
 * <p>Invariant: no user raises the estimate for the others beyond {@link #LARGE_COST}, since it is the median of the
 * latest users.
 */
final class QueryTemplate {
    /** A rule that follows this many links in sequence is assumed to have {@link #LARGE_COST}. */
    static final int MAX_LINK_DEPTH = 4;

    /** A query that has reached this many URLs is not small. */
    static final int FAN_OUT_URL_COUNT = 500;

    /** Assumed of a template that fans out, or is compute-bound, until one of its queries has ended. */
    static final Cost LARGE_COST = new Cost(10_000, 0.1);

    private static final int ASSUMED_LINKS_PER_DOCUMENT = 10;
    private static final int MAX_USER_COUNT = 15;

    /** A query that has neither fanned out nor computed in this time, with no standing queue, waits for a slow pod. */
    static final int OBSERVATION_SECONDS = 2;

    /** Less computation is the cost of a few hundred documents, which needs no limit of its own. */
    private static final double MIN_COMPUTATION_SECONDS = 0.01;

    /** See {@link QueryUsage} for the units. */
    record Cost(double work, double computationSeconds) {}

    private final Map<String, Cost> costsByUser = new LinkedHashMap<>();
    private Cost typicalCost;
    private boolean hasSafeEstimate;
    private boolean isNew = true;

    QueryTemplate(int seedCount, int linkDepth) {
        double work = QueryUsage.OVERHEAD_WORK + seedCount * Math.pow(ASSUMED_LINKS_PER_DOCUMENT, linkDepth);
        typicalCost = new Cost(Math.min(work, LARGE_COST.work()), 0);
        hasSafeEstimate = work >= LARGE_COST.work();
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

    Cost predictCost(String user) {
        return costsByUser.getOrDefault(user, typicalCost);
    }

    /** Returns whether the computation predicted for {@code user} is that of {@link #LARGE_COST}, and may be far too little. */
    boolean isComputationAssumed(String user) {
        return costsByUser.size() <= 1
                && !costsByUser.containsKey(user)
                && typicalCost.computationSeconds() >= LARGE_COST.computationSeconds();
    }

    /** Returns true until an instance has ended that was not very large. */
    boolean isNew() {
        return isNew;
    }

    /** Returns false while the instances are only assumed to be small. */
    boolean hasSafeEstimate() {
        return hasSafeEstimate;
    }

    /** {@code observedSeconds} is the time since the query's first document in which the node was not saturated. */
    void recordRunningQuery(QueryUsage usage, double observedSeconds) {
        if (costsByUser.isEmpty()) {
            boolean hasFannedOut = usage.getUrlCount() >= FAN_OUT_URL_COUNT;
            boolean isComputing = usage.computationSeconds() > 0;
            hasSafeEstimate |= hasFannedOut || isComputing || observedSeconds >= OBSERVATION_SECONDS;
            typicalCost = new Cost(
                    (hasFannedOut ? LARGE_COST : typicalCost).work(),
                    (isComputing ? LARGE_COST : typicalCost).computationSeconds());
        }
    }

    /** The usage of a query that was {@code truncated} is only a lower bound. */
    void recordStoppedQuery(String user, QueryUsage usage, boolean truncated) {
        hasSafeEstimate |= !truncated || usage.fetchedCount() > 0;
        Cost cost = new Cost(
                usage.getDoneWork(),
                usage.computationSeconds() < MIN_COMPUTATION_SECONDS ? 0 : usage.computationSeconds());
        Cost expected = predictCost(user);
        if (truncated && cost.work() <= expected.work() && cost.computationSeconds() <= expected.computationSeconds()) {
            return;
        }
        isNew &= cost.work() > Ticket.MAX_ORDINARY_WORK;
        costsByUser.remove(user);
        costsByUser.put(user, cost);
        if (costsByUser.size() > MAX_USER_COUNT) {
            costsByUser.remove(costsByUser.keySet().iterator().next());
        }
        typicalCost = new Cost(findMedian(Cost::work), findMedian(Cost::computationSeconds));
    }

    private double findMedian(ToDoubleFunction<Cost> component) {
        double[] values =
                costsByUser.values().stream().mapToDouble(component).sorted().toArray();
        return values.length == 1
                ? Math.min(values[0], component.applyAsDouble(LARGE_COST))
                : values[(values.length - 1) / 2];
    }
}
