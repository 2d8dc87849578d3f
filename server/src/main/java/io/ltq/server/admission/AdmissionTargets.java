package io.ltq.server.admission;

import java.time.Duration;

/**
 * The load at which admission holds an overloaded cluster: whichever of the two is reached first.
 *
 * @param utilization the used share of the CPU, as a mean over the nodes
 * @param delay the wait for an event loop or on a peer connection, as a mean over the nodes
 */
public record AdmissionTargets(double utilization, Duration delay) {
    public static final AdmissionTargets DEFAULT = new AdmissionTargets(0.9, Duration.ofMillis(4));

    /** Jitter and other processes cause delays of up to this, which refusing queries does not remove. */
    private static final double MAX_FOREIGN_DELAY_SECONDS = 0.02;

    public AdmissionTargets {
        if (!(utilization > 0 && utilization <= 1)) {
            throw new IllegalArgumentException("--target-utilization must be in (0, 1], got " + utilization);
        }
        if (delay.toMillis() < 1) {
            throw new IllegalArgumentException("--target-delay must be at least 1ms, got " + delay.toMillis() + "ms");
        }
    }

    double getDelaySeconds() {
        return (double) delay.toNanos() / 1e9;
    }

    /** Returns the delay that is evidence of load by itself, without a high utilization. */
    double getToleratedDelaySeconds() {
        return Math.max(getDelaySeconds(), MAX_FOREIGN_DELAY_SECONDS);
    }
}
