package io.ltq.simulator.world;

/**
 * A distribution over {@code rankCount} ranks with a density proportional to {@code (rank + shift)^-exponent}. The
 * shift bounds the probability of the first ranks. The exponent must not be 1.
 */
record PowerLaw(int rankCount, double shift, double exponent) {
    /** Inverts the cumulative distribution function, with {@link StrictMath} so that all machines agree. */
    int getRank(double quantile) {
        double power = 1 - exponent;
        double lower = StrictMath.pow(shift, power);
        double upper = StrictMath.pow(shift + rankCount, power);
        double rank = StrictMath.pow(lower + quantile * (upper - lower), 1 / power) - shift;
        return Math.min((int) rank, rankCount - 1);
    }
}
