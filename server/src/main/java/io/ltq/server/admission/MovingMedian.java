package io.ltq.server.admission;

import java.util.Arrays;

/** The median of the latest samples, which are initially 0. Not thread-safe. */
final class MovingMedian {
    private final double[] samples;
    private int nextIndex;
    private double median;

    MovingMedian(int sampleCount) {
        samples = new double[sampleCount];
    }

    void addSample(double value) {
        samples[nextIndex] = value;
        nextIndex = (nextIndex + 1) % samples.length;
        double[] sorted = samples.clone();
        Arrays.sort(sorted);
        median = sorted[sorted.length / 2];
    }

    double getMedian() {
        return median;
    }
}
