package io.ltq.fetch.http;

import static io.ltq.fetch.FetchTimes.LATE_NANOS;
import static io.ltq.fetch.FetchTimes.SILENCE_NANOS;

/**
 * The evidence that a server works through a queue. All event loops share a provider's, because the server may answer one loop's
 * whole burst before the next one's. See journal/failing-providers.md. Times are on the monotonic clock. Thread-safe.
 */
final class ServerQueue {
    /** Slow documents among prompt ones make shorter runs of late responses. */
    static final int MIN_LATE_COUNT = 4;

    /** After a run of this length, a longer gap is attributed to other nodes' requests. */
    static final int SUSTAINED_LATE_COUNT = 16;

    private boolean hasEvidence;
    private long latestAnsweredSentNanos;
    private long expiryNanos;

    /** Records the response to a request from {@code sentNanos}, which was a pool's {@code lateCount}th late one in a row. */
    synchronized void recordLateResponse(int lateCount, long sentNanos, long nowNanos) {
        long newExpiryNanos = nowNanos + (lateCount < SUSTAINED_LATE_COUNT ? LATE_NANOS : SILENCE_NANOS);
        expiryNanos = hasEvidence && expiryNanos - newExpiryNanos > 0 ? expiryNanos : newExpiryNanos;
        latestAnsweredSentNanos =
                hasEvidence && latestAnsweredSentNanos - sentNanos > 0 ? latestAnsweredSentNanos : sentNanos;
        hasEvidence = true;
    }

    /** Returns whether the server keeps answering late, but has not reached the requests that followed {@code sentNanos} by a second. */
    synchronized boolean mayContain(long sentNanos, long nowNanos) {
        return hasEvidence && nowNanos - expiryNanos < 0 && latestAnsweredSentNanos - sentNanos < LATE_NANOS;
    }
}
