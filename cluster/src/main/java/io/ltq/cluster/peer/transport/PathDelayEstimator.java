package io.ltq.cluster.peer.transport;

import static io.ltq.fetch.FetchTimes.MAX_TICK_NANOS;

/**
 * Estimates for how long a peer's batches wait in socket buffers, in the network and for the reading event loop. The
 * smallest difference between the receiver's and the sender's clock is their offset plus the idle transit time, so any
 * excess over it is queueing. The differences of both directions add up to the round-trip time, since the offsets cancel.
 *
 * <p>Confined to one thread, except for {@link #getDelayNanos} and {@link #getRoundTripNanos}.
 */
final class PathDelayEstimator {
    /** The minimum rises by 1 ms per second, which follows clock drift and a change to a longer route. */
    private static final int ELAPSED_TIME_PER_DRIFT = 1000;

    private boolean hasSample;
    private long minDifferenceNanos;
    private long lastDifferenceNanos;
    private long lastReceivedAtNanos;
    private boolean hasPeerDifference;
    private long peerDifferenceNanos;
    private volatile long delayNanos;
    private volatile long roundTripNanos;

    /** Records a batch that was written at {@code sentAtNanos} on the peer's clock. */
    void recordBatch(long sentAtNanos, long receivedAtNanos) {
        long differenceNanos = receivedAtNanos - sentAtNanos;
        long excessNanos = 0;
        if (hasSample) {
            long elapsedNanos = receivedAtNanos - lastReceivedAtNanos;
            excessNanos = Math.max(0, differenceNanos - minDifferenceNanos - elapsedNanos / ELAPSED_TIME_PER_DRIFT);
            long previousNanos = delayNanos;
            // The mean spans the longest flush interval, so that it does not depend on how often the peer flushes.
            double gain = Math.min(1, (double) elapsedNanos / MAX_TICK_NANOS);
            delayNanos = previousNanos + (long) (gain * (double) (excessNanos - previousNanos));
        }
        hasSample = true;
        minDifferenceNanos = differenceNanos - excessNanos;
        lastDifferenceNanos = differenceNanos;
        lastReceivedAtNanos = receivedAtNanos;
        roundTripNanos = hasPeerDifference ? differenceNanos + peerDifferenceNanos : 0;
    }

    /** Returns the time since {@code peerNanos} on the peer's clock, less the idle transit time; 0 without a sample. */
    long getAgeNanos(long peerNanos, long nowNanos) {
        return hasSample ? Math.max(0, nowNanos - peerNanos - minDifferenceNanos) : 0;
    }

    /** Records the difference that the peer observes in the opposite direction. */
    void recordPeerDifference(long differenceNanos) {
        hasPeerDifference = true;
        peerDifferenceNanos = differenceNanos;
    }

    /** Returns 0 for a peer whose version reports no difference. */
    long getRoundTripNanos() {
        return roundTripNanos;
    }

    boolean hasSample() {
        return hasSample;
    }

    /** Returns the clock offset plus the last batch's transit time. */
    long getLastDifferenceNanos() {
        return lastDifferenceNanos;
    }

    long getDelayNanos() {
        return delayNanos;
    }
}
