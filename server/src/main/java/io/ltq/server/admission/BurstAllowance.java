package io.ltq.server.admission;

/**
 * The share of the admission bucket that a class of users may fill. The whole bucket absorbs the random clusters of
 * arrivals below capacity. Under overload it would stay full, as a standing queue that delays every accepted query, so
 * the share falls as the recent refusal rate rises. Not thread-safe.
 */
final class BurstAllowance {
    private static final double AVERAGING_SECONDS = 2;

    /** The refusal rate at which the share would reach 0. Twice the capacity gives more than this. */
    private static final double OVERLOAD_REFUSAL_RATE = 0.5;

    /** Keeps a few refusals at a low arrival rate from counting as overload. */
    private static final int PRIOR_DECISION_COUNT = 10;

    private final double minShare;
    private double decisionCount;
    private double refusalCount;

    BurstAllowance(double minShare) {
        this.minShare = minShare;
    }

    double getShare() {
        double refusalRate = refusalCount / (decisionCount + PRIOR_DECISION_COUNT);
        return Math.max(minShare, 1 - refusalRate / OVERLOAD_REFUSAL_RATE);
    }

    void recordDecision(boolean admitted) {
        decisionCount++;
        refusalCount += admitted ? 0 : 1;
    }

    void forgetDecisions(double elapsedSeconds) {
        double factor = Math.exp(-elapsedSeconds / AVERAGING_SECONDS);
        decisionCount *= factor;
        refusalCount *= factor;
    }
}
