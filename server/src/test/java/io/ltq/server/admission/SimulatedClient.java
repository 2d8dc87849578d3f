package io.ltq.server.admission;

import java.util.ArrayList;
import java.util.List;

/** A source of Poisson arrivals at a {@link SimulatedCluster}, and the record of its queries. */
final class SimulatedClient {
    /** The sender of all queries, or null if each has another. */
    final String user;

    final double queriesPerSecond;

    /** For each accepted query, the time of its last response over that time without queues. */
    final List<Double> latencyRatios = new ArrayList<>();

    boolean isBatch;
    int submittedCount;
    int acceptedCount;
    int forwardedCount;
    int refusedAfterForwardingCount;

    SimulatedClient(String user, double queriesPerSecond) {
        this.user = user;
        this.queriesPerSecond = queriesPerSecond;
    }

    double getBusyShare() {
        return 1 - (double) acceptedCount / submittedCount;
    }

    double getAcceptedRate() {
        return queriesPerSecond * (1 - getBusyShare());
    }

    double getP99LatencyRatio() {
        return latencyRatios.stream().sorted().toList().get((int) (0.99 * latencyRatios.size()));
    }
}
