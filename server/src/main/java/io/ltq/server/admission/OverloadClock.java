package io.ltq.server.admission;

import java.util.OptionalLong;

/**
 * Accumulates the time that queries lose to the engine's own queues. At k times the tolerated delay a query runs at most
 * k times slower, so only 1/k of that time counts against its timeout. Deadlines therefore always approach, and a node
 * that is merely busy extends none. One thread records; any thread reads.
 */
final class OverloadClock {
    /** A small part of a pod's response time, and well above the delay that admission allows. */
    private static final double TOLERATED_DELAY_SECONDS = 0.04;

    private volatile long lostNanos;
    private long pausedNanos;
    private OptionalLong sampleDueNanos = OptionalLong.empty();

    void recordInterval(double intervalSeconds, double delaySeconds) {
        double lostShare = 1 - TOLERATED_DELAY_SECONDS / Math.max(delaySeconds, TOLERATED_DELAY_SECONDS);
        long previousNanos = lostNanos;
        lostNanos = previousNanos + Math.round(lostShare * intervalSeconds * 1e9);
    }

    long getLostNanos() {
        return lostNanos;
    }

    /** Records that the process runs, and that it will call this method again by {@code dueNanos} unless it is paused. */
    synchronized void expectSample(long nowNanos, long dueNanos) {
        pausedNanos = getPausedNanos(nowNanos);
        sampleDueNanos = OptionalLong.of(dueNanos);
    }

    /** Returns the total length of this process's pauses. It includes the last one before the sampler has run again. */
    synchronized long getPausedNanos(long nowNanos) {
        return pausedNanos + Math.max(0, nowNanos - sampleDueNanos.orElse(nowNanos));
    }
}
