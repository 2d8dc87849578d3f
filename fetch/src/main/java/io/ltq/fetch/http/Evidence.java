package io.ltq.fetch.http;

import io.ltq.fetch.RunningClock;

/**
 * What a server has shown over one connection, one series of attempts or all connections of an origin: the latest round trip, the
 * latest sign of life, and since when a reaction is due. Times are on the running clock, and -1 before the first event. Confined to
 * its event loop.
 */
class Evidence {
    private static final long NEVER = -1;

    private long answeredSinceNanos = NEVER;
    private long lastReceiptNanos = NEVER;
    private long dueSinceNanos = NEVER;

    /** Records that the server answered a request, probe or connection attempt that was sent at {@code startNanos}. */
    final void recordRoundTrip(long startNanos, long nowNanos) {
        answeredSinceNanos = Math.max(answeredSinceNanos, startNanos);
        lastReceiptNanos = nowNanos;
    }

    final void recordReceipt(long nowNanos) {
        lastReceiptNanos = nowNanos;
    }

    /** Returns whether a round trip that began at {@code timeNanos} or later has completed. */
    final boolean hasRoundTripSince(long timeNanos) {
        return answeredSinceNanos >= timeNanos;
    }

    final long getLastReceiptNanos() {
        return lastReceiptNanos;
    }

    /** Starts or restarts the silence at {@code sinceNanos}. */
    final void expectReaction(long sinceNanos) {
        dueSinceNanos = sinceNanos;
    }

    final void cancelExpectation() {
        dueSinceNanos = NEVER;
    }

    final boolean isReactionDue() {
        return dueSinceNanos != NEVER;
    }

    /** Returns for how long a reaction has been due while {@code witness}, which may be this, has received nothing. */
    final long getSilenceNanos(Evidence witness, RunningClock clock) {
        return isReactionDue()
                ? Math.max(0, clock.getDrainedNanos() - Math.max(dueSinceNanos, witness.lastReceiptNanos))
                : 0;
    }
}
