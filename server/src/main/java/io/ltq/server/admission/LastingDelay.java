package io.ltq.server.admission;

/**
 * Distinguishes a node that cannot keep up from one that its host has paused. The second catches up before a refusal could
 * relieve it, because a query causes its requests a second or two after its admission. Not thread-safe.
 */
final class LastingDelay {
    private static final double MIN_DURATION_SECONDS = 1.5;

    /** A queue that returns as soon as refusals end counts at once. One that stands for a second in every five never does. */
    private static final double FORGOTTEN_SECONDS_PER_SECOND = 0.25;

    /** A pause of this process makes one interval long, in which the queue did not stand. */
    private static final double MAX_INTERVAL_SECONDS = 0.2;

    private double durationSeconds;
    private double delaySeconds;

    void recordSample(double intervalSeconds, double standingDelaySeconds) {
        delaySeconds = standingDelaySeconds;
        durationSeconds = delaySeconds > WorkWindow.MAX_NODE_DELAY_SECONDS
                ? Math.min(2 * MIN_DURATION_SECONDS, durationSeconds + Math.min(MAX_INTERVAL_SECONDS, intervalSeconds))
                : Math.max(0, durationSeconds - FORGOTTEN_SECONDS_PER_SECOND * intervalSeconds);
    }

    /** Returns the standing delay if it has lately been long for {@link #MIN_DURATION_SECONDS}, else 0. */
    double getSeconds() {
        return durationSeconds >= MIN_DURATION_SECONDS ? delaySeconds : 0;
    }
}
