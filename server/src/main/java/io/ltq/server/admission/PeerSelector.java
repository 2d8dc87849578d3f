package io.ltq.server.admission;

import java.util.List;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Chooses the node for a new query from load reports. Immutable. */
final class PeerSelector {
    /** Reports are slightly old and all nodes read the same ones, so the best of all peers would be flooded. */
    private static final int SAMPLE_COUNT = 4;

    /** A forwarded stream costs CPU and depends on two nodes, so a peer must be better by this much. */
    private static final double FORWARDING_COST = 0.6;

    /** The cost of a node at the tolerated delay; that of a full bucket is 1. */
    private static final double TOLERATED_DELAY_COST = 0.5;

    private final double toleratedDelaySeconds;

    PeerSelector(AdmissionTargets targets) {
        toleratedDelaySeconds = targets.getToleratedDelaySeconds();
    }

    /** Returns the one of {@code peers} that should run a query instead of the node of {@code policy}, or null. */
    <P> @Nullable P selectPeer(
            AdmissionPolicy policy,
            Submission submission,
            List<P> peers,
            Function<P, LoadReport> reports,
            RandomGenerator random) {
        Priority priority = policy.getPriority(submission);
        if (policy.isClusterSaturated(priority)) {
            return null;
        }
        double lowestCost = policy.hasRoom(submission)
                ? computeCost(policy.createReport(), priority) - FORWARDING_COST
                : Double.POSITIVE_INFINITY;
        P selected = null;
        int firstIndex = random.nextInt(Math.max(1, peers.size()));
        for (int offset = 0; offset < Math.min(SAMPLE_COUNT, peers.size()); offset++) {
            P peer = peers.get((firstIndex + offset) % peers.size());
            LoadReport report = reports.apply(peer);
            double cost = computeCost(report, priority);
            if (report.getPressure(priority) < 1 && cost < lowestCost) {
                lowestCost = cost;
                selected = peer;
            }
        }
        return selected;
    }

    private double computeCost(LoadReport report, Priority priority) {
        return report.getPressure(priority) + TOLERATED_DELAY_COST * report.delaySeconds() / toleratedDelaySeconds;
    }
}
