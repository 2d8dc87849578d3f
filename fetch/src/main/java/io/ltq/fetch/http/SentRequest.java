package io.ltq.fetch.http;

import static io.ltq.fetch.FetchTimes.GRACE_NANOS;
import static io.ltq.fetch.FetchTimes.TRANSIT_NANOS;

import io.ltq.fetch.RunningClock;
import io.ltq.fetch.SendAuthority;
import io.netty.handler.codec.http.HttpResponseStatus;

/**
 * A written request, judged by its connection's {@link ConnectionEvidence}: when it has timed out, and by when it can no longer
 * arrive, which its exchange learns once. Times are on the running clock. Confined to the connection's event loop.
 */
abstract class SentRequest implements Exchange.Handle {
    private static final long UNCONFIRMED = -1;

    final Exchange exchange;
    final Connection connection;
    final long sentNanos;
    /** Whether the response is whole or given up. */
    boolean ended;

    /** By when the server's host had received the request. */
    private long confirmedNanos = UNCONFIRMED;
    /** Whether the host acknowledged it without delay, so that its confirmation was not sought before the forwarding bound. */
    private boolean acknowledgedPromptly;

    private long lastProgressNanos;
    /** For how long in all the server was not allowed to send. */
    private long blockedNanos;

    private boolean arrivalBounded;
    /** Whether {@link UnreadRequests} will bound the arrival. */
    private boolean awaitingEvidence;
    /** Whether {@link UnansweredRequests} withholds the bound from the exchange. */
    private boolean held;
    /** The bound that applies once this is no longer held. */
    private long withheldArrivalNanos;

    /** From when the lack of a response is evidence against the origin's backend. */
    private long backendSilenceStartNanos;

    SentRequest(Exchange exchange, Connection connection) {
        this.exchange = exchange;
        this.connection = connection;
        sentNanos = connection.client.clock.getNanos();
        lastProgressNanos = sentNanos;
    }

    /** Returns whether the server is not allowed to send, which is no part of its timeout. */
    abstract boolean isBlocked();

    abstract boolean hasHead();

    @Override
    public final boolean isReceived() {
        return ended;
    }

    /** See journal/fetch-timeouts.md. */
    @Override
    public final boolean hasTimedOut(long timeoutNanos) {
        long nowNanos = connection.client.clock.getNanos();
        long overdueNanos = nowNanos - sentNanos - blockedNanos - timeoutNanos;
        if (overdueNanos < 0 || isBlocked()) {
            return false;
        }
        if (overdueNanos < GRACE_NANOS && !hasHead() && connection.pool.evidence.mayBeQueued(sentNanos, nowNanos)) {
            return false;
        }
        ConnectionEvidence evidence = connection.getEvidence();
        if (!isConfirmed()) {
            evidence.seekConfirmation(this, nowNanos);
        }
        lastProgressNanos = Math.max(lastProgressNanos, evidence.getQueuedUntilNanos(nowNanos));
        if (isConfirmed()) {
            long arrivalNanos =
                    confirmedNanos - (acknowledgedPromptly ? SendAuthority.FORWARDING_BOUND_NANOS : TRANSIT_NANOS);
            long deadlineNanos = Math.max(lastProgressNanos, arrivalNanos) + timeoutNanos;
            if (nowNanos >= deadlineNanos && evidence.verifyRoundTrip(deadlineNanos - TRANSIT_NANOS, nowNanos)) {
                return true;
            }
        }
        // A process without authority may itself be cut off from the network.
        boolean serverSilent = evidence.measureSilenceNanos() >= timeoutNanos
                && !evidence.isStallCheckPending(timeoutNanos)
                && exchange.isAuthorized()
                && !connection.client.congestion.isCongested(nowNanos);
        return serverSilent || overdueNanos >= GRACE_NANOS;
    }

    /** A server retransmits a response long after an outage. Only its process's next bytes, which wait behind it, show that it has. */
    @Override
    public final boolean mayHaveLostResponse() {
        long deliveredUntilNanos = connection.getEvidence().getDeliveredUntilNanos(this);
        // A pod that has begun its response is not stalled, so a failure of any path may explain the missing rest.
        return deliveredUntilNanos < connection.client.lastOwnOutageNanos
                || deliveredUntilNanos < connection.getEvidence().getPathRecoveryNanos()
                || connection.getEvidence().isStalledAlone()
                || (hasHead() && deliveredUntilNanos < connection.client.readLastPathFailureNanos());
    }

    /** Records that the server's kernel has acknowledged the request by {@code nowNanos}, one review at most after a transit. */
    void recordHostAcknowledgement(long nowNanos) {
        acknowledgedPromptly |= nowNanos - sentNanos < TRANSIT_NANOS + RunningClock.MAX_GAP_NANOS;
    }

    void recordResponse(int status) {
        long nowNanos = connection.client.clock.getNanos();
        connection.pool.evidence.recordResponse(sentNanos, nowNanos);
        connection.client.resources.connectionHistory.recordResponse(connection.pool.rules.origin());
        // With a congestion window of one segment, even a small body follows its head by a round trip.
        lastProgressNanos = Math.max(sentNanos, nowNanos - TRANSIT_NANOS);
        if (status == HttpResponseStatus.GATEWAY_TIMEOUT.code()) {
            tryHoldPermit();
        } else {
            recordBackendResponse();
        }
        boundArrival(0);
    }

