package io.ltq.fetch.http;

import io.ltq.fetch.http.ResponseHead.Field;
import io.netty.buffer.ByteBuf;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The response side of one written request, for both protocols: body limits, content decoding, and the guarantee that
 * the exchange learns of its arrival and of its end once. Confined to the connection's event loop.
 */
final class Transfer implements Exchange.Handle {
    /** An unneeded body up to this size is read, which costs less than replacing an HTTP/1.1 connection. */
    private static final int MAX_DISCARDED_BYTES = 64 * 1024;
    /** A larger body is decoded and hashed off the event loop. */
    private static final int MAX_INLINE_BYTES = 256 * 1024;

    final Exchange exchange;
    final int streamId;
    private final Connection connection;
    private @Nullable ResponseHead head;
    private @Nullable BodyBuffer buffer;
    private int contentLength = -1;
    private long receivedBytes;
    private boolean arrivalBounded;
    private boolean ended;

    Transfer(Exchange exchange, Connection connection, int streamId) {
        this.exchange = exchange;
        this.connection = connection;
        this.streamId = streamId;
    }

    boolean hasHead() {
        return head != null;
    }

    void receiveHead(ResponseHead responseHead) {
        head = responseHead;
        boundArrival(0);
        if (!exchange.onHead(responseHead)) {
            return;
        }
        ClientResources resources = connection.client.resources;
        contentLength = responseHead.getNumber(Field.CONTENT_LENGTH);
        if (contentLength > resources.getMaxDocumentBytes()) {
            abortTransfer(Failure.TOO_LARGE);
        } else {
            buffer = new BodyBuffer(resources, contentLength);
        }
    }

    /** Receives {@code count} bytes at the reader index of {@code source}, which it does not advance. */
    void receiveContent(ByteBuf source, int count) {
        receivedBytes += count;
        Failure failure = buffer == null ? null : buffer.appendBytes(source, count);
        if (failure != null) {
            abortTransfer(failure);
        } else if (!ended && buffer == null && receivedBytes > MAX_DISCARDED_BYTES) {
            abortTransfer(Failure.TOO_LARGE);
        }
    }

    void receiveEnd() {
        if (ended) {
            return;
        }
        if (head == null || (contentLength >= 0 && receivedBytes != contentLength)) {
            failTransfer(Failure.UNREACHABLE);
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

    void abortTransfer(Failure failure) {
        connection.cancelTransfer(this);
        failTransfer(failure);
    }

    @Override
    public boolean isReceived() {
        return ended;
    }

    @Override
    public void cancelExchange() {
        if (!ended) {
            connection.cancelTransfer(this);
            endWithoutBody();
        }
    }

    private void endWithoutBody() {
        ended = true;
        boundArrival(connection.getArrivalBoundNanos());
        if (buffer != null) {
            buffer.releaseReservation();
            buffer = null;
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
        if (result.failure() != Failure.TOO_LARGE) {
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
