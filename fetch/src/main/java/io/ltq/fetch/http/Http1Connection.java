package io.ltq.fetch.http;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.ltq.fetch.FetchCounter;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.epoll.EpollSocketChannel;
import java.net.ProtocolException;
import java.net.SocketAddress;
import java.util.ArrayDeque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** HTTP/1.1 with keep-alive and without pipelining, under which a stalled pod would delay the others. */
final class Http1Connection extends Connection implements Http1Parser.Listener {
    private static final int REQUEST_TIMEOUT_STATUS = 408;
    private static final long MIN_DELAYED_ACK_NANOS = MILLISECONDS.toNanos(35);
    private static final int CRLF = ('\r' << 8) | '\n';
    private static final byte[] METHOD = "GET ".getBytes(US_ASCII);
    private static final byte[] GRANT_METHOD = "POST ".getBytes(US_ASCII);

    final SocketAddress address;
    private final byte[] commonHead;
    private final Http1Parser parser;
    private final Http1Evidence evidence;
    private @Nullable Transfer transfer;

    Http1Connection(OriginPool pool, Channel channel) {
        super(pool, channel);
        address = channel.remoteAddress();
        commonHead = pool.http1CommonHead;
        evidence = new Http1Evidence(this, client.clock.updateTime());
        parser = new Http1Parser(client.parserBuffers, this);
        startReading();
        readiness.complete(this);
    }

    /** Encodes what follows the request target in every request to the origin that {@code authority} names. */
    static byte[] encodeCommonHead(HeaderField authority) {
        ByteBuf head = Unpooled.buffer();
        head.writeCharSequence(" HTTP/1.1\r\n", US_ASCII);
        writeField(authority, head);
        HeaderField.COMMON_FIELDS.forEach(field -> writeField(field, head));
        return ByteBufUtil.getBytes(head);
    }

    @Override
    void sendRequests(ArrayDeque<Exchange> queue) {
        for (int remaining = queue.size(); remaining > 0; remaining--) {
            Exchange exchange = queue.remove();
            Transfer candidate = new Transfer(exchange, this, 0);
            Exchange.WriteDecision decision = exchange.beginWrite(candidate);
            if (decision == Exchange.WriteDecision.WRITE) {
                transfer = candidate;
                parser.expectResponse();
                evidence.recordRequest(candidate.sentNanos);
                pool.updateConnection(this, false, false);
                delayAcknowledgements();
                writeRequests(encodeRequest(exchange), List.of(exchange));
                client.counters.addCount(FetchCounter.SOCKET_FLUSHES, 1);
                return;
            }
            if (decision == Exchange.WriteDecision.DEFER) {
                queue.add(exchange);
            }
        }
    }

    @Override
    void parseInput(ByteBuf input) {
        try {
            parser.parseInput(input);
        } catch (ProtocolException e) {
            closeConnection(
                    new Failure(Failure.Kind.PROTOCOL_ERROR, "The response is not valid HTTP/1.1: " + e.getMessage()));
        }
        if (transfer != null && transfer.isBlocked()) {
            channel.config().setAutoRead(false);
        }
    }

    /** Over TLS, only close_notify shows that a body without a length is whole (RFC 9112, section 9.8). */
    @Override
    void handleEndOfInput(boolean authentic) {
        if (!parser.isDelimitedByClose()) {
            handlePeerClose(CLOSED_BY_SERVER);
        } else if (authentic) {
            onEnd(false);
        } else {
            handlePeerClose(CLOSED_BY_SERVER + " without TLS close_notify");
        }
    }

    @Override
    public void onHead(ResponseHead head) {
        if (evidence.isReused() && head.getStatus() == REQUEST_TIMEOUT_STATUS) {
            closeConnection(new Failure(Failure.Kind.STALE_CONNECTION, "The server answered 408"));
        } else if (transfer != null) {
            receiveHead(transfer, head);
        }
    }

    @Override
    public void onContent(byte[] bytes, int start, int count, boolean isLast) {
        if (transfer != null) {
            transfer.receiveContent(bytes, start, count, isLast);
        }
    }

    @Override
    public void onEnd(boolean reusable) {
        Transfer ended = transfer;
        if (ended == null) {
            return;
        }
        transfer = null;
        evidence.recordEnd();
        if (reusable && channel.isActive() && !isWriteBlocked()) {
            if (ended.hasLargeBody()) {
                channel.config().setAutoRead(true);
            }
            pool.updateConnection(this, true, true);
        } else {
            handlePeerClose(CLOSED_BY_SERVER);
        }
        ended.receiveEnd();
    }

    @Override
    void cancelTransfer(Transfer cancelled) {
        if (!cancelled.isConfirmed()) {
            evidence.seekConfirmation(cancelled, client.clock.getNanos());
        }
        transfer = null;
        closeConnection(Failure.CLOSED_BY_CLIENT);
    }

    @Override
    void extendWindow(Transfer current, int increment) {
        channel.config().setAutoRead(true);
    }

    @Override
    ConnectionEvidence getEvidence() {
        return evidence;
    }

    @Override
    boolean hasUnauthorizedRequest() {
        return transfer != null && !transfer.hasHead() && !transfer.exchange.mayStayBuffered();
    }

    @Override
    void failTransfers(Failure failure) {
        evidence.removeAcceptProbeEntry();
        Transfer failed = transfer;
        transfer = null;
        if (failed != null && isClosedByPeer()) {
            evidence.recordAccept(client.clock.getNanos());
            failed.failByPeerClose(failure, evidence.isReused());
        } else if (failed != null) {
            failed.failTransfer(failure);
        }
    }

    /**
     * Lets the next request carry the acknowledgement of this one's response, which saves a packet. Linux leaves that
     * mode whenever a connection is idle for 40 ms after a response.
     */
    private void delayAcknowledgements() {
        boolean stillDelaying = evidence.isReused() && client.clock.getNanos() - idleSinceNanos < MIN_DELAYED_ACK_NANOS;
        if (!stillDelaying && channel instanceof EpollSocketChannel socket && socket.isActive()) {
            socket.config().setTcpQuickAck(false);
        }
    }

    private void receiveHead(Transfer current, ResponseHead head) {
        long nowNanos = client.clock.updateTime();
        evidence.recordAnswer(current, nowNanos);
        if (pool.evidence.acceptQueue.hadRecentBacklog(nowNanos)) {
            pool.releaseIdleConnections(nowNanos);
            client.backlogMonitor.monitorPool(pool);
        }
        current.receiveHead(head);
    }

    private ByteBuf encodeRequest(Exchange exchange) {
        ByteBuf request = channel.alloc().ioBuffer(2048);
        boolean isGrant = TokenGrant.isRequestedBy(exchange.getUrl());
        request.writeBytes(isGrant ? GRANT_METHOD : METHOD);
        exchange.getUrl().writeTarget(request);
        request.writeBytes(commonHead);
        writeField(HeaderField.getAcceptField(exchange.getUrl().representation()), request);
        for (HeaderField field : exchange.getHeaderFields()) {
            writeField(field, request);
        }
        if (isGrant) {
            TokenGrant.FIELDS.forEach(field -> writeField(field, request));
            return TokenGrant.writeForm(request.writeShort(CRLF));
        }
        return request.writeShort(CRLF);
    }

    private static void writeField(HeaderField field, ByteBuf output) {
        output.writeCharSequence(field.name.text, US_ASCII);
        output.writeByte(':').writeByte(' ').writeBytes(field.value).writeShort(CRLF);
    }
}
