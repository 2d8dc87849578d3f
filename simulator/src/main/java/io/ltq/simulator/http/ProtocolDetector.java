package io.ltq.simulator.http;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpRequestDecoder;
import io.netty.handler.codec.http2.Http2CodecUtil;
import java.util.List;

/** Selects HTTP/2 if a connection starts with its preface, which holds after ALPN too, and otherwise HTTP/1.1. */
final class ProtocolDetector extends ByteToMessageDecoder {
    private static final ByteBuf HTTP2_PREFACE = Http2CodecUtil.connectionPrefaceBuf();

    private final PodEventLoop loop;
    private final int originIndex;
    private final boolean offersHttp2;

    ProtocolDetector(PodEventLoop loop, int originIndex, boolean offersHttp2) {
        this.loop = loop;
        this.originIndex = originIndex;
        this.offersHttp2 = offersHttp2;
    }

    @Override
    protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> output) {
        int length = Math.min(input.readableBytes(), HTTP2_PREFACE.readableBytes());
        if (!offersHttp2 || !ByteBufUtil.equals(input, input.readerIndex(), HTTP2_PREFACE, 0, length)) {
            context.pipeline()
                    .addLast(new HttpRequestDecoder(new HttpDecoderConfig().setValidateHeaders(false)))
                    .addLast(new Http1Connection(context.channel(), loop, originIndex))
                    .remove(this);
        } else if (length == HTTP2_PREFACE.readableBytes()) {
            input.skipBytes(length);
            Http2Connection connection = new Http2Connection(context.channel(), loop, originIndex);
            connection.sendPreface();
            context.pipeline()
                    .addLast(new Http2RequestDecoder(connection), connection)
                    .remove(this);
        }
    }

    /** A failed TLS handshake or a reset before the first request. */
    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        context.close();
    }
}
