package io.ltq.fetch.http;

import io.ltq.fetch.http.congestion.AcceptQueueMonitor;
import org.jspecify.annotations.Nullable;

/**
 * HTTP/1.1 has no PING, so the evidence is TCP's acknowledgement, a keepalive probe, and the responses on the origin's other
 * connections. Without epoll there is none, and a timeout runs from the write.
 */
final class Http1Evidence extends ConnectionEvidence {
    private final long establishedNanos;
    private boolean answered;

    /** When the last response ended, or else when the connection was established. */
    private long lastEndNanos;

    /** Null if the server was known to have accepted this connection when the current request was sent. */
    private AcceptQueueMonitor.@Nullable Entry acceptQueueEntry;

    /** Null unless this is a plain connection whose first request is unanswered. */
    private AcceptProbe.@Nullable Entry acceptProbeEntry;

    Http1Evidence(Connection connection, long establishedNanos) {
        super(connection);
        this.establishedNanos = establishedNanos;
        lastEndNanos = establishedNanos;
    }

    void recordRequest(long sentNanos) {
        boolean accepted = connection.pool.origin.secure() || establishedNanos <= origin.newestAnsweredConnectionNanos;
        acceptQueueEntry = accepted ? null : origin.acceptQueue.recordFirstRequest(sentNanos);
        if (!answered && !connection.pool.origin.secure()) {
            acceptProbeEntry = connection.pool.acceptProbe.addEntry(sentNanos);
        }
    }

    void recordAnswer(SentRequest request, long nowNanos) {
        origin.recordRoundTrip(request.sentNanos, nowNanos);
        origin.newestAnsweredConnectionNanos = Math.max(origin.newestAnsweredConnectionNanos, establishedNanos);
        if (!answered && !connection.pool.origin.secure()) {
            connection.pool.idleKeeper.recordAccept((Http1Connection) connection, nowNanos);
        }
        recordAccept(nowNanos);
        removeAcceptProbeEntry();
        origin.acceptQueue.recordResponse(request.sentNanos);
        setProbing(false, nowNanos);
        request.confirmArrival(nowNanos);
    }

    void removeAcceptProbeEntry() {
        if (acceptProbeEntry != null) {
            connection.pool.acceptProbe.removeEntry(acceptProbeEntry);
            acceptProbeEntry = null;
        }
    }

    void recordEnd() {
        answered = true;
        lastEndNanos = connection.client.clock.getNanos();
    }

    /** Returns whether the connection has carried a whole response. */
    boolean isReused() {
        return answered;
    }

    /** Records a reaction of the server's process. */
    void recordAccept(long nowNanos) {
        if (acceptQueueEntry != null) {
            origin.acceptQueue.recordAccept(acceptQueueEntry, nowNanos);
        }
    }

    @Override
    void seekConfirmation(SentRequest request, long nowNanos) {
        if (connection.isWriteBlocked()) {
            return;
        }
        TcpState state = connection.readTcpState();
        if (state == null) {
            request.confirmArrival(request.sentNanos);
        } else if (state.acknowledged()) {
            request.confirmArrival(nowNanos - state.acknowledgementAgeNanos());
        }
    }

    @Override
    boolean verifyRoundTrip(long sinceNanos, long nowNanos) {
        TcpState state = connection.readTcpState();
        if (state == null) {
            return true;
        }
        // After slow round trips the server's TCP repeats a lost response late, which neither kind of evidence shows.
        if (nowNanos < sinceNanos + state.getMaxRoundTripNanos()) {
            return false;
        }
        boolean verified = origin.hasRoundTripSince(sinceNanos) || hasRoundTripSince(sinceNanos);
        if (!verified && state.hasRecentAcknowledgement()) {
            // The kernel's evidence must not overtake the event loop's pending reads, which may include the response.
            connection.client.eventLoop.execute(() -> recordRoundTrip(sinceNanos, nowNanos));
            setProbing(false, nowNanos);
            return false;
        }
        setProbing(!verified, nowNanos);
        return verified;
    }

    @Override
    long measureSilenceNanos() {
        return getSilenceNanos(origin, connection.client.clock);
    }

    /** If the acknowledgement of the previous response was lost, the server's TCP may still be backing off. */
    @Override
    long getDeliveredUntilNanos(SentRequest request) {
        return lastEndNanos;
    }

    @Override
    boolean isConfirmedByProcess() {
        return false;
    }

    @Override
    long getQueuedUntilNanos(long nowNanos) {
        return Math.max(
                acceptProbeEntry == null ? 0 : acceptProbeEntry.queuedUntilNanos,
                acceptQueueEntry == null ? 0 : origin.acceptQueue.getQueuedUntilNanos(acceptQueueEntry, nowNanos));
    }

    /** A server without file descriptors still answers on its old connections, and leaves new ones in the accept queue. */
    @Override
    boolean hasServerReadUntil(long timeNanos) {
        return origin.acceptQueue.getLatestAnsweredSentNanos() >= timeNanos
                && (answered || connection.pool.origin.secure() || origin.newestAnsweredConnectionNanos >= timeNanos);
    }

    private void setProbing(boolean enabled, long nowNanos) {
        if (isReactionDue() != enabled && connection.tcp != null) {
            if (connection.channel.isActive()) {
                connection.tcp.setProbing(enabled);
            }
            if (enabled) {
                expectReaction(nowNanos);
            } else {
                cancelExpectation();
            }
        }
    }
}
