package io.ltq.server.admission;

import java.util.Arrays;

/**
 * The mean of the latest delay samples, with outliers clipped. A single pause of any length therefore counts little,
 * frequent bursts count by their frequency, and a lasting queue counts in full. Not thread-safe.
 */
final class DelayFilter {
    /** A collection pause affects two or three samples, which do not move the median of this many. */
    private static final int SAMPLE_COUNT = 9;

    private static final double OUTLIER_FACTOR = 3;

    private final double[] samplesSeconds = new double[SAMPLE_COUNT];
    private final double targetSeconds;
    private int nextIndex;
    private double delaySeconds;

    DelayFilter(double targetSeconds) {
        this.targetSeconds = targetSeconds;
    }

    void addSample(double sampleSeconds) {
        samplesSeconds[nextIndex] = sampleSeconds;
        nextIndex = (nextIndex + 1) % SAMPLE_COUNT;
        double[] sorted = samplesSeconds.clone();
        Arrays.sort(sorted);
        double maxSeconds = OUTLIER_FACTOR * Math.max(targetSeconds, sorted[SAMPLE_COUNT / 2]);
        delaySeconds = 0;
        for (double seconds : sorted) {
            delaySeconds += Math.min(seconds, maxSeconds) / SAMPLE_COUNT;
        }
    }

    double getDelaySeconds() {
        return delaySeconds;
    }
}