    void recordBackendResponse() {
        OriginEvidence origin = connection.pool.evidence;
        // Each host behind a shared proxy may have a backend of its own.
        if (!connection.pool.servesSeveralHosts()) {
            origin.latestServedSentNanos = Math.max(origin.latestServedSentNanos, sentNanos);
        }
        connection.client.recordBackendResponse(connection.pool.getHostRules(exchange), sentNanos);
    }

    /** Adds this to {@link UnansweredRequests} if a proxy may have queued it for a stalled backend, and returns whether it has. */
    boolean tryHoldPermit() {
        if (held
                || arrivalBounded
                || connection.pool.evidence.latestServedSentNanos >= sentNanos + SendAuthority.FORWARDING_BOUND_NANOS
                || connection.client.resources.isDirectOrigin(connection.pool.rules.origin())
                || !exchange.onUnanswered()) {
            return false;
        }
        held = true;
        backendSilenceStartNanos = sentNanos;
        connection.client.getUnansweredRequests(exchange.getRules()).addRequest(this);
        return true;
    }

    /** Tells the exchange of this held request. The backend may have recovered during a pause of this process, so that restarts the silence. */
    void reportBackendSilence(long nowNanos) {
        if (backendSilenceStartNanos < connection.client.clock.getLastPauseNanos()) {
            backendSilenceStartNanos = nowNanos;
        }
        exchange.onBackendSilence(nowNanos - backendSilenceStartNanos);
    }

    /** Returns whether this process may have been cut off since the write, so that a response may have been lost. */
    boolean precedesOutage() {
        return sentNanos <= connection.client.lastOwnOutageNanos;
    }

    /** A backend that has just resumed reads its connections in any order. */
    void releaseHold() {
        held = false;
        if (arrivalBounded) {
            exchange.onArrivalBounded(Math.max(
                    withheldArrivalNanos - connection.client.clock.getNanos(), SendAuthority.FORWARDING_BOUND_NANOS));
        }
    }

    /** Restarts the timeout. */
    void recordProgress() {
        lastProgressNanos = connection.client.clock.updateTime();
    }

    /** Records that the request {@link #isBlocked} since its last progress, which extends its queries' deadlines. */
    void recordBlockedTime() {
        long nowNanos = connection.client.clock.getNanos();
        long delayNanos = nowNanos - lastProgressNanos;
        blockedNanos += delayNanos;
        lastProgressNanos = nowNanos;
        exchange.onPoolDelay(delayNanos);
    }

    boolean isConfirmed() {
        return confirmedNanos != UNCONFIRMED;
    }

    /** Records that the server's host had received the request by {@code timeNanos}. */
    void confirmArrival(long timeNanos) {
        if (!isConfirmed()) {
            confirmedNanos = Math.max(timeNanos, sentNanos);
            boundArrivalIfEnded();
        }
    }

    /** An unconfirmed request has no bound while its connection is open: it may still be in the send buffer. */
    void boundArrivalIfEnded() {
        if (!ended || arrivalBounded || awaitingEvidence) {
            return;
        }
        if (connection.isClosedByPeer()
                || (isConfirmed() && connection.getEvidence().isConfirmedByProcess())) {
            boundArrival(SendAuthority.FORWARDING_BOUND_NANOS);
        } else if (connection.isClosed()) {
            awaitReadEvidence();
        }
    }

    /** Bounds the arrival of a request that was reset at {@code resetNanos}, whose server read at {@code evidenceNanos}. */
    void boundArrivalAfterReset(long resetNanos, long evidenceNanos) {
        long latestNanos = Math.max(
                evidenceNanos + SendAuthority.FORWARDING_BOUND_NANOS,
                resetNanos
                        + (isConfirmed() ? SendAuthority.FORWARDING_BOUND_NANOS : SendAuthority.ARRIVAL_BOUND_NANOS));
        boundArrival(latestNanos - connection.client.clock.getNanos());
    }

    void boundArrival(long delayNanos) {
        if (!arrivalBounded) {
            arrivalBounded = true;
            if (held) {
                withheldArrivalNanos = connection.client.clock.getNanos() + delayNanos;
                exchange.onUnansweredRead();
            } else {
                exchange.onArrivalBounded(delayNanos);
            }
        }
    }

    /** A server may read a slightly later request first, so evidence must follow the confirmation by the forwarding bound. */
    private void awaitReadEvidence() {
        long nowNanos = connection.client.clock.getNanos();
        long evidenceStartNanos = isConfirmed() ? confirmedNanos + SendAuthority.FORWARDING_BOUND_NANOS : nowNanos;
        if (connection.getEvidence().hasServerReadUntil(evidenceStartNanos)) {
            boundArrivalAfterReset(nowNanos, nowNanos);
        } else if (!connection.client.isClosed()) {
            awaitingEvidence = true;
            connection.client.getUnreadRequests(connection.pool.endpoint).addRequest(this, evidenceStartNanos);
        }
    }
}
