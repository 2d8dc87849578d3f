package io.ltq.fetch.http;

import static io.netty.handler.codec.http2.Http2CodecUtil.DEFAULT_MAX_FRAME_SIZE;
import static io.netty.handler.codec.http2.Http2CodecUtil.FRAME_HEADER_LENGTH;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.codec.http2.DefaultHttp2FrameReader;
import io.netty.handler.codec.http2.Http2Error;
import io.netty.handler.codec.http2.Http2Exception;
import io.netty.handler.codec.http2.Http2FrameAdapter;
import io.netty.handler.codec.http2.Http2FrameListener;
import io.netty.handler.codec.http2.Http2FrameReader;
import io.netty.handler.codec.http2.Http2FrameTypes;
import io.netty.handler.codec.http2.Http2Headers;
import io.netty.handler.codec.http2.Http2Settings;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.List;

/** Decodes a server's frames with Netty's frame reader and HPACK decoder and passes them to the connection. */
final class Http2Reader extends ByteToMessageDecoder {
    private static final int TYPE_OFFSET = 3;
    private static final int STREAM_ID_OFFSET = 5;

    private final Http2Connection connection;
    private final Http2HeadDecoder headDecoder = new Http2HeadDecoder();
    private final Http2FrameReader frameReader = new DefaultHttp2FrameReader(headDecoder);
    private final Http2FrameListener listener = new Listener();
    private final IntArrayList answeredStreamIds = new IntArrayList();
    private int consumedWindowBytes;

    Http2Reader(Http2Connection connection) {
        this.connection = connection;
    }

    /** Reads whole frames only, so that {@code input} always starts at a frame header. */
    @Override
    protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> output) {
        connection.recordReceipt();
        try {
            ByteBuf frames = input.readSlice(scanFrames(input));
            connection.prefetchStreams(answeredStreamIds);
            frameReader.readFrame(context, frames, listener);
        } catch (Http2Exception e) {
            input.skipBytes(input.readableBytes());
            connection.handleProtocolError(String.valueOf(e.getMessage()));
        }
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) throws Exception {
        super.channelInactive(context);
        frameReader.close();
        connection.handlePeerClose("The server closed the connection");
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        connection.handleError(cause);
    }

    /** Returns the length of the whole frames in {@code input}, and lists the streams of their HEADERS frames. */
    private int scanFrames(ByteBuf input) throws Http2Exception {
        answeredStreamIds.clear();
        int start = input.readerIndex();
        while (start + FRAME_HEADER_LENGTH <= input.writerIndex()) {
            int payloadLength = input.getUnsignedMedium(start);
            if (payloadLength > DEFAULT_MAX_FRAME_SIZE) {
                throw Http2Exception.connectionError(
                        Http2Error.FRAME_SIZE_ERROR,
                        "Frame length %d exceeds %d",
                        payloadLength,
                        DEFAULT_MAX_FRAME_SIZE);
            }
            int end = start + FRAME_HEADER_LENGTH + payloadLength;
            if (end > input.writerIndex()) {
                break;
            }
            if (input.getByte(start + TYPE_OFFSET) == Http2FrameTypes.HEADERS) {
                answeredStreamIds.add(input.getInt(start + STREAM_ID_OFFSET));
            }
            start = end;
        }
        return start - input.readerIndex();
    }

    private final class Listener extends Http2FrameAdapter {
        @Override
        public int onDataRead(
                ChannelHandlerContext context, int streamId, ByteBuf data, int padding, boolean endOfStream) {
            consumedWindowBytes += data.readableBytes() + padding;
            if (consumedWindowBytes > Http2Frames.WINDOW_BYTES / 2) {
                connection.sendControlFrame(Http2Frames.writeWindowUpdate(
                        0, consumedWindowBytes, context.alloc().ioBuffer()));
                consumedWindowBytes = 0;
            }
            connection.receiveData(streamId, data, padding, endOfStream);
            return 0;
        }

        @Override
        public void onHeadersRead(
                ChannelHandlerContext context, int streamId, Http2Headers headers, int padding, boolean endOfStream) {
            connection.receiveHead(streamId, headDecoder.getHead(), endOfStream);
        }

        @Override
        public void onHeadersRead(
                ChannelHandlerContext context,
                int streamId,
                Http2Headers headers,
                int dependency,
                short weight,
                boolean exclusive,
                int padding,
                boolean endOfStream) {
            onHeadersRead(context, streamId, headers, padding, endOfStream);
        }

        @Override
        public void onRstStreamRead(ChannelHandlerContext context, int streamId, long errorCode) {
            connection.receiveReset(streamId, errorCode);
        }

        @Override
        public void onSettingsRead(ChannelHandlerContext context, Http2Settings settings) {
            connection.sendControlFrame(
                    Http2Frames.writeSettingsAck(context.alloc().ioBuffer()));
            connection.applySettings(settings);
        }

        @Override
        public void onPingRead(ChannelHandlerContext context, long data) {
            connection.sendControlFrame(
                    Http2Frames.writePingAck(data, context.alloc().ioBuffer()));
        }

        @Override
        public void onPingAckRead(ChannelHandlerContext context, long data) {
            connection.receivePingAck();
        }

        @Override
        public void onGoAwayRead(ChannelHandlerContext context, int lastStreamId, long errorCode, ByteBuf debugData) {
            connection.receiveGoAway(lastStreamId, errorCode);
        }
    }
}
