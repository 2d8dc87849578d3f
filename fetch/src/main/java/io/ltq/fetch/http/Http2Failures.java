package io.ltq.fetch.http;

import static java.util.Objects.requireNonNullElse;

import io.netty.handler.codec.http2.Http2Error;
import java.util.EnumSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Decides whose failure the end of an HTTP/2 stream or connection is, and what the origin's {@link ServerLimits} learn from it. A
 * request is held responsible only where it was the first and only one on its connection. Confined to the connection's event loop.
 */
final class Http2Failures {
    private static final Set<Http2Error> DECODING_ERRORS =
            EnumSet.of(Http2Error.PROTOCOL_ERROR, Http2Error.FRAME_SIZE_ERROR, Http2Error.COMPRESSION_ERROR);

    private final ServerLimits limits;
    private final boolean exclusive;
    private boolean receivedGoAway;
    private boolean overloaded;
    /** The failure of the open streams if the server has announced an error, which precedes its close. */
    private @Nullable Failure announcedFailure;

    Http2Failures(OriginPool pool) {
        limits = pool.limits;
        exclusive = pool.isExclusive();
    }

    /** Returns how many requests a connection has carried up to the stream {@code streamId}. */
    static int getRequestNumber(int streamId) {
        return (streamId + 1) >>> 1;
    }

    void recordResponse(Transfer transfer, int status) {
        if (exclusive && !RequestSize.isRejection(status, transfer.exchange)) {
            limits.recordAcceptedSize(transfer.exchange);
        } else if (!exclusive && !receivedGoAway) {
            limits.recordAnswer(getRequestNumber(transfer.streamId));
        }
    }

    void recordGoAway(int lastStreamId, long errorCode, int nextStreamId) {
        receivedGoAway = true;
        Http2Error error = getError(errorCode);
        if (error != Http2Error.NO_ERROR) {
            announcedFailure =
                    new Failure(Failure.Kind.UNREACHABLE, "The server ended the connection with GOAWAY " + error);
        } else if (lastStreamId < nextStreamId - 2 && !exclusive) {
            limits.recordRequestLimit(getRequestNumber(lastStreamId));
        }
    }

    /** Fails a stream after the last one of a GOAWAY. A server that fails while it decodes a request does not count it as processed. */
    void failUnprocessed(Transfer transfer) {
        if (announcedFailure == null) {
            transfer.failUnprocessed("The server ended each connection with GOAWAY before it processed the request");
        } else {
            failSuspect(transfer, announcedFailure);
        }
    }

    /** node:http2 never regains the memory of cancelled responses. It rejects each further stream, and finally resets all. */
    boolean isOverloaded() {
        return overloaded;
    }

    void failByReset(Transfer transfer, long errorCode) {
        Http2Error error = getError(errorCode);
        Failure failure = new Failure(Failure.Kind.UNREACHABLE, "The server reset the stream with " + error);
        overloaded |= error == Http2Error.ENHANCE_YOUR_CALM;
        if (error == Http2Error.REFUSED_STREAM) {
            transfer.failUnprocessed(failure.detail());
        } else if (error == Http2Error.HTTP_1_1_REQUIRED) {
            transfer.failTransfer(new Failure(Failure.Kind.HTTP_1_REQUIRED, failure.detail()));
        } else if (overloaded || DECODING_ERRORS.contains(error)) {
            failSuspect(transfer, failure);
        } else {
            transfer.failTransfer(failure);
        }
    }

    void failByClose(Transfer transfer, Failure failure) {
        if (announcedFailure != null) {
            failSuspect(transfer, announcedFailure);
        } else if (!transfer.connection.isClosedByPeer()) {
            transfer.failTransfer(failure);
        } else if (exclusive) {
            transfer.failByPeerClose(failure, transfer.streamId > 1);
            if (!transfer.hasHead() && transfer.streamId == 1) {
                limits.recordRejectedSize(transfer.exchange);
            }
        } else {
            failSuspect(transfer, failure);
        }
    }

    Failure createProtocolError(String description) {
        return new Failure(
                exclusive ? Failure.Kind.PROTOCOL_ERROR : Failure.Kind.INTERRUPTED,
                "The response is not valid HTTP/2: " + description);
    }

    private void failSuspect(Transfer transfer, Failure failure) {
        if (!exclusive) {
            transfer.failTransfer(new Failure(Failure.Kind.INTERRUPTED, failure.detail()));
        } else if (transfer.hasHead()) {
            transfer.failTransfer(failure);
        } else if (transfer.streamId > 1) {
            transfer.failTransfer(new Failure(Failure.Kind.STALE_CONNECTION, failure.detail()));
        } else {
            transfer.failTransfer(RequestSize.createRejection(transfer.exchange, 0, failure.detail()));
            limits.recordRejectedSize(transfer.exchange);
        }
    }

    /** An unknown code may be treated as INTERNAL_ERROR (RFC 9113, section 7). */
    private static Http2Error getError(long errorCode) {
        return requireNonNullElse(Http2Error.valueOf(errorCode), Http2Error.INTERNAL_ERROR);
    }
}
