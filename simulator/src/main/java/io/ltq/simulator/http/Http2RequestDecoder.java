package io.ltq.simulator.http;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.codec.http2.DefaultHttp2FrameReader;
import io.netty.handler.codec.http2.Http2Exception;
import io.netty.handler.codec.http2.Http2FrameAdapter;
import io.netty.handler.codec.http2.Http2FrameListener;
import io.netty.handler.codec.http2.Http2Headers;
import io.netty.handler.codec.http2.Http2Settings;
import java.util.List;

/** Passes the frames that follow the client preface to an {@link Http2Connection}. Any protocol error closes it. */
final class Http2RequestDecoder extends ByteToMessageDecoder {
    private final DefaultHttp2FrameReader reader = new DefaultHttp2FrameReader(false);
    private final Http2FrameListener listener = new FrameListener();
    private final Http2Connection connection;

    /** The time of the current socket read, which is the arrival time of all requests that it completes. */
    private long readMicros;

    Http2RequestDecoder(Http2Connection connection) {
        this.connection = connection;
    }

    @Override
    protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> output) throws Http2Exception {
        readMicros = MonotonicClock.getEpochMicros();
        reader.readFrame(context, input, listener);
    }

    @Override
    protected void handlerRemoved0(ChannelHandlerContext context) {
        reader.close();
    }

    private final class FrameListener extends Http2FrameAdapter {
        @Override
        public void onHeadersRead(
                ChannelHandlerContext context, int streamId, Http2Headers headers, int padding, boolean endStream) {
            connection.openStream(streamId, headers, readMicros);
        }

        @Override
        public void onHeadersRead(
                ChannelHandlerContext context,
                int streamId,
                Http2Headers headers,
                int streamDependency,
                short weight,
                boolean exclusive,
                int padding,
                boolean endStream) {
            connection.openStream(streamId, headers, readMicros);
        }

        @Override
        public void onRstStreamRead(ChannelHandlerContext context, int streamId, long errorCode) {
            connection.removeStream(streamId);
        }

        @Override
        public void onSettingsRead(ChannelHandlerContext context, Http2Settings settings) {
            connection.applySettings(settings);
        }

        @Override
        public void onPingRead(ChannelHandlerContext context, long data) {
            connection.acknowledgePing(data);
        }

        @Override
        public void onWindowUpdateRead(ChannelHandlerContext context, int streamId, int increment) {
            connection.increaseWindow(streamId, increment);
        }
    }
}
