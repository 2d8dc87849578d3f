package io.ltq.fetch.http.congestion;

import static io.ltq.fetch.FetchTimes.LATE_NANOS;
import static io.ltq.fetch.FetchTimes.SILENCE_NANOS;

/**
 * Detects a queue in this process's own network path: responses still arrive, but all of them late, whatever their origin.
 * The silence of one origin is then no evidence against it. Confined to its event loop.
 */
public final class CongestionDetector {
    private static final int MIN_LATE_RESPONSE_COUNT = 16;

    private int consecutiveLateCount;
    private long lastResponseNanos;
    private long respondingSinceNanos;

    public void recordResponse(long sentNanos, long nowNanos) {
        boolean late = nowNanos - sentNanos >= LATE_NANOS;
        consecutiveLateCount = late ? Math.min(consecutiveLateCount + 1, MIN_LATE_RESPONSE_COUNT) : 0;
        respondingSinceNanos = nowNanos - lastResponseNanos < LATE_NANOS ? respondingSinceNanos : nowNanos;
        lastResponseNanos = nowNanos;
    }

    /** Returns for how long responses have been arriving without a gap of a second. */
    public long getRespondingNanos(long nowNanos) {
        return nowNanos - lastResponseNanos < LATE_NANOS ? lastResponseNanos - respondingSinceNanos : 0;
    }

    public boolean isCongested(long nowNanos) {
        return consecutiveLateCount == MIN_LATE_RESPONSE_COUNT && nowNanos - lastResponseNanos < SILENCE_NANOS;
    }
}
