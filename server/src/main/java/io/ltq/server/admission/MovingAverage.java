package io.ltq.server.admission;

/** An exponentially weighted mean over time. One thread at a time adds samples; any thread reads. */
final class MovingAverage {
    private final double timeConstantSeconds;
    private volatile double mean;

    MovingAverage(double timeConstantSeconds, double initialMean) {
        this.timeConstantSeconds = timeConstantSeconds;
        mean = initialMean;
    }

    void addSample(double value, double durationSeconds) {
        double previousMean = mean;
        mean = value + (previousMean - value) * Math.exp(-durationSeconds / timeConstantSeconds);
    }

    double getMean() {
        return mean;
    }
}
