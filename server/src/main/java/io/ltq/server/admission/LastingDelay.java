package io.ltq.server.admission;

/**
 * Tells a node that cannot keep up from one whose host has stalled it. The second catches up before refusals could take
 * effect. Not thread-safe.
 */
final class LastingDelay {
    private static final double MIN_LONG_DELAY_SECONDS = 0.15;
    private static final double MIN_DURATION_SECONDS = 2;

    /** A queue that returns as soon as refusals end counts at once. One stall of a second in every five never does. */
    private static final double FORGOTTEN_SECONDS_PER_SECOND = 0.25;

    private double durationSeconds;
    private double delaySeconds;

    void recordSample(double intervalSeconds, double standingDelaySeconds) {
        delaySeconds = standingDelaySeconds;
        durationSeconds = delaySeconds > MIN_LONG_DELAY_SECONDS
                ? Math.min(2 * MIN_DURATION_SECONDS, durationSeconds + intervalSeconds)
                : Math.max(0, durationSeconds - FORGOTTEN_SECONDS_PER_SECOND * intervalSeconds);
    }

    /** Returns the standing delay if it has been long for {@link #MIN_DURATION_SECONDS} lately, else 0. */
    double getSeconds() {
        return durationSeconds >= MIN_DURATION_SECONDS ? delaySeconds : 0;
    }
}
