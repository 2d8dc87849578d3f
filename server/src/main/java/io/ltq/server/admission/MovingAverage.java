package io.ltq.server.admission;

/** An exponentially weighted mean over time. One thread at a time adds samples; any thread reads. */
final class MovingAverage {
    private final double timeConstantSeconds;
    private volatile double mean;

    MovingAverage(double timeConstantSeconds, double initialMean) {
        this.timeConstantSeconds = timeConstantSeconds;
        mean = initialMean;
    }

    /** Ignores a {@code value} that is not finite, such as a rate over an empty interval, since it would never decay. */
    void addSample(double value, double durationSeconds) {
        if (!Double.isFinite(value)) {
            return;
        }
        double previousMean = mean;
        mean = value + (previousMean - value) * Math.exp(-durationSeconds / timeConstantSeconds);
    }

    double getMean() {
        return mean;
    }
}
