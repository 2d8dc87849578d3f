package io.ltq.server.admission;

/**
 * Computes how many documents a second the cluster may admit. Every query loads every node as an owner, so all nodes
 * derive the same limit from the same reports.
 *
 * <p>The limit is the cluster's work rate over its load factor, which is 1 at the targets. That ratio needs no cost
 * constant, cannot wind up below capacity, and has the targets as its fixed point. Not thread-safe.
 */
final class RateController {
    private static final double INITIAL_DOCUMENTS_PER_CORE_SECOND = 10_000;
    private static final double MIN_DOCUMENTS_PER_CORE_SECOND = 500;
    private static final double AVERAGING_SECONDS = 1.5;

    /** The initial limit counts as a measurement at this load factor, so that real load soon outweighs it. */
    private static final double INITIAL_LOAD_FACTOR = 0.25;

    /** Delay at a lower utilization has a cause that refusing queries does not remove, such as another process. */
    private static final double MIN_DELAYING_UTILIZATION = 0.15;

    /** From this utilization on, the target delay applies instead of the tolerated one. */
    private static final double MIN_QUEUEING_UTILIZATION = 0.55;

    /** Every query waits for the slowest owner, whose queue hardly shows in the mean of a large cluster. */
    private static final double MAX_NODE_DELAY_SECONDS = 0.15;

    private final AdmissionTargets targets;
    private final double minRateLimit;
    private final MovingAverage workRate;
    private final MovingAverage loadFactor = new MovingAverage(AVERAGING_SECONDS, INITIAL_LOAD_FACTOR);

    RateController(int coreCount, AdmissionTargets targets) {
        this.targets = targets;
        minRateLimit = coreCount * MIN_DOCUMENTS_PER_CORE_SECOND;
        double rateLimit = coreCount * INITIAL_DOCUMENTS_PER_CORE_SECOND * targets.utilization();
        workRate = new MovingAverage(AVERAGING_SECONDS, INITIAL_LOAD_FACTOR * rateLimit);
    }

    void recordLoad(double intervalSeconds, ClusterLoad load) {
        double utilization = load.computeMean(LoadReport::utilization);
        double currentWorkRate = load.computeMean(LoadReport::workRate);

        // A nearly idle node spends its CPU on fixed overhead, which says nothing about the cost of a document.
        double weight = Math.min(
                Math.min(1, currentWorkRate / minRateLimit),
                Math.max(utilization * utilization, currentWorkRate / getMeanRateLimit()));
        workRate.addSample(currentWorkRate, weight * intervalSeconds);
        loadFactor.addSample(computeLoadFactor(utilization, load), weight * intervalSeconds);
    }

    /** Returns the cluster's limit divided by the number of nodes. */
    double getMeanRateLimit() {
        return Math.max(minRateLimit, workRate.getMean() / loadFactor.getMean());
    }

    /** Returns {@code utilization} over the utilization at which the first target is reached. */
    private double computeLoadFactor(double utilization, ClusterLoad load) {
        double delaySeconds = load.computeMean(LoadReport::delaySeconds);
        double targetRatio = delaySeconds / targets.getDelaySeconds();
        double toleratedRatio = Math.max(
                delaySeconds / targets.getToleratedDelaySeconds(), load.findMaxDelaySeconds() / MAX_NODE_DELAY_SECONDS);
        double delayFactor = Math.max(
                computeDelayFactor(utilization, targetRatio, MIN_QUEUEING_UTILIZATION),
                computeDelayFactor(utilization, toleratedRatio, MIN_DELAYING_UTILIZATION));
        return Math.max(utilization / targets.utilization(), delayFactor);
    }

    /**
     * Returns {@code utilization} over the utilization at which {@code delayRatio} is 1, or over {@code minUtilization} if
     * that is higher. The former is extrapolated along the queueing curve, on which delay is
     * proportional to u / (1 - u).
     */
    private static double computeDelayFactor(double utilization, double delayRatio, double minUtilization) {
        return Math.min(1 + ClusterLoad.getIdleShare(utilization) * (delayRatio - 1), utilization / minUtilization);
    }
}
