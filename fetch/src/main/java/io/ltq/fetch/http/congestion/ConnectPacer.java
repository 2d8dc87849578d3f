package io.ltq.fetch.http.congestion;

import static io.ltq.fetch.FetchTimes.SILENCE_NANOS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

/**
 * The congestion control of one origin's HTTP/1.1 pool. TCP has none across connections, and each new connection puts
 * another request into the network. So while connect times show a queue, the pool grows by only a small fraction per
 * round trip. See journal/http-congestion.md. Confined to its event loop.
 */
public final class ConnectPacer {

    /** Concurrent attempts grow with the established connections, which keeps a burst within a listen backlog. */
    private static final int INITIAL_ATTEMPT_LIMIT = 32;
    /** The origins of one event loop share this many attempts, but each may make {@link #MIN_ATTEMPT_SHARE}. */
    private static final int LOOP_ATTEMPT_LIMIT = 256;

    private static final int MIN_ATTEMPT_SHARE = 10;
    private static final int MAX_ATTEMPT_SHARE = 128;
    /** Under congestion, there is one attempt for this many established connections. */
    private static final int CONGESTED_CONNECTIONS_PER_ATTEMPT = 32;
    /** A connect time that exceeds twice the shortest by this much indicates congestion. */
    private static final long MAX_QUEUEING_NANOS = MILLISECONDS.toNanos(50);

    private static final int REPLACEMENT_DELAY_FACTOR = 4;

    private long minConnectNanos = SILENCE_NANOS;
    private long lastConnectNanos = SILENCE_NANOS;

    /** Records the duration of an attempt that succeeded, or that was replaced while no other succeeded. */
    public void recordConnectTime(long connectNanos) {
        lastConnectNanos = connectNanos;
        minConnectNanos = Math.min(minConnectNanos, connectNanos);
    }

    /** Returns how many attempts may be in progress, given the number of the loop's origins that have any. */
    public int getAttemptLimit(int establishedCount, int connectingOriginCount) {
        int congestedLimit = Math.min(1 + establishedCount / CONGESTED_CONNECTIONS_PER_ATTEMPT, MAX_ATTEMPT_SHARE);
        if (lastConnectNanos > 2 * minConnectNanos + MAX_QUEUEING_NANOS) {
            return congestedLimit;
        }
        int share = Math.min(LOOP_ATTEMPT_LIMIT / (1 + connectingOriginCount), MAX_ATTEMPT_SHARE);
        int limit = Math.min(Math.max(establishedCount, INITIAL_ATTEMPT_LIMIT), Math.max(share, MIN_ATTEMPT_SHARE));
        return Math.max(limit, congestedLimit);
    }

    /**
     * Returns after how long a plain connection attempt is replaced. A server whose listen backlog is full drops a SYN,
     * and TCP repeats it only after a second.
     */
    public long getReplacementDelayNanos() {
        return Math.min(Math.max(REPLACEMENT_DELAY_FACTOR * lastConnectNanos, MAX_QUEUEING_NANOS), SILENCE_NANOS);
    }
}
