package io.ltq.fetch.http;

import static java.util.Objects.requireNonNull;

import io.ltq.fetch.FetchTimes;
import io.ltq.fetch.http.ResponseHead.Field;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The response to a {@link SentRequest}, for both protocols: body limits, flow control, content decoding, and the guarantee that the
 * exchange learns of its end once. Confined to the connection's event loop.
 */
final class Transfer extends SentRequest {
    /**
     * The timeout restarts after each this many bytes of a body. A large body takes many round trips, and a receiver cannot
     * tell whether those or the pod are slow. A new TCP connection delivers this much in two.
     */
    private static final int PROGRESS_BYTES = 32 * 1024;

    /** An unneeded body up to this size is read, which costs less than replacing an HTTP/1.1 connection. */
    private static final int MAX_DISCARDED_BYTES = 64 * 1024;
    /** A larger body is decoded and hashed off the event loop. */
    private static final int MAX_INLINE_BYTES = 256 * 1024;

    final int streamId;

    /** Whether the request goes to a shared server that may lack its host. It then has no credential. */
    private final boolean unverified;

    private @Nullable ResponseHead head;
    private @Nullable BodyBuffer buffer;
    private @Nullable Body borrowedBody;
    private int contentLength = -1;
    private long receivedBytes;
    private boolean hasSpareWindowByte;
    private boolean openAfterCancellation;

    /** Whether the body is for a {@link BackendCheck}, after which the request is repeated. */
    private boolean sample;

    Transfer(Exchange exchange, Connection connection, int streamId) {
        super(exchange, connection);
        this.streamId = streamId;
        unverified = connection.client.sharing.isUnverified(exchange, connection.pool);
    }

    List<HeaderField> getHeaderFields() {
        return unverified && HeaderField.hasCredential(exchange.getHeaderFields())
                ? List.of()
                : exchange.getHeaderFields();
    }

    @Override
    boolean hasHead() {
        return head != null;
    }

