package io.ltq.simulator.http;

import static io.ltq.simulator.http.Http2Encoding.writeFrameHeader;

import io.ltq.simulator.content.AsciiBuffer;
import io.netty.channel.Channel;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http2.Http2CodecUtil;
import io.netty.handler.codec.http2.Http2Error;
import io.netty.handler.codec.http2.Http2Flags;
import io.netty.handler.codec.http2.Http2FrameTypes;
import io.netty.handler.codec.http2.Http2Headers;
import io.netty.handler.codec.http2.Http2Settings;
import io.netty.util.AsciiString;
import it.unimi.dsi.fastutil.ints.Int2IntMap;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.util.Objects;

/**
 * The server side of HTTP/2 for requests without a body. The whole state of a stream is its send window, and frames are
 * written directly into the output buffer, so a response allocates nothing.
 */
final class Http2Connection extends PodConnection {
    private static final int MAX_CONCURRENT_STREAMS = 65_536;
    private static final AsciiString DPOP_HEADER = AsciiString.cached("dpop");

    private final Int2IntOpenHashMap windowsByOpenStream = new Int2IntOpenHashMap();
    private int connectionWindow = Http2CodecUtil.DEFAULT_WINDOW_SIZE;
    private int initialStreamWindow = Http2CodecUtil.DEFAULT_WINDOW_SIZE;
    private int lastStreamId;
    private boolean isTableSizeUpdateDue;

    Http2Connection(Channel channel, PodEventLoop loop, int originIndex) {
        super(channel, loop, originIndex);
    }

    void sendPreface() {
        writeFrameHeader(getOutput(), 6, Http2FrameTypes.SETTINGS, 0, 0)
                .writeChar(Http2CodecUtil.SETTINGS_MAX_CONCURRENT_STREAMS)
                .writeInt(MAX_CONCURRENT_STREAMS);
        flushOutput();
    }

    void openStream(int streamId, Http2Headers headers, long arrivalMicros) {
        if (streamId <= lastStreamId) {
            return; // Trailers.
        }
        lastStreamId = streamId;
        if (windowsByOpenStream.size() >= MAX_CONCURRENT_STREAMS) {
            writeReset(streamId, Http2Error.REFUSED_STREAM);
            return;
        }
        windowsByOpenStream.put(streamId, initialStreamWindow);
        request.isGet = HttpMethod.GET.asciiName().contentEquals(headers.method());
        request.path = Objects.requireNonNullElse(headers.path(), "");
        request.authority = headers.authority();
        request.authorization = headers.get(HttpHeaderNames.AUTHORIZATION);
        request.dpopProof = headers.get(DPOP_HEADER);
        request.ifNoneMatch = headers.get(HttpHeaderNames.IF_NONE_MATCH);
        dispatchRequest(streamId, arrivalMicros);
    }

    void removeStream(int streamId) {
        windowsByOpenStream.remove(streamId);
    }

    void applySettings(Http2Settings settings) {
        isTableSizeUpdateDue |= settings.headerTableSize() != null;
        Integer newWindow = settings.initialWindowSize();
        if (newWindow != null) {
            for (Int2IntMap.Entry stream : windowsByOpenStream.int2IntEntrySet()) {
                stream.setValue(stream.getIntValue() - initialStreamWindow + newWindow);
            }
            initialStreamWindow = newWindow;
        }
        writeFrameHeader(getOutput(), 0, Http2FrameTypes.SETTINGS, Http2Flags.ACK, 0);
    }

    void acknowledgePing(long data) {
        writeFrameHeader(getOutput(), 8, Http2FrameTypes.PING, Http2Flags.ACK, 0)
                .writeLong(data);
    }

    void increaseWindow(int streamId, int increment) {
        if (streamId == Http2CodecUtil.CONNECTION_STREAM_ID) {
            connectionWindow += increment;
        } else if (windowsByOpenStream.containsKey(streamId)) {
            windowsByOpenStream.addTo(streamId, increment);
        }
    }

    @Override
    boolean isHttp2() {
        return true;
    }

    @Override
    boolean isStreamOpen(int streamId) {
        return windowsByOpenStream.containsKey(streamId) && channel.isActive();
    }

    @Override
    void beginHeaders(int streamId, AsciiBuffer status) {
        headerBlock.clear();
        if (isTableSizeUpdateDue) {
            isTableSizeUpdateDue = false;
            Http2Encoding.appendEmptyTableSize(headerBlock);
        }
        Http2Encoding.appendStatus(headerBlock, status);
    }

    @Override
    void writeHeader(ResponseHeader header, AsciiBuffer value) {
        Http2Encoding.appendHeader(headerBlock, header, value);
    }

    @Override
    void endHeaders(int streamId, boolean endsStream) {
        int flags = Http2Flags.END_HEADERS | (endsStream ? Http2Flags.END_STREAM : 0);
        writeFrameHeader(getOutput(), headerBlock.getLength(), Http2FrameTypes.HEADERS, flags, streamId)
                .writeBytes(headerBlock.getArray(), 0, headerBlock.getLength());
        if (endsStream) {
            removeStream(streamId);
        }
    }

    @Override
    int writeBody(int streamId, byte[] body, int offset, int length, boolean isLast) {
        int window = Math.min(connectionWindow, windowsByOpenStream.get(streamId));
        int byteCount = Math.max(0, Math.min(length, window));
        boolean endsStream = isLast && byteCount == length;
        for (int start = 0; start < byteCount; start += Http2CodecUtil.DEFAULT_MAX_FRAME_SIZE) {
            int frameLength = Math.min(byteCount - start, Http2CodecUtil.DEFAULT_MAX_FRAME_SIZE);
            int flags = endsStream && start + frameLength == byteCount ? Http2Flags.END_STREAM : 0;
            writeFrameHeader(getOutput(), frameLength, Http2FrameTypes.DATA, flags, streamId)
                    .writeBytes(body, offset + start, frameLength);
        }
        connectionWindow -= byteCount;
        if (endsStream) {
            removeStream(streamId);
        } else {
            windowsByOpenStream.addTo(streamId, -byteCount);
        }
        return byteCount;
    }

    @Override
    void resetStream(int streamId) {
        removeStream(streamId);
        writeReset(streamId, Http2Error.INTERNAL_ERROR);
    }

    @Override
    void closeIfIdle() {
        if (windowsByOpenStream.isEmpty()) {
            writeFrameHeader(getOutput(), 8, Http2FrameTypes.GO_AWAY, 0, 0)
                    .writeInt(lastStreamId)
                    .writeInt((int) Http2Error.NO_ERROR.code());
            flushOutput();
            channel.close();
        }
    }

    private void writeReset(int streamId, Http2Error error) {
        writeFrameHeader(getOutput(), 4, Http2FrameTypes.RST_STREAM, 0, streamId)
                .writeInt((int) error.code());
    }
}
