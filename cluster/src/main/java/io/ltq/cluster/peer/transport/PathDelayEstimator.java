package io.ltq.cluster.peer.transport;

/**
 * Estimates for how long a peer's batches wait in socket buffers, in the network and for the reading event loop. The
 * smallest difference between the receiver's and the sender's clock is their offset plus the idle transit time, so any
 * excess over it is queueing. One thread records; any thread reads.
 */
final class PathDelayEstimator {
    /** The minimum rises by 1 ms per second, which follows clock drift and a change to a longer route. */
    private static final int ELAPSED_TIME_PER_DRIFT = 1000;

    private static final double AVERAGING_NANOS = 50e6;

    private boolean hasSample;
    private long minDifferenceNanos;
    private long lastReceivedAtNanos;
    private volatile long delayNanos;

    /** Records a batch that was written at {@code sentAtNanos} on the peer's clock. */
    void recordBatch(long sentAtNanos, long receivedAtNanos) {
        long differenceNanos = receivedAtNanos - sentAtNanos;
        long excessNanos = 0;
        if (hasSample) {
            long elapsedNanos = receivedAtNanos - lastReceivedAtNanos;
            excessNanos = Math.max(0, differenceNanos - minDifferenceNanos - elapsedNanos / ELAPSED_TIME_PER_DRIFT);
            long previousNanos = delayNanos;
            double gain = Math.min(1, (double) elapsedNanos / AVERAGING_NANOS);
            delayNanos = previousNanos + (long) (gain * (double) (excessNanos - previousNanos));
        }
        hasSample = true;
        minDifferenceNanos = differenceNanos - excessNanos;
        lastReceivedAtNanos = receivedAtNanos;
    }

    long getDelayNanos() {
        return delayNanos;
    }
}
