package io.ltq.fetch.http.congestion;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

/**
 * Protects an HTTP/1.1 server whose process falls behind while its kernel still accepts connections. Without it, each late
 * response causes another connection, and each timeout yet another. Silence alone is no sign of overload:
 * stalled pods and a server that hangs must time out as usual. See journal/http-congestion.md.
 *
 * <p>Times are on the running clock. Confined to its event loop.
 */
public final class OverloadControl {
    /** The overload ends after this long without a sign of it and without a request held back. */
    private static final long RECOVERY_NANOS = SECONDS.toNanos(3);
    /** For this long after an overload, late responses on new connections suffice as a sign of the next. */
    private static final long RECURRENCE_NANOS = SECONDS.toNanos(60);
    /** A server without any response for this long hangs. */
    private static final long MAX_SILENCE_NANOS = SECONDS.toNanos(5);
    /** One connection may be opened this often in any case, since the unanswered ones may belong to stalled pods. */
    private static final long PROBE_INTERVAL_NANOS = MILLISECONDS.toNanos(500);

    /** For this long after a sign of overload, connections that are not yet accepted explain the server's silence. */
    private static final long MAX_ACCEPT_DELAY_NANOS = SECONDS.toNanos(20);

    private static final int MIN_LATE_ACCEPT_COUNT = 3;
    private static final int MIN_UNANSWERED_PROBE_COUNT = 4;
    private static final int MIN_UNACCEPTED_LIMIT = 4;
    private static final int OPEN_REQUESTS_PER_UNACCEPTED_CONNECTION = 8;

    private final RequestLimit requestLimit = new RequestLimit();
    private final AcceptQueueEstimator acceptQueue = new AcceptQueueEstimator();
    private long overloadedUntilNanos;
    private long lastSignNanos = -RECURRENCE_NANOS;
    private long respondingUntilNanos;
    private long latestAnsweredSentNanos = -1;
    private long nextProbeNanos;
    private int lateAcceptCount;
    private int unansweredProbeCount;

    /** Returns the id of a new connection. {@code accepted} is true if the server has completed a TLS handshake on it. */
    public long addConnection(boolean accepted, long nowNanos) {
        if (nowNanos >= nextProbeNanos && hasAcceptBacklog(nowNanos)) {
            unansweredProbeCount++;
        }
        nextProbeNanos = nowNanos + (isOverloaded(nowNanos) ? 2 : 1) * PROBE_INTERVAL_NANOS;
        long connectionId = acceptQueue.addConnection();
        if (accepted) {
            acceptQueue.recordAccepted(connectionId, nowNanos);
        }
        return connectionId;
    }

    public void recordFirstRequest(long connectionId, long nowNanos) {
        acceptQueue.recordFirstRequest(connectionId, nowNanos);
    }

    /** Records a response head that arrived while {@code openCount} requests were open. */
    public void recordResponse(long connectionId, long sentNanos, long nowNanos, int openCount) {
        if (!isOverloaded(nowNanos)) {
            requestLimit.removeLimit();
        }
        respondingUntilNanos = nowNanos + MAX_SILENCE_NANOS;
        latestAnsweredSentNanos = Math.max(latestAnsweredSentNanos, sentNanos);
        boolean acceptsLate = detectSlowAccepts(connectionId, nowNanos - sentNanos, nowNanos);
        if (requestLimit.recordResponse(sentNanos, nowNanos, openCount) || acceptsLate) {
            lastSignNanos = nowNanos;
            overloadedUntilNanos = nowNanos + RECOVERY_NANOS;
        }
    }

    /**
     * Records that the server closed {@code connectionId} instead of answering, which shows that it had accepted it. Once a pool
     * has grown, most new connections carry retries to unreachable pods, and end in this way.
     */
    public void recordCloseByServer(long connectionId, long nowNanos) {
        if (!acceptQueue.isAccepted(connectionId)) {
            unansweredProbeCount = 0;
            acceptQueue.recordAccepted(connectionId, nowNanos);
        }
    }

    /** Records a sustained backlog in the pool. Releasing it at once would overload the server again. */
    public void recordBacklog(long nowNanos) {
        if (isOverloaded(nowNanos)) {
            overloadedUntilNanos = Math.min(nowNanos + RECOVERY_NANOS, respondingUntilNanos);
        }
    }

    public boolean isOverloaded(long nowNanos) {
        return nowNanos < overloadedUntilNanos
                || (nowNanos - lastSignNanos < MAX_ACCEPT_DELAY_NANOS && hasAcceptBacklog(nowNanos));
    }

    /** Returns whether a request on {@code connectionId} may be queued in the server. Limits alone, once they work, are no excuse. */
    public boolean mayDelayRequest(long connectionId, long nowNanos) {
        return nowNanos - lastSignNanos < RECOVERY_NANOS
                || (isOverloaded(nowNanos) && !acceptQueue.isAccepted(connectionId));
    }

    /** Returns how many requests may be open. */
    public int getRequestLimit(long nowNanos) {
        return isOverloaded(nowNanos) ? requestLimit.getLimit() : RequestLimit.UNLIMITED;
    }

    /** Returns how many connection attempts may be in progress while {@code openCount} requests are open. */
    public int getAttemptLimit(int openCount, long nowNanos) {
        boolean hanging = nowNanos >= respondingUntilNanos && !wasRecentlyOverloaded(nowNanos);
        if (!isOverloaded(nowNanos) && (hanging || !hasAcceptBacklog(nowNanos))) {
            return RequestLimit.UNLIMITED;
        }
        int unacceptedLimit = Math.max(MIN_UNACCEPTED_LIMIT, openCount / OPEN_REQUESTS_PER_UNACCEPTED_CONNECTION);
        return (int) Math.max(unacceptedLimit - acceptQueue.getMaxLength(), nowNanos >= nextProbeNanos ? 1 : 0);
    }

    /** Returns whether the server has accepted {@code connectionId}, and answered a request from {@code timeNanos} or later. */
    public boolean hasProcessedUntil(long connectionId, long timeNanos) {
        return acceptQueue.isAccepted(connectionId) && latestAnsweredSentNanos >= timeNanos;
    }

    /** Records a response on {@code connectionId}, and returns whether it shows that new connections wait to be accepted. */
    private boolean detectSlowAccepts(long connectionId, long responseNanos, long nowNanos) {
        int probeCount = unansweredProbeCount;
        if (acceptQueue.isAccepted(connectionId)) {
            // Stalled pods would not leave only the requests on new connections unanswered.
            boolean slow = probeCount >= MIN_UNANSWERED_PROBE_COUNT;
            unansweredProbeCount = slow ? 0 : probeCount;
            return slow;
        }
        unansweredProbeCount = 0;
        acceptQueue.recordAccepted(connectionId, nowNanos);
        boolean recurring = wasRecentlyOverloaded(nowNanos) && requestLimit.isLate(responseNanos);
        lateAcceptCount = recurring || hasAcceptBacklog(nowNanos) ? lateAcceptCount + 1 : 0;
        return lateAcceptCount >= MIN_LATE_ACCEPT_COUNT;
    }

    private boolean wasRecentlyOverloaded(long nowNanos) {
        return nowNanos - lastSignNanos < RECURRENCE_NANOS;
    }

    private boolean hasAcceptBacklog(long nowNanos) {
        return requestLimit.isLate(acceptQueue.getBacklogAgeNanos(nowNanos));
    }
}
