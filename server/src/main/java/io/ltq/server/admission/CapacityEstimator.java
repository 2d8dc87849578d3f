package io.ltq.server.admission;

/**
 * Estimates how many documents a second this node's queries could process at full utilization, as the ratio of two
 * moving averages: the work rate and the utilization. Not thread-safe.
 */
final class CapacityEstimator {
    private static final double INITIAL_DOCUMENTS_PER_CORE_SECOND = 20_000;
    private static final double MIN_DOCUMENTS_PER_CORE_SECOND = 500;
    private static final double AVERAGING_SECONDS = 3;

    private final double minCapacity;
    private final double initialCapacity;
    private double meanUtilization = 0.25;
    private double meanWorkRate;

    CapacityEstimator(int coreCount) {
        minCapacity = coreCount * MIN_DOCUMENTS_PER_CORE_SECOND;
        initialCapacity = coreCount * INITIAL_DOCUMENTS_PER_CORE_SECOND;
        meanWorkRate = meanUtilization * initialCapacity;
    }

    double getCapacity() {
        return Math.max(minCapacity, meanWorkRate / meanUtilization);
    }

    /** Returns the capacity that sizes a burst. Its lower bound keeps a cold JVM's estimate from refusing a few queries. */
    double getBurstCapacity() {
        return Math.max(getCapacity(), initialCapacity / 2);
    }

    void recordSample(double intervalSeconds, double workRate, double utilization) {
        // A nearly idle node spends its CPU on fixed overhead, which says nothing about the cost of a document.
        double weight = Math.min(1, Math.max(utilization * utilization, workRate / getCapacity()));
        double gain = 1 - Math.exp(-weight * intervalSeconds / AVERAGING_SECONDS);
        meanWorkRate += gain * (workRate - meanWorkRate);
        meanUtilization += gain * (utilization - meanUtilization);
    }
}
