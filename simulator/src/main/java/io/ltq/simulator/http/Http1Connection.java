package io.ltq.simulator.http;

import io.ltq.simulator.content.AsciiBuffer;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOption;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.util.ReferenceCountUtil;
import java.nio.charset.StandardCharsets;

/** HTTP/1.1 with keep-alive. A pipelined request is recorded, and then closes the connection. */
final class Http1Connection extends PodConnection {
    private static final byte[] VERSION = "HTTP/1.1 ".getBytes(StandardCharsets.US_ASCII);
    private static final int CRLF = ('\r' << 8) | '\n';
    private static final int COLON_SPACE = (':' << 8) | ' ';

    private boolean hasOpenRequest;
    private boolean isKeepAlive = true;

    Http1Connection(Channel channel, PodEventLoop loop, int originIndex) {
        super(channel, loop, originIndex);
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        if (message instanceof HttpRequest httpRequest) {
            handleRequest(httpRequest);
        }
        ReferenceCountUtil.release(message);
    }

    private void handleRequest(HttpRequest httpRequest) {
        if (httpRequest.decoderResult().isFailure()) {
            channel.close();
            return;
        }
        if (hasOpenRequest) {
            channel.close();
        }
        hasOpenRequest = true;
        isKeepAlive = HttpUtil.isKeepAlive(httpRequest);
        HttpHeaders headers = httpRequest.headers();
        request.isGet = httpRequest.method().equals(HttpMethod.GET);
        request.path = httpRequest.uri();
        request.authority = headers.get(HttpHeaderNames.HOST);
        request.authorization = headers.get(HttpHeaderNames.AUTHORIZATION);
        request.dpopProof = headers.get("dpop");
        request.ifNoneMatch = headers.get(HttpHeaderNames.IF_NONE_MATCH);
        dispatchRequest(0, MonotonicClock.getEpochMicros());
    }

    @Override
    boolean isHttp2() {
        return false;
    }

    @Override
    boolean isStreamOpen(int streamId) {
        return hasOpenRequest && channel.isActive();
    }

    @Override
    void beginHeaders(int streamId, AsciiBuffer status) {
        ByteBuf output = getOutput().writeBytes(VERSION);
        output.writeBytes(status.getArray(), 0, status.getLength())
                .writeByte(' ')
                .writeShort(CRLF);
    }

    @Override
    void writeHeader(ResponseHeader header, AsciiBuffer value) {
        ByteBuf output = getOutput().writeBytes(header.nameBytes).writeShort(COLON_SPACE);
        output.writeBytes(value.getArray(), 0, value.getLength()).writeShort(CRLF);
    }

    @Override
    void endHeaders(int streamId, boolean endsStream) {
        getOutput().writeShort(CRLF);
        hasOpenRequest = !endsStream;
    }

    @Override
    int writeBody(int streamId, byte[] body, int offset, int length, boolean isLast) {
        getOutput().writeBytes(body, offset, length);
        hasOpenRequest = !isLast;
        return length;
    }

    @Override
    void flushOutput() {
        super.flushOutput();
        if (!isKeepAlive && !hasOpenRequest) {
            channel.writeAndFlush(Unpooled.EMPTY_BUFFER).addListener(ChannelFutureListener.CLOSE);
        }
    }

    @Override
    void resetStream(int streamId) {
        flushOutput();
        if (channel.isActive()) {
            channel.config().setOption(ChannelOption.SO_LINGER, 0);
            channel.close();
        }
    }

    @Override
    void closeIfIdle() {
        if (!hasOpenRequest) {
            // A slow reader may not have the last response yet.
            channel.writeAndFlush(Unpooled.EMPTY_BUFFER).addListener(ChannelFutureListener.CLOSE);
        }
    }
}
