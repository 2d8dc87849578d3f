package io.ltq.simulator.http;

/**
 * What slows the server of the first origin. Both block its event loop, and so every origin that shares it.
 *
 * @param requestsPerSecond the rate at which the server reads requests; 0 for no limit
 * @param pauseMs for how long the server stops, once in every {@link #PAUSE_PERIOD_MS}
 */
public record Slowdown(int requestsPerSecond, int pauseMs) {
    static final int PAUSE_PERIOD_MS = 3000;

    public Slowdown {
        if (requestsPerSecond < 0) {
            throw new IllegalArgumentException("requestsPerSecond must not be negative, got " + requestsPerSecond);
        }
        if (pauseMs < 0 || pauseMs >= PAUSE_PERIOD_MS) {
            throw new IllegalArgumentException("pauseMs must be in [0, " + PAUSE_PERIOD_MS + "), got " + pauseMs);
        }
    }
}
