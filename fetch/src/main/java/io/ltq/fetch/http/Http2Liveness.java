package io.ltq.fetch.http;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.ArrayDeque;

/**
 * Tracks how far the server has read an HTTP/2 connection. TCP delivers in order, so a frame on a stream confirms the
 * arrival of all earlier requests, and a PING acknowledgement that of all requests before the PING. A busy connection
 * therefore needs no PING. Times are on the running clock. Confined to the connection's event loop.
 */
final class Http2Liveness {
    private static final long NO_PING = -1;
    private static final long MAX_PROMPT_CONFIRMATION_NANOS = MILLISECONDS.toNanos(100);

    final RoundTrips roundTrips = new RoundTrips();
    /** In the order of writing. A cancelled transfer stays here, because its request may still arrive. */
    private final ArrayDeque<Transfer> unconfirmed = new ArrayDeque<>();

    private long pingSentNanos = NO_PING;
    private int lastStreamIdBeforePing;
    private long lastConfirmationDelayNanos = Long.MAX_VALUE;

    void addTransfer(Transfer transfer) {
        unconfirmed.add(transfer);
    }

    /** Records that the server has sent a frame on the stream of {@code transfer}. */
    void recordAnswer(Transfer transfer, long nowNanos) {
        roundTrips.recordRoundTrip(transfer.sentNanos, nowNanos);
        confirmStreams(transfer.streamId, nowNanos);
    }

    /** Records that a PING is written now, unless one is outstanding. */
    boolean tryBeginPing(long nowNanos) {
        if (pingSentNanos != NO_PING) {
            return false;
        }
        pingSentNanos = nowNanos;
        lastStreamIdBeforePing = unconfirmed.isEmpty() ? 0 : unconfirmed.getLast().streamId;
        return true;
    }

    void recordPingAck(long nowNanos) {
        if (pingSentNanos != NO_PING) {
            roundTrips.recordRoundTrip(pingSentNanos, nowNanos);
            pingSentNanos = NO_PING;
            confirmStreams(lastStreamIdBeforePing, nowNanos);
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
                        .anyMatch(transfer -> !transfer.exchange.isAuthorized());
    }

    /** Returns for how long nothing has been received although a PING is outstanding. */
    long getSilenceNanos(long nowNanos) {
        if (pingSentNanos == NO_PING) {
            return 0;
        }
        long startNanos =
                unconfirmed.isEmpty() ? pingSentNanos : Math.min(pingSentNanos, unconfirmed.getFirst().sentNanos);
        return nowNanos - Math.max(startNanos, roundTrips.getLastReceiptNanos());
    }

    /** Bounds the arrival of the remaining requests, once their connection is closed and their transfers have ended. */
    void boundArrivals() {
        unconfirmed.forEach(Transfer::boundArrivalIfEnded);
        unconfirmed.clear();
    }

    private void confirmStreams(int lastStreamId, long nowNanos) {
        while (!unconfirmed.isEmpty() && unconfirmed.getFirst().streamId <= lastStreamId) {
            Transfer transfer = unconfirmed.remove();
            lastConfirmationDelayNanos = nowNanos - transfer.sentNanos;
            transfer.confirmArrival(nowNanos);
        }
    }
}
