package io.ltq.fetch.http.congestion;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.MINUTES;

/**
 * Adapts the number of open requests to one origin, so that a backlog waits in the pool and not in the server. Documents differ
 * in their response times, so the signal is the shortest one of each round, which only a queue in front of all requests raises.
 * There is no limit until a round is late. Confined to its event loop.
 */
final class RequestLimit {
    static final int UNLIMITED = Integer.MAX_VALUE;

    private static final int MIN_LIMIT = 24;
    private static final int MIN_ROUND_RESPONSE_COUNT = 16;
    private static final long MIN_ROUND_NANOS = MILLISECONDS.toNanos(250);
    /** A response time that exceeds twice the baseline by this much is late. */
    private static final long MAX_QUEUEING_NANOS = MILLISECONDS.toNanos(500);

    private static final long UNKNOWN_NANOS = MINUTES.toNanos(1);
    private static final double DECREASE_FACTOR = 0.75;
    private static final double INCREASE_FACTOR = 1.125;

    private int limit = UNLIMITED;
    private long baselineNanos = UNKNOWN_NANOS;
    private long roundStartNanos;
    private long roundMinNanos = UNKNOWN_NANOS;
    private int roundResponseCount;
    /** The limit before the current series of decreases; 0 if the last round was not late. */
    private int referenceLimit;
    /** The highest {@link #roundMinNanos} of that series. */
    private long referenceNanos;

    int getLimit() {
        return limit;
    }

    void removeLimit() {
        limit = UNLIMITED;
        referenceLimit = 0;
    }

    boolean isLate(long responseNanos) {
        return responseNanos > 2 * baselineNanos + MAX_QUEUEING_NANOS;
    }

    /** Records a response that arrived while {@code openCount} requests were open. Returns whether it lowered the limit. */
    boolean recordResponse(long sentNanos, long nowNanos, int openCount) {
        // Of the requests from before the round, only the slow ones are left.
        if (sentNanos < roundStartNanos) {
            return false;
        }
        roundMinNanos = Math.min(roundMinNanos, nowNanos - sentNanos);
        baselineNanos = Math.min(baselineNanos, roundMinNanos);
        if (++roundResponseCount < MIN_ROUND_RESPONSE_COUNT || nowNanos - roundStartNanos < MIN_ROUND_NANOS) {
            return false;
        }
        boolean lowered = isLate(roundMinNanos) && tryDecreaseLimit(Math.min(limit, openCount));
        if (!lowered && limit != UNLIMITED) {
            limit = Math.max(limit, (int) (INCREASE_FACTOR * Math.min(limit, openCount)));
            referenceLimit = 0;
        }
        roundStartNanos = nowNanos;
        roundMinNanos = UNKNOWN_NANOS;
        roundResponseCount = 0;
        return lowered;
    }

    /** A server that is as slow with half the requests, or slow with very few, has no queue that this pool can shorten. */
    private boolean tryDecreaseLimit(int currentLimit) {
        boolean halved = currentLimit <= referenceLimit / 2;
        if (currentLimit <= MIN_LIMIT || (halved && roundMinNanos > DECREASE_FACTOR * referenceNanos)) {
            baselineNanos = roundMinNanos;
            limit = Math.max(limit, referenceLimit);
            return false;
        }
        if (halved || referenceLimit == 0) {
            referenceLimit = currentLimit;
            referenceNanos = 0;
        }
        referenceNanos = Math.max(referenceNanos, roundMinNanos);
        limit = Math.max(MIN_LIMIT, (int) (DECREASE_FACTOR * currentLimit));
        return true;
    }
}
