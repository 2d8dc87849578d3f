package io.ltq.server.admission;

import java.util.LinkedHashMap;
import java.util.Map;

/**
 * The costs of a template's queries, for each of its latest users. Guarded by the policy's lock.
 *
 * <p>Invariant: no user raises the estimate for the others, because the largest cost counts only as much as the second
 * largest. While there is no second, it counts as at most {@link QueryTemplate#LARGE_COST}.
 */
final class CostHistory {
    private static final int MAX_USER_COUNT = 16;

    /** The weight of a user's latest query. Many people may share one anonymous address or service account. */
    private static final double LATEST_QUERY_WEIGHT = 0.25;

    private final Map<String, QueryCost> costsByUser = new LinkedHashMap<>();
    private QueryCost meanCost = QueryCost.ZERO;

    boolean isEmpty() {
        return costsByUser.isEmpty();
    }

    QueryCost predictCost(String user) {
        return costsByUser.getOrDefault(user, meanCost);
    }

    void recordCost(String user, QueryCost cost) {
        QueryCost previous = costsByUser.remove(user);
        costsByUser.put(
                user,
                previous == null
                        ? cost
                        : previous.combineWith(cost, (mean, latest) -> mean + LATEST_QUERY_WEIGHT * (latest - mean)));
        if (costsByUser.size() > MAX_USER_COUNT) {
            costsByUser.remove(costsByUser.keySet().iterator().next());
        }
        QueryCost limit = costsByUser.size() == 1 ? QueryTemplate.LARGE_COST : findSecondLargestCost();
        meanCost = QueryCost.ZERO;
        for (QueryCost userCost : costsByUser.values()) {
            meanCost = meanCost.combineWith(
                    userCost.combineWith(limit, Math::min), (sum, value) -> sum + value / costsByUser.size());
        }
    }

    /** Ranks each component separately. */
    private QueryCost findSecondLargestCost() {
        QueryCost largest = QueryCost.ZERO;
        QueryCost secondLargest = QueryCost.ZERO;
        for (QueryCost cost : costsByUser.values()) {
            secondLargest = secondLargest.combineWith(largest.combineWith(cost, Math::min), Math::max);
            largest = largest.combineWith(cost, Math::max);
        }
        return secondLargest;
    }
}
