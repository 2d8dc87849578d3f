package io.ltq.fetch.http;

import static io.ltq.fetch.FetchTimes.GRACE_NANOS;
import static io.ltq.fetch.FetchTimes.LATE_NANOS;
import static io.ltq.fetch.FetchTimes.SILENCE_NANOS;

import io.ltq.fetch.RunningClock;
import io.ltq.fetch.http.congestion.AcceptQueueMonitor;
import io.ltq.fetch.http.congestion.CongestionDetector;

/** What all connections of one pool have shown. A reaction is due from it while the pool tries to connect. */
final class OriginEvidence extends Evidence {
    final AcceptQueueMonitor acceptQueue = new AcceptQueueMonitor();

    /** When the newest HTTP/1.1 connection that has had a response was established. */
    long newestAnsweredConnectionNanos = -1;

    /** When the newest request that has had a response other than 504 was sent, or -1. */
    long latestServedSentNanos = -1;

    private final CongestionDetector loopCongestion;
    private final ServerQueue serverQueue;
    private final RunningClock clock;
    private long respondingUntilNanos;
    private long congestedUntilNanos;
    private long latestAnsweredSentNanos;
    private int consecutiveLateCount;

    OriginEvidence(PodHttpClient client, ServerQueue serverQueue) {
        loopCongestion = client.congestion;
        clock = client.clock;
        this.serverQueue = serverQueue;
    }

    void recordResponse(long sentNanos, long nowNanos) {
        respondingUntilNanos = nowNanos + SILENCE_NANOS;
        latestAnsweredSentNanos = Math.max(latestAnsweredSentNanos, sentNanos);
        consecutiveLateCount = nowNanos - sentNanos < LATE_NANOS
                ? 0
                : Math.min(consecutiveLateCount + 1, ServerQueue.SUSTAINED_LATE_COUNT);
        if (consecutiveLateCount >= ServerQueue.MIN_LATE_COUNT) {
            serverQueue.recordLateResponse(consecutiveLateCount, toMonotonic(sentNanos), toMonotonic(nowNanos));
        }
        loopCongestion.recordResponse(sentNanos, nowNanos);
    }

    /** Returns whether a request from {@code sentNanos} may be waiting in the {@link ServerQueue}. */
    boolean mayBeQueued(long sentNanos, long nowNanos) {
        return latestAnsweredSentNanos < sentNanos + LATE_NANOS
                && serverQueue.mayContain(toMonotonic(sentNanos), toMonotonic(nowNanos));
    }

    boolean isResponding(long nowNanos) {
        return nowNanos < respondingUntilNanos;
    }

    /** Returns whether the last response began less than {@code maxAgeNanos} ago, which is at most the silence. */
    boolean hasResponseWithin(long maxAgeNanos, long nowNanos) {
        return isResponding(nowNanos + SILENCE_NANOS - maxAgeNanos);
    }

    /** Records that TCP gave up on a connection. Returns whether the path is congested rather than broken: the origin still sends. */
    boolean recordPathFailure(long nowNanos) {
        boolean congested = nowNanos - getLastReceiptNanos() < SILENCE_NANOS / 2;
        if (congested) {
            congestedUntilNanos = nowNanos + GRACE_NANOS;
        }
        return congested;
    }

    boolean isPathCongested(long nowNanos) {
        return nowNanos < congestedUntilNanos;
    }

    /** Returns whether silence is no evidence against the server, because its path or all of this loop's paths are congested. */
    boolean isSilenceExcused(long nowNanos) {
        return isPathCongested(nowNanos) || loopCongestion.isCongested(nowNanos);
    }

    private long toMonotonic(long runningNanos) {
        return clock.getMonotonicNanos() + runningNanos - clock.getNanos();
    }
}
