package io.ltq.fetch.http;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.ltq.fetch.SendAuthority;
import io.ltq.fetch.http.ResponseHead.Field;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * One written request and its response, for both protocols: the timeout rule, body limits, content decoding, and the
 * guarantee that the exchange learns of its arrival and of its end once. Times are on the running clock. Confined to the
 * connection's event loop.
 */
final class Transfer implements Exchange.Handle {
    /** The delay in each direction that may count toward a timeout, so that a busy connection needs no probe. */
    static final long TOLERATED_TRANSIT_NANOS = MILLISECONDS.toNanos(200);
    /** The most by which a server can postpone a timeout by delaying its acknowledgements or a large body. */
    private static final long MAX_TRANSIT_NANOS = SECONDS.toNanos(15);

    /**
     * The timeout restarts after each this many bytes of a body. A large body takes many round trips, and a receiver cannot
     * tell whether those or the pod are slow. A new TCP connection delivers this much in two.
     */
    private static final int PROGRESS_BYTES = 32 * 1024;

    private static final long UNCONFIRMED = -1;

    /** An unneeded body up to this size is read, which costs less than replacing an HTTP/1.1 connection. */
    private static final int MAX_DISCARDED_BYTES = 64 * 1024;
    /** A larger body is decoded and hashed off the event loop. */
    private static final int MAX_INLINE_BYTES = 256 * 1024;

    final Exchange exchange;
    final Connection connection;
    final int streamId;
    final long sentNanos;
    private @Nullable ResponseHead head;
    private @Nullable BodyBuffer buffer;
    private int contentLength = -1;
    private long receivedBytes;
    /** By when the server's host had received the request. */
    private long confirmedNanos = UNCONFIRMED;

    private long lastProgressNanos;
    /** For how long in all the server was not allowed to send. */
    private long blockedNanos;

    private boolean arrivalBounded;
    /** Whether {@link UnreadRequests} will bound the arrival. */
    private boolean awaitingEvidence;

    private boolean ended;

