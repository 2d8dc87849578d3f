package io.ltq.cluster.membership.balance;

import java.util.DoubleSummaryStatistics;
import java.util.HashMap;
import java.util.Map;

/**
 * The share of the requests that each node should own, relative to a full share of 1. Every query needs every owner, so a
 * node whose CPU utilization stays above the others' loses weight, and regains it once it is below them.
 */
final class MemberWeights {
    private static final int FULL_STEP_COUNT = 5;
    private static final int MAX_LOST_STEP_COUNT = 3;
    private static final double HIGH_UTILIZATION = 0.7;
    private static final double LOW_UTILIZATION = 0.5;

    /** Twice this exceeds the effect of one step, so that a node does not alternate between two weights. */
    private static final double TOLERATED_DEVIATION = 0.08;

    private final Map<String, DoubleSummaryStatistics> samplesByNodeId = new HashMap<>();
    private final Map<String, Integer> lostStepCountsByNodeId = new HashMap<>();

    void recordUtilization(String nodeId, double utilization) {
        samplesByNodeId
                .computeIfAbsent(nodeId, key -> new DoubleSummaryStatistics())
                .accept(utilization);
    }

    /** Moves each weight by at most one step, according to the samples since the last call. */
    void adjustWeights() {
        double median = samplesByNodeId.values().stream()
                .mapToDouble(DoubleSummaryStatistics::getAverage)
                .sorted()
                .skip(Math.max(0, samplesByNodeId.size() - 1) / 2)
                .findFirst()
                .orElse(0);
        lostStepCountsByNodeId.keySet().retainAll(samplesByNodeId.keySet());
        samplesByNodeId.forEach((nodeId, samples) -> {
            if (samples.getAverage() > Math.max(HIGH_UTILIZATION, median + TOLERATED_DEVIATION)) {
                lostStepCountsByNodeId.merge(nodeId, 1, (count, one) -> Math.min(count + one, MAX_LOST_STEP_COUNT));
            } else if (samples.getAverage() < Math.max(LOW_UTILIZATION, median - TOLERATED_DEVIATION)) {
                lostStepCountsByNodeId.computeIfPresent(nodeId, (key, count) -> count == 1 ? null : count - 1);
            }
        });
        discardSamples();
    }

    void discardSamples() {
        samplesByNodeId.clear();
    }

    double getWeight(String nodeId) {
        return 1 - (double) lostStepCountsByNodeId.getOrDefault(nodeId, 0) / FULL_STEP_COUNT;
    }

    boolean areAllFull() {
        return lostStepCountsByNodeId.isEmpty();
    }
}
