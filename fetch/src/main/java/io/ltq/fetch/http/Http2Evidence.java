package io.ltq.fetch.http;

import static io.ltq.fetch.FetchTimes.TRANSIT_NANOS;
import static io.ltq.fetch.SendAuthority.FORWARDING_BOUND_NANOS;

import io.ltq.engine.rdf.Prefetcher;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;

/**
 * How far the server has read an HTTP/2 connection. TCP delivers in order, so a frame on a stream confirms the arrival of all
 * earlier requests, and a PING acknowledgement that of all requests before the PING. A busy connection therefore needs no PING.
 * At a direct origin the confirmation is the arrival at the pod, so the request leaves the transit limit before its response.
 */
final class Http2Evidence extends ConnectionEvidence {
    private static final long MAX_PROMPT_CONFIRMATION_NANOS = TRANSIT_NANOS / 2;

    /** Bounds the background requests that precede later foreground ones if a write is blocked. */
    private static final int MAX_SEND_WINDOW = 512;

    private final boolean direct;
    private final Runnable pingWriter;
    private final ConnectionStallCheck stallCheck;
    private final Prefetcher prefetcher = new Prefetcher();
    /** In the order of writing. A cancelled request stays here, because it may still arrive. */
    private final ArrayDeque<Transfer> unconfirmed = new ArrayDeque<>(4);

    /** Written by {@link PoolQuota}. */
    boolean isListedInQuota;

    private long pingSentNanos;
    private int lastStreamIdBeforePing;
    /** Whether the host has acknowledged nothing in the forwarding bound after the outstanding PING, nor since. */
    private boolean pathStalled;

    private long pathRecoveryNanos = -1;

    /** The last request that the server's kernel is known to have acknowledged. */
    private int acknowledgedStreamId;

    private long lastConfirmationDelayNanos = Long.MAX_VALUE;
    private boolean hasAnswered;

    Http2Evidence(Connection connection, boolean direct, Runnable pingWriter) {
        super(connection);
        this.direct = direct;
        this.pingWriter = pingWriter;
        stallCheck = new ConnectionStallCheck(connection);
        recordReceipt(connection.client.clock.getNanos());
    }

    void recordRequest(Transfer transfer) {
        unconfirmed.add(transfer);
        connection.pool.quota.recordRequest(this);
    }

    /** Loads the requests that a frame on {@code lastStreamId} confirms. {@code batch} is empty before and after the call. */
    void prefetchConfirmations(int lastStreamId, List<Exchange> batch) {
        int sum = 0;
        for (Transfer transfer : unconfirmed) {
            if (transfer.streamId > lastStreamId) {
                break;
            }
            sum += (int) transfer.sentNanos;
            batch.add(transfer.exchange);
        }
        prefetcher.consumeValue(sum);
        if (direct) {
            connection.client.prefetcher.prefetchArrivals(batch);
        }
        batch.clear();
    }

    /** Records that the server has sent a frame on the stream of {@code transfer}. */
    void recordAnswer(Transfer transfer, long nowNanos) {
        hasAnswered = true;
        recordRoundTrip(transfer.sentNanos, nowNanos);
        confirmStreams(transfer.streamId, nowNanos);
    }

    /** Records that a PING is written now, unless one is outstanding. */
    boolean tryBeginPing(long nowNanos) {
        if (isReactionDue()) {
            return false;
        }
        pingSentNanos = nowNanos;
        pathStalled = false;
        lastStreamIdBeforePing = unconfirmed.isEmpty() ? 0 : unconfirmed.getLast().streamId;
        // A reaction was due to the oldest unconfirmed request already.
        expectReaction(unconfirmed.isEmpty() ? nowNanos : unconfirmed.getFirst().sentNanos);
        return true;
    }

    void recordPingAck(long nowNanos) {
        if (isReactionDue()) {
            cancelExpectation();
            stallCheck.cancelProbe();
            recordRoundTrip(pingSentNanos, nowNanos);
            prefetchConfirmations(lastStreamIdBeforePing, new ArrayList<>());
            confirmStreams(lastStreamIdBeforePing, nowNanos);
        }
    }

    /**
     * Sends a PING if a confirmation is overdue. Half of all responses take longer than a transit, so on a quiet connection the
     * host's acknowledgement, which costs no packet, postpones that until the forwarding bound.
     */
    void probeIfOverdue(long nowNanos) {
        if (isReactionDue()) {
            restartSilenceAfterPathStall(nowNanos);
            checkForStall(nowNanos);
            return;
        }
        if (!hasUnconfirmedRequest(nowNanos - TRANSIT_NANOS)) {
            return;
        }
        if (hasUnconfirmedRequest(nowNanos - FORWARDING_BOUND_NANOS)) {
            sendPing(nowNanos);
        } else if (unconfirmed.getLast().streamId > acknowledgedStreamId) {
            if (isAcknowledgedByHost()) {
                acknowledgedStreamId = unconfirmed.getLast().streamId;
                unconfirmed.forEach(transfer -> transfer.recordHostAcknowledgement(nowNanos));
            } else {
                sendPing(nowNanos);
            }
        }
    }

