package io.ltq.server.admission;

import java.util.Arrays;

/**
 * The standing delay of a queue: the mean of its latest samples without the largest. A collection pause or time that the
 * host steals affects a few samples and so does not count, while a lasting queue counts in full. One thread adds samples;
 * any thread reads.
 */
final class DelayFilter {
    private static final int SAMPLE_COUNT = 10;
    private static final int COUNTED_SAMPLE_COUNT = 7;

    private final double[] samplesSeconds = new double[SAMPLE_COUNT];
    private int nextIndex;
    private volatile double delaySeconds;

    void addSample(double sampleSeconds) {
        samplesSeconds[nextIndex] = sampleSeconds;
        nextIndex = (nextIndex + 1) % SAMPLE_COUNT;
        delaySeconds = Arrays.stream(samplesSeconds)
                        .sorted()
                        .limit(COUNTED_SAMPLE_COUNT)
                        .sum()
                / COUNTED_SAMPLE_COUNT;
    }

    double getDelaySeconds() {
        return delaySeconds;
    }
}