    Transfer(Exchange exchange, Connection connection, int streamId) {
        this.exchange = exchange;
        this.connection = connection;
        this.streamId = streamId;
        sentNanos = connection.client.clock.getNanos();
        lastProgressNanos = sentNanos;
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
        if (connection.isClosedByPeer() || (isConfirmed() && connection.isConfirmedByProcess())) {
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

    /** Takes the time of the confirmation, which is in the past, as that of the arrival at the pod itself. */
    void boundArrivalByConfirmation() {
        if (isConfirmed()) {
            boundArrival(confirmedNanos - connection.client.clock.getNanos());
        }
    }

    boolean hasHead() {
        return head != null;
    }

    void receiveHead(ResponseHead responseHead) {
        head = responseHead;
        long nowNanos = connection.client.clock.getNanos();
        connection.pool.recordResponse(sentNanos, nowNanos);
        // With a congestion window of one segment, even a small body follows its head by a round trip.
        lastProgressNanos = Math.max(sentNanos, nowNanos - TOLERATED_TRANSIT_NANOS);
        boundArrival(0);
        int status = responseHead.getStatus();
        if (RequestSize.isRejection(status, exchange)) {
            abortTransfer(RequestSize.createRejection(exchange, status, "The server answered " + status));
            return;
        }
        boolean needsBody = exchange.onHead(responseHead);
        ClientResources resources = connection.client.resources;
        int declaredLength = responseHead.getNumber(Field.CONTENT_LENGTH);
        if (!needsBody) {
            if (declaredLength > MAX_DISCARDED_BYTES && status != HttpResponseStatus.NOT_MODIFIED.code()) {
                discardBody();
            }
        } else if (declaredLength > resources.getMaxDocumentBytes()) {
            abortTransfer(Failure.createTooLarge(resources.getMaxDocumentBytes()));
        } else {
            contentLength = declaredLength;
            buffer = new BodyBuffer(resources, exchange.getUser(), contentLength);
            extendWindowIfNeeded(buffer);
        }
    }

    void receiveContent(byte[] source, int start, int count) {
        if (receivedBytes % PROGRESS_BYTES + count >= PROGRESS_BYTES) {
            lastProgressNanos = connection.client.clock.updateTime();
        }
        receivedBytes += count;
        if (buffer == null) {
            if (!ended && receivedBytes > MAX_DISCARDED_BYTES) {
                discardBody();
            }
            return;
        }
        Failure failure = buffer.appendBytes(source, start, count);
        if (failure == null) {
            extendWindowIfNeeded(buffer);
        } else {
            abortTransfer(failure);
        }
    }

    /** Returns whether the server must wait for room in the {@link BodyBudget}. */
    boolean isBlocked() {
        return buffer != null && buffer.isBlocked();
    }

    boolean hasLargeBody() {
        return receivedBytes >= BodyBuffer.INITIAL_WINDOW_BYTES;
    }

    int getMaxBodyBytes() {
        return buffer == null ? 0 : buffer.getMaxLength();
    }

    void reviewLargeBody() {
        BodyBuffer current = buffer;
        if (current == null) {
            return;
        }
        if (!exchange.isNeeded()) {
            abortTransfer(new Failure(Failure.Kind.WITHDRAWN, "No query needs the response"));
            return;
        }
        if (current.isBlocked()) {
            long nowNanos = connection.client.clock.getNanos();
            blockedNanos += nowNanos - lastProgressNanos;
            lastProgressNanos = nowNanos;
        }
        extendWindowIfNeeded(current);
    }

    void tryUnblockByExemption() {
        if (buffer != null) {
            announceWindow(buffer.tryExtendWindowByExemption());
        }
    }

    void receiveEnd() {
        if (ended) {
            return;
        }
        if (head == null) {
            failTransfer(new Failure(Failure.Kind.UNREACHABLE, "The server ended the stream without a response"));
            return;
        }
        if (contentLength >= 0 && receivedBytes != contentLength) {
            failTransfer(new Failure(
                    Failure.Kind.UNREACHABLE,
                    "The body has " + receivedBytes + " bytes, but its Content-Length is " + contentLength));
            return;
        }
        ended = true;
        if (buffer == null) {
            exchange.onComplete(null);
        } else {
            decodeBody(buffer, head.getField(Field.CONTENT_ENCODING));
        }
    }

    /** Ends a transfer that its connection has given up. A head that needs no body remains a valid response. */
    void failTransfer(Failure failure) {
        if (ended) {
            return;
        }
        endWithoutBody();
        exchange.onFailure(failure);
    }

    /**
     * Ends the only transfer of a connection that the server has closed. {@code reused} is whether it had carried another
     * request before.
     */
    void failByPeerClose(Failure failure, boolean reused) {
        if (hasHead()) {
            failTransfer(
                    new Failure(failure.kind(), failure.detail() + " after " + receivedBytes + " bytes of the body"));
        } else if (reused) {
            failTransfer(new Failure(Failure.Kind.STALE_CONNECTION, failure.detail()));
        } else if (RequestSize.countHeadBytes(exchange) > RequestSize.UNIVERSAL_BYTES) {
            failTransfer(RequestSize.createRejection(exchange, 0, failure.detail()));
        } else {
            failTransfer(failure);
        }
    }

    /** Ends a transfer that the server has declared it will never process, so that it cannot reach its pod from now on. */
    void failUnprocessed(String detail) {
        boundArrival(0);
        failTransfer(new Failure(Failure.Kind.REFUSED, detail));
    }

    void abortTransfer(Failure failure) {
        connection.cancelTransfer(this);
        failTransfer(failure);
    }

    @Override
    public boolean isReceived() {
        return ended;
    }

    /** See journal/fetch-timeouts.md. */
    @Override
    public boolean hasTimedOut(long timeoutNanos) {
        long nowNanos = connection.client.clock.getNanos();
        long overdueNanos = nowNanos - sentNanos - blockedNanos - timeoutNanos;
        if (overdueNanos < 0 || isBlocked()) {
            return false;
        }
        connection.updateConfirmation(this);
        long queuedNanos = connection.getQueuedUntilNanos() - lastProgressNanos;
        if (queuedNanos > 0) {
            lastProgressNanos += queuedNanos;
            exchange.onPoolDelay(queuedNanos);
        }
        if (isConfirmed()) {
            long deadlineNanos = Math.max(lastProgressNanos, confirmedNanos - TOLERATED_TRANSIT_NANOS) + timeoutNanos;
            if (nowNanos >= deadlineNanos && connection.verifyRoundTrip(deadlineNanos - TOLERATED_TRANSIT_NANOS)) {
                return true;
            }
        }
        // A process without authority may itself be cut off from the network.
        boolean serverSilent = connection.getSilenceNanos() >= timeoutNanos
                && exchange.isAuthorized()
                && !connection.client.congestion.isCongested(nowNanos);
        return serverSilent || overdueNanos >= MAX_TRANSIT_NANOS;
    }

    @Override
    public void cancelExchange() {
        if (!ended) {
            connection.cancelTransfer(this);
            endWithoutBody();
        }
    }

    private void discardBody() {
        cancelExchange();
        exchange.onComplete(null);
    }

    private void extendWindowIfNeeded(BodyBuffer current) {
        if (current.needsLargerWindow()) {
            connection.client.largeTransfers.addTransfer(this);
            announceWindow(current.tryExtendWindow());
        }
    }

    private void announceWindow(int increment) {
        if (increment > 0) {
            connection.extendWindow(this, increment);
        }
    }

    private void endWithoutBody() {
        ended = true;
        boundArrivalIfEnded();
        if (buffer != null) {
            buffer.releaseReservation();
            buffer = null;
        }
    }

    /** A server may read a slightly later request first, so evidence must follow the confirmation by the forwarding bound. */
    private void awaitReadEvidence() {
        long nowNanos = connection.client.clock.getNanos();
        long evidenceStartNanos = isConfirmed() ? confirmedNanos + SendAuthority.FORWARDING_BOUND_NANOS : nowNanos;
        if (connection.hasServerReadUntil(evidenceStartNanos)) {
            boundArrivalAfterReset(nowNanos, nowNanos);
        } else if (!connection.client.isClosed()) {
            awaitingEvidence = true;
            connection.client.getUnreadRequests(connection.pool.rules).addTransfer(this, evidenceStartNanos);
        }
    }

    private void boundArrival(long delayNanos) {
        if (!arrivalBounded) {
            arrivalBounded = true;
            exchange.onArrivalBounded(delayNanos);
        }
    }

    private void decodeBody(BodyBuffer received, @Nullable String encoding) {
        byte[] bytes = received.toByteArray();
        buffer = null;
        int maxBytes = connection.client.resources.getMaxDocumentBytes();
        ContentDecoder.Result result =
                ContentDecoder.decodeContent(bytes, encoding, Math.min(maxBytes, MAX_INLINE_BYTES));
        if (result.failure() == null || result.failure().kind() != Failure.Kind.TOO_LARGE) {
            reportDecoded(received, result);
            return;
        }
        CompletableFuture.supplyAsync(() -> ContentDecoder.decodeContent(bytes, encoding, maxBytes))
                .exceptionally(outOfMemory -> result)
                .thenAcceptAsync(decoded -> reportDecoded(received, decoded), connection.client.eventLoop);
    }

    private void reportDecoded(BodyBuffer received, ContentDecoder.Result result) {
        received.releaseReservation();
        if (result.failure() == null) {
            exchange.onComplete(result.body());
        } else {
            exchange.onFailure(result.failure());
        }
    }
}
