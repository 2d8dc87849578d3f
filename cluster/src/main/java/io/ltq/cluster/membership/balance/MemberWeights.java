package io.ltq.cluster.membership.balance;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The share of the requests that each node should own, relative to a full share of 1. Every query needs every owner, so a
 * node at which requests wait longer than at the others loses weight. It
 * regains weight slowly, because each handover halves the rate of the moved pods. See journal/shard-balancing.md.
 */
final class MemberWeights {
    /** Added to each delay, so that differences below the wait for a batch do not count. */
    private static final double BASE_DELAY_SECONDS = 0.015;

    /** A node loses weight below this speed, relative to the median node's. */
    private static final double LOW_SPEED = 0.5;

    private static final double NORMAL_SPEED = 0.85;
    private static final double MIN_DECREASE_FACTOR = 0.3;
    private static final double INCREASE = 0.03;

    private final Map<String, List<Double>> delaysByNodeId = new HashMap<>();
    private final Map<String, Double> reducedWeightsByNodeId = new HashMap<>();

    void recordDelay(String nodeId, double delaySeconds) {
        delaysByNodeId.computeIfAbsent(nodeId, key -> new ArrayList<>()).add(BASE_DELAY_SECONDS + delaySeconds);
    }

    /** Adapts each weight to the samples since the last call. The largest weight is always 1. */
    void adjustWeights() {
        Map<String, Double> mediansByNodeId = new HashMap<>();
        delaysByNodeId.forEach((nodeId, delays) -> mediansByNodeId.put(
                nodeId, Medians.computeLowerMedian(delays.stream().mapToDouble(Double::doubleValue))));
        double medianDelay =
                Medians.computeLowerMedian(mediansByNodeId.values().stream().mapToDouble(Double::doubleValue));
        Map<String, Double> weights = new HashMap<>();
        mediansByNodeId.forEach(
                (nodeId, delay) -> weights.put(nodeId, adjustWeight(getWeight(nodeId), medianDelay / delay)));
        double maxWeight = weights.values().stream().max(Double::compare).orElse(1.0);
        weights.replaceAll((nodeId, weight) -> Math.max(INCREASE, weight / maxWeight));
        weights.values().removeIf(weight -> weight >= 1);
        reducedWeightsByNodeId.clear();
        reducedWeightsByNodeId.putAll(weights);
        discardSamples();
    }

    void discardSamples() {
        delaysByNodeId.clear();
    }

    double getWeight(String nodeId) {
        return reducedWeightsByNodeId.getOrDefault(nodeId, 1.0);
    }

    boolean areAllFull() {
        return reducedWeightsByNodeId.isEmpty();
    }

    private static double adjustWeight(double weight, double speed) {
        if (speed < LOW_SPEED) {
            return weight * (MIN_DECREASE_FACTOR + speed);
        }
        return speed > NORMAL_SPEED ? Math.min(1, weight + INCREASE) : weight;
    }
}
