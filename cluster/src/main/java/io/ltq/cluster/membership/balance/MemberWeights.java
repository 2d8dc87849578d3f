package io.ltq.cluster.membership.balance;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * The share of the requests that each node should own, relative to the median node's. Every query needs every owner, so
 * the busiest one limits the cluster, and the weights make all equally busy. A handover delays the moved pods' readers,
 * so a weight changes only for a lasting difference, and then in one step. See journal/shard-balancing.md.
 */
final class MemberWeights {
    /** The part of a round in a node's mean excess over the median {@link MemberLoad#computeLevel level}. */
    private static final double ROUND_SHARE = 0.3;

    private static final double TOLERATED_EXCESS = 0.08;

    /** A node's level changes by about a third of the relative change of its weight. */
    private static final double WEIGHT_CHANGE_PER_EXCESS = 3;

    private static final double MAX_STEP_FACTOR = 3;
    private static final double MIN_WEIGHT = 0.05;

    /** Bounds the pods that one crash pauses. */
    private static final double MAX_WEIGHT = 2;

    private static final class NodeState {
        private final List<Double> levels = new ArrayList<>();
        private double meanExcess;
        private double weight = 1;

        private double computeRoundLevel() {
            return computeMedian(levels.stream());
        }

        private void adjustWeight(double excess) {
            meanExcess += ROUND_SHARE * (excess - meanExcess);
            if (Math.abs(meanExcess) > TOLERATED_EXCESS) {
                weight /= Math.min(MAX_STEP_FACTOR, Math.exp(WEIGHT_CHANGE_PER_EXCESS * meanExcess));
                meanExcess = 0;
            }
        }
    }

    private final Map<String, NodeState> statesByNodeId = new HashMap<>();

    void recordLoad(String nodeId, MemberLoad load) {
        statesByNodeId.computeIfAbsent(nodeId, key -> new NodeState()).levels.add(load.computeLevel());
    }

    /** Adapts each weight to the samples since the last call, and forgets the nodes without one. */
    void adjustWeights() {
        statesByNodeId.values().removeIf(state -> state.levels.isEmpty());
        List<NodeState> states = List.copyOf(statesByNodeId.values());
        double medianLevel = computeMedian(states.stream().map(NodeState::computeRoundLevel));
        states.forEach(state -> state.adjustWeight(state.computeRoundLevel() - medianLevel));
        double medianWeight = computeMedian(states.stream().map(state -> state.weight));
        states.forEach(state -> state.weight = Math.max(MIN_WEIGHT, Math.min(MAX_WEIGHT, state.weight / medianWeight)));
        discardSamples();
    }

    void discardSamples() {
        statesByNodeId.values().forEach(state -> state.levels.clear());
    }

    double getWeight(String nodeId) {
        NodeState state = statesByNodeId.get(nodeId);
        return state == null ? 1 : state.weight;
    }

    boolean areAllEqual() {
        return statesByNodeId.values().stream().allMatch(state -> state.weight == 1);
    }

    private static double computeMedian(Stream<Double> values) {
        return Medians.computeLowerMedian(values.mapToDouble(Double::doubleValue));
    }
}
