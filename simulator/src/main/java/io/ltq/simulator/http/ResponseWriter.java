package io.ltq.simulator.http;

import io.ltq.simulator.auth.Authenticator;
import io.ltq.simulator.content.AsciiBuffer;
import io.ltq.simulator.content.PodContent;
import io.ltq.simulator.content.PodHealth;
import io.ltq.simulator.content.Response;
import io.ltq.simulator.record.RequestRecorder;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/** Renders the response of a due exchange and writes it with the headers of a Solid server. Confined to one event loop. */
final class ResponseWriter {
    private static final String STORAGE_LINK_SUFFIX =
            PodContent.STORAGE_DESCRIPTION_PATH + ">; rel=\"http://www.w3.org/ns/solid/terms#storageDescription\"";

    private final PodContent content;
    private final Response response = new Response();
    private final AsciiBuffer headerValue = new AsciiBuffer(256);
    private final AsciiBuffer entityTag = new AsciiBuffer(32);
    private final CRC32C checksum = new CRC32C();
    private final List<BodyTransfer> transfers = new ArrayList<>();

    ResponseWriter(PodContent content) {
        this.content = content;
    }

    /** Returns the status that was sent, or {@link RequestRecorder#NO_STATUS} if the client has cancelled. */
    int writeResponse(Exchange exchange) {
        PodConnection connection = exchange.connection;
        if (!connection.isStreamOpen(exchange.streamId)) {
            return RequestRecorder.NO_STATUS;
        }
        int status = renderResponse(exchange);
        boolean hasBody = status != 304 && exchange.isGet && response.getBodyLength() > 0;
        connection.beginHeaders(exchange.streamId, headerValue.clear().append(status));
        if (status != 304) {
            int contentLength = hasBody ? response.getBodyLength() : 0;
            writeHeader(connection, ResponseHeader.CONTENT_TYPE, response.getContentType());
            connection.writeHeader(
                    ResponseHeader.CONTENT_LENGTH, headerValue.clear().append(contentLength));
        }
        writeHeader(connection, ResponseHeader.VARY, "Accept,Authorization,Origin");
        if (status == 401) {
            writeChallenge(exchange);
        } else if (exchange.document != PodContent.NO_DOCUMENT) {
            writeDocumentHeaders(connection, PodContent.getPod(exchange.document));
        }
        connection.endHeaders(exchange.streamId, !hasBody);
        if (hasBody) {
            writeBody(connection, exchange.streamId, exchange.health);
        }
        return status;
    }

    void continueTransfers(long nowMicros) {
        if (!transfers.isEmpty()) {
            transfers.removeIf(transfer -> transfer.writeNextChunk(nowMicros));
        }
    }

    /** Access is checked before If-None-Match, so a revoked viewer gets 403 and not 304. */
    private int renderResponse(Exchange exchange) {
        if (exchange.isGet && !exchange.requiresNonce) {
            content.renderResponse(exchange.document, exchange.viewer, exchange.arrivalEpochMillis, response);
        } else {
            response.reset(exchange.isGet ? 401 : 405, false);
        }
        if (response.getStatus() != 200) {
            return response.getStatus();
        }
        checksum.reset();
        checksum.update(response.getBodyArray(), 0, response.getBodyLength());
        entityTag.clear().append("\"").append(response.getBodyLength()).append("-");
        entityTag.append((int) (checksum.getValue() >>> 1)).append("\"");
        return exchange.ifNoneMatch != null && entityTag.toString().contentEquals(exchange.ifNoneMatch) ? 304 : 200;
    }

    private void writeDocumentHeaders(PodConnection connection, int pod) {
        content.appendPodUrl(pod, headerValue.clear().append("<")).append(STORAGE_LINK_SUFFIX);
        connection.writeHeader(ResponseHeader.LINK, headerValue);
        writeHeader(connection, ResponseHeader.LOCATION, response.getLocation());
        if (response.getStatus() == 200) {
            connection.writeHeader(ResponseHeader.ETAG, entityTag);
            writeHeader(connection, ResponseHeader.CACHE_CONTROL, response.getCacheControl());
            writeHeader(
                    connection,
                    ResponseHeader.WAC_ALLOW,
                    response.isPublic() ? "user=\"read\",public=\"read\"" : "user=\"read\"");
        }
    }

    private void writeChallenge(Exchange exchange) {
        if (exchange.requiresNonce) {
            writeHeader(exchange.connection, ResponseHeader.WWW_AUTHENTICATE, "DPoP error=\"use_dpop_nonce\"");
            writeHeader(
                    exchange.connection,
                    ResponseHeader.DPOP_NONCE,
                    Authenticator.getNonce(exchange.arrivalEpochMillis));
        } else {
            writeHeader(exchange.connection, ResponseHeader.WWW_AUTHENTICATE, "Bearer scope=\"openid webid\"");
        }
    }

    private void writeHeader(PodConnection connection, ResponseHeader header, @Nullable String value) {
        if (value != null) {
            connection.writeHeader(header, headerValue.clear().append(value));
        }
    }

    private void writeBody(PodConnection connection, int streamId, PodHealth health) {
        int length = response.getBodyLength();
        if (health == PodHealth.TRUNCATING) {
            connection.writeBody(streamId, response.getBodyArray(), 0, length / 2, false);
            connection.resetStream(streamId);
            return;
        }
        boolean isTrickling = health == PodHealth.TRICKLING;
        int writtenCount = isTrickling || length > BodyTransfer.MAX_BYTES_PER_TICK || !connection.isWritable()
                ? 0
                : connection.writeBody(streamId, response.getBodyArray(), 0, length, true);
        if (writtenCount < length) {
            transfers.add(new BodyTransfer(connection, streamId, response.copyBody(), writtenCount, isTrickling));
        }
    }
}
