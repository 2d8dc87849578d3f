package io.ltq.fetch.http;

import static io.ltq.fetch.FetchTimes.LATE_NANOS;
import static io.ltq.fetch.FetchTimes.SILENCE_NANOS;

import java.util.OptionalLong;
import java.util.function.LongSupplier;

/**
 * The evidence that a server works through a queue. All event loops share a provider's, because the server may answer one loop's
 * whole burst before the next one's. See journal/failing-providers.md. Times are on the monotonic clock. Thread-safe.
 */
final class ServerQueue {
    /** Slow documents among prompt ones make shorter runs of late responses. */
    static final int MIN_LATE_COUNT = 4;

    /** After a run of this length, a longer gap is attributed to other nodes' requests. */
    static final int SUSTAINED_LATE_COUNT = 16;

    private static final long PUBLICATION_INTERVAL_NANOS = LATE_NANOS / 2;

    private final LongSupplier sequenceNumbers;

    /** That of the last publication for peers, or 0. */
    private long sequenceNumber;

    private long publishedAtNanos;
    private boolean hasEvidence;
    private long latestAnsweredSentNanos;
    private long expiryNanos;

    ServerQueue(LongSupplier sequenceNumbers) {
        this.sequenceNumbers = sequenceNumbers;
    }

    /** Records the response to a request from {@code sentNanos}, which was a pool's {@code lateCount}th late one in a row. */
    synchronized void recordLateResponse(int lateCount, long sentNanos, long nowNanos) {
        boolean isSustained = lateCount >= SUSTAINED_LATE_COUNT;
        addEvidence(sentNanos, nowNanos + (isSustained ? SILENCE_NANOS : LATE_NANOS));
        if (isSustained && (sequenceNumber == 0 || nowNanos - publishedAtNanos >= PUBLICATION_INTERVAL_NANOS)) {
            sequenceNumber = sequenceNumbers.getAsLong();
            publishedAtNanos = nowNanos;
        }
    }

    /** Records a sustained run of late responses at another node, of which the latest was to a request from {@code sentNanos}. */
    synchronized void recordPeerResponse(long sentNanos, long nowNanos) {
        addEvidence(sentNanos, nowNanos + SILENCE_NANOS);
    }

    /** Returns the age of the latest answered request, if a recent publication follows {@code knownSequenceNumber}. */
    synchronized OptionalLong findRequestAgeNanos(long knownSequenceNumber, long nowNanos) {
        return sequenceNumber > knownSequenceNumber && nowNanos - publishedAtNanos < LATE_NANOS
                ? OptionalLong.of(nowNanos - latestAnsweredSentNanos)
                : OptionalLong.empty();
    }

    private void addEvidence(long sentNanos, long newExpiryNanos) {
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