    boolean hasUnconfirmedRequest(long sentByNanos) {
        return !unconfirmed.isEmpty() && unconfirmed.getFirst().sentNanos <= sentByNanos;
    }

    /** Returns whether confirmations arrive so promptly that no request can be waiting long in the send buffer. */
    boolean isConfirmingPromptly(long nowNanos) {
        return lastConfirmationDelayNanos < MAX_PROMPT_CONFIRMATION_NANOS
                && !hasUnconfirmedRequest(nowNanos - MAX_PROMPT_CONFIRMATION_NANOS);
    }

    boolean hasUnauthorizedRequest(long sentByNanos) {
        return hasUnconfirmedRequest(sentByNanos)
                && unconfirmed.stream()
                        .takeWhile(transfer -> transfer.sentNanos <= sentByNanos)
                        .anyMatch(transfer -> !transfer.exchange.mayStayBuffered());
    }

    /** Bounds the arrival of the remaining requests, once their connection is closed and their transfers have ended. */
    void boundArrivals() {
        connection.pool.quota.removeConnection(this, unconfirmed.size());
        unconfirmed.forEach(Transfer::boundArrivalIfEnded);
        unconfirmed.clear();
        stallCheck.cancelProbe();
    }

    @Override
    int getSendWindow() {
        return Math.min(MAX_SEND_WINDOW, connection.pool.quota.getWritableCount());
    }

    /** Sends a PING for the unconfirmed requests, if any. */
    void seekConfirmations() {
        if (!unconfirmed.isEmpty() && !connection.isClosed()) {
            sendPing(connection.client.clock.getNanos());
        }
    }

    @Override
    void seekConfirmation(SentRequest request, long nowNanos) {
        sendPing(nowNanos);
    }

    @Override
    boolean verifyRoundTrip(long sinceNanos, long nowNanos) {
        boolean verified = hasRoundTripSince(sinceNanos);
        if (!verified) {
            sendPing(nowNanos);
            checkForStall(nowNanos);
        }
        return verified;
    }

    /** Excludes two round trips: a PING may wait one for the congestion window. */
    @Override
    long measureSilenceNanos() {
        long silenceNanos = getSilenceNanos(this, connection.client.clock);
        TcpState state = silenceNanos > TRANSIT_NANOS ? connection.readTcpState() : null;
        return state == null ? silenceNanos : silenceNanos - 2 * state.getMaxRoundTripNanos();
    }

    @Override
    long getDeliveredUntilNanos(SentRequest request) {
        return getLastReceiptNanos();
    }

    @Override
    long getPathRecoveryNanos() {
        return pathRecoveryNanos;
    }

    @Override
    boolean isStalledAlone() {
        return stallCheck.isStalledAlone();
    }

    @Override
    boolean isStallCheckPending(long timeoutNanos) {
        return stallCheck.isPending(timeoutNanos);
    }

    @Override
    boolean isConfirmedByProcess() {
        return true;
    }

    /** A connection that has never answered is not checked, so a request that moves to a new one can time out there. */
    private void checkForStall(long nowNanos) {
        if (hasAnswered) {
            stallCheck.reviewSilence(getSilenceNanos(this, connection.client.clock), nowNanos);
        }
    }

    /** The server's process cannot react before its host has the bytes. This restarts the silence at most once per PING. */
    private void restartSilenceAfterPathStall(long nowNanos) {
        TcpState state = nowNanos - pingSentNanos > FORWARDING_BOUND_NANOS ? connection.readTcpState() : null;
        if (state == null) {
            return;
        }
        long acknowledgedNanos = nowNanos - state.acknowledgementAgeNanos();
        boolean wasStalled = pathStalled;
        pathStalled = !state.acknowledged() && acknowledgedNanos < pingSentNanos;
        if (wasStalled && !pathStalled) {
            expectReaction(acknowledgedNanos);
            pathRecoveryNanos = acknowledgedNanos;
        }
    }

    private boolean isAcknowledgedByHost() {
        TcpState state = connection.isWriteBlocked() ? null : connection.readTcpState();
        return state != null && state.acknowledged();
    }

    private void sendPing(long nowNanos) {
        if (tryBeginPing(nowNanos)) {
            pingWriter.run();
        }
    }

    private void confirmStreams(int lastStreamId, long nowNanos) {
        while (!unconfirmed.isEmpty() && unconfirmed.getFirst().streamId <= lastStreamId) {
            Transfer transfer = unconfirmed.remove();
            lastConfirmationDelayNanos = nowNanos - transfer.sentNanos;
            connection.pool.quota.recordConfirmation(transfer.sentNanos, nowNanos);
            if (direct) {
                transfer.boundArrival(0);
            }
            transfer.confirmArrival(nowNanos);
        }
        connection.pool.requestDispatch();
    }
}