    void receiveHead(ResponseHead responseHead) {
        head = responseHead;
        int status = responseHead.getStatus();
        boolean isControl = exchange instanceof ControlRequest;
        if (!ended
                && connection.pool.rules.provider() != null
                && !isControl
                && connection.client.sharing.isMisdirected(exchange, connection.pool, responseHead, unverified)) {
            // A discarded response of a server that has the host still shows that the host's backend reads again.
            if (connection.client.sharing.isUnverified(exchange, connection.pool)) {
                boundArrival(0);
            } else {
                recordResponse(status);
            }
            abortTransfer(new Failure(
                    Failure.Kind.REFUSED,
                    "The server answered " + status + " on a connection that several hosts share"));
            return;
        }
        recordResponse(status);
        if (ended) {
            closeAfterCancellation();
            return;
        }
        if (RequestSize.isRejection(status, exchange)) {
            abortTransfer(RequestSize.createRejection(exchange, status, "The server answered " + status));
            return;
        }
        sample = !isControl && ConnectionSharing.isSample(connection.pool, status);
        boolean needsBody = sample || exchange.onHead(responseHead);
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
            announceWindow(0);
        }
    }

    /** {@code isLast} promises that {@link #receiveEnd} follows before {@code source} changes. */
    void receiveContent(byte[] source, int start, int count, boolean isLast) {
        if (isLast && receivedBytes == 0 && canBorrowBody(count)) {
            receivedBytes = count;
            borrowedBody = Body.borrowRange(source, start, start + count);
            return;
        }
        if (receivedBytes % PROGRESS_BYTES + count >= PROGRESS_BYTES) {
            recordProgress();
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
        } else if (!failure.equals(BodyBuffer.OVERDRAWN)) {
            abortTransfer(failure);
        } else if (tryAdoptWindow(buffer)) {
            receivedBytes -= count;
            receiveContent(source, start, count, isLast);
        } else {
            deferRetry(buffer);
        }
    }

    /** Returns whether the server must wait for room in the {@link BodyBudget}. */
    @Override
    boolean isBlocked() {
        return buffer != null && buffer.isBlocked();
    }

    @Override
    public boolean hasLargeBody() {
        return receivedBytes >= BodyBuffer.INITIAL_WINDOW_BYTES;
    }

    /** Returns the number of bytes received beyond the initial window. */
    long getReservedReceivedBytes() {
        return Math.max(0, receivedBytes - BodyBuffer.INITIAL_WINDOW_BYTES);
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
            abortTransfer(Failure.UNNEEDED);
            return;
        }
        if (current.isBlocked()) {
            recordBlockedTime();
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
            completeExchange(null);
        } else if (borrowedBody != null) {
            releaseBuffer();
            completeExchange(borrowedBody);
        } else {
            decodeBody(buffer, head.getField(Field.CONTENT_ENCODING));
        }
    }

    /** Ends a transfer that its connection has given up. A head that needs no body remains a valid response. */
    void failTransfer(Failure failure) {
        if (openAfterCancellation) {
            openAfterCancellation = false;
            if (connection.isClosedByPeer()) {
                recordBackendResponse();
            }
            boundArrivalIfEnded();
        }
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
    public void cancelExchange() {
        if (ended) {
            return;
        }
        if (!hasHead() && !isConfirmed() && !connection.getEvidence().isConfirmedByProcess()) {
            connection.getEvidence().seekConfirmation(this, connection.client.clock.getNanos());
        }
        // A server that has not received the request, or reacts to nothing, is judged by UnreadRequests.
        if (!hasHead()
                && isConfirmed()
                && connection.getEvidence().measureSilenceNanos() < FetchTimes.LATE_NANOS
                && tryHoldPermit()) {
            openAfterCancellation = true;
            endWithoutBody();
            connection.client.getUnansweredRequests(exchange.getRules()).offerTransfer(this);
        } else {
            connection.cancelTransfer(this);
            endWithoutBody();
        }
    }

    /** Returns whether the exchange has ended, but {@link UnansweredRequests} awaits the response. */
    boolean isOpenAfterCancellation() {
        return openAfterCancellation;
    }

    void closeAfterCancellation() {
        if (openAfterCancellation) {
            openAfterCancellation = false;
            connection.cancelTransfer(this);
            boundArrivalIfEnded();
        }
    }

    private boolean canBorrowBody(int length) {
        return buffer != null
                && head != null
                && head.getField(Field.CONTENT_ENCODING) == null
                && length <= Math.min(BodyBuffer.SMALL_BODY_BYTES, connection.client.resources.getMaxDocumentBytes());
    }

    private void completeExchange(@Nullable Body body) {
        SharedServer server = connection.pool.endpoint.server();
        if (sample) {
            connection.client.sharing.recordSample(exchange, requireNonNull(server), requireNonNull(body));
            exchange.onFailure(new Failure(Failure.Kind.REFUSED, "The server's shared connections were being tested"));
            return;
        }
        if (server == null && connection.pool.rules.provider() != null) {
            connection.client.sharing.compareSample(exchange, body);
        }
        exchange.onComplete(body);
    }

    private void discardBody() {
        cancelExchange();
        completeExchange(null);
    }

    private void extendWindowIfNeeded(BodyBuffer current) {
        if (current.needsLargerWindow()) {
            connection.client.largeTransfers.addTransfer(this);
            if (!tryAdoptWindow(current)) {
                announceWindow(current.tryExtendWindow());
            }
        }
    }

    private boolean tryAdoptWindow(BodyBuffer current) {
        BodyBuffer reservation = connection.client.largeTransfers.deferredRetries.takeReservation(exchange);
        if (reservation != null) {
            announceWindow(current.adoptWindow(reservation));
        }
        return reservation != null;
    }

    private void deferRetry(BodyBuffer overdrawn) {
        cancelExchange();
        overdrawn.discardContent();
        connection.client.largeTransfers.deferredRetries.addRetry(this, overdrawn);
    }

    /** Adds one byte to a window that the body would exhaust: nghttp2 does not end a stream that has no window left. */
    private void announceWindow(int increment) {
        boolean needsSpareByte = !hasSpareWindowByte && buffer != null && buffer.isWindowExact();
        hasSpareWindowByte |= needsSpareByte;
        if (increment > 0 || needsSpareByte) {
            connection.extendWindow(this, increment + (needsSpareByte ? 1 : 0));
        }
    }

    private void endWithoutBody() {
        ended = true;
        boundArrivalIfEnded();
        releaseBuffer();
    }

    private void releaseBuffer() {
        if (buffer != null) {
            buffer.releaseReservation();
            buffer = null;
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
        connection.client.decoderQueue.decodeBody(
                exchange.getUser(),
                exchange::isNeeded,
                () -> ContentDecoder.decodeContent(bytes, encoding, maxBytes),
                result,
                decoded -> reportDecoded(received, decoded));
    }

    private void reportDecoded(BodyBuffer received, ContentDecoder.Result result) {
        received.releaseReservation();
        if (result.failure() == null) {
            completeExchange(result.body());
        } else {
            exchange.onFailure(result.failure());
        }
    }
}
