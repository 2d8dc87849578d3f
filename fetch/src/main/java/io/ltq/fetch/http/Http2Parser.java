package io.ltq.fetch.http;

import static io.netty.handler.codec.http2.Http2CodecUtil.DEFAULT_MAX_FRAME_SIZE;
import static io.netty.handler.codec.http2.Http2CodecUtil.FRAME_HEADER_LENGTH;

import io.netty.handler.codec.http2.Http2Flags;
import io.netty.handler.codec.http2.Http2FrameTypes;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.io.ByteArrayOutputStream;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.net.ProtocolException;
import java.nio.ByteOrder;
import org.jspecify.annotations.Nullable;

/** Parses a server's frames (RFC 9113, section 6). A client that sends no bodies can ignore WINDOW_UPDATE and PRIORITY. */
final class Http2Parser extends ResponseParser {
    interface Listener {
        /** Announces the streams for which {@link #onHead} or {@link #onReset} is about to be called. */
        void prefetchStreams(IntArrayList streamIds);

        void onHead(int streamId, ResponseHead head, boolean endOfStream);

        /** {@code paddingBytes} count against the flow-control windows too. */
        void onData(int streamId, byte[] bytes, int start, int count, int paddingBytes, boolean endOfStream);

        void onReset(int streamId, long errorCode);

        void onSetting(int identifier, long value);

        void onSettingsEnd();

        void onPing(long data, boolean isAcknowledgement);

        void onGoAway(int lastStreamId, long errorCode);
    }

    private static final VarHandle INT = MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.BIG_ENDIAN);
    private static final int TYPE_OFFSET = 3;
    private static final int FLAGS_OFFSET = 4;
    private static final int STREAM_ID_OFFSET = 5;
    private static final int PRIORITY_BYTES = 5;
    private static final int SETTING_BYTES = 6;

    private final Listener listener;
    private final HpackDecoder decoder;
    private final IntArrayList answeredStreamIds = new IntArrayList();

    /** The header block that CONTINUATION frames must complete, if there is one. */
    private @Nullable ByteArrayOutputStream partialBlock;

    private int blockStreamId;
    private boolean blockEndsStream;

    Http2Parser(ParserBuffers buffers, Listener listener) {
        super(buffers);
        this.listener = listener;
        decoder = new HpackDecoder(buffers);
    }

    @Override
    int parseBytes(byte[] bytes, int repeatedCount, int end) throws ProtocolException {
        int wholeEnd = scanFrames(bytes, end);
        listener.prefetchStreams(answeredStreamIds);
        for (int start = 0; start < wholeEnd; start += FRAME_HEADER_LENGTH + getPayloadLength(bytes, start)) {
            parseFrame(bytes, start);
        }
        if (wholeEnd + FRAME_HEADER_LENGTH <= end && getPayloadLength(bytes, wholeEnd) > DEFAULT_MAX_FRAME_SIZE) {
            throw new ProtocolException("a frame exceeds " + DEFAULT_MAX_FRAME_SIZE + " bytes");
        }
        return wholeEnd;
    }

    /** Returns the end of the whole frames of valid length, and lists the streams of their HEADERS and RST_STREAM frames. */
    private int scanFrames(byte[] bytes, int end) {
        answeredStreamIds.clear();
        int start = 0;
        while (start + FRAME_HEADER_LENGTH <= end
                && getPayloadLength(bytes, start)
                        <= Math.min(DEFAULT_MAX_FRAME_SIZE, end - start - FRAME_HEADER_LENGTH)) {
            byte type = bytes[start + TYPE_OFFSET];
            if (type == Http2FrameTypes.HEADERS || type == Http2FrameTypes.RST_STREAM) {
                answeredStreamIds.add(getStreamId(bytes, start + STREAM_ID_OFFSET));
            }
            start += FRAME_HEADER_LENGTH + getPayloadLength(bytes, start);
        }
        return start;
    }

    private void parseFrame(byte[] bytes, int frameStart) throws ProtocolException {
        byte type = bytes[frameStart + TYPE_OFFSET];
        int flags = bytes[frameStart + FLAGS_OFFSET];
        int streamId = getStreamId(bytes, frameStart + STREAM_ID_OFFSET);
        int start = frameStart + FRAME_HEADER_LENGTH;
        int length = getPayloadLength(bytes, frameStart);
        requireValid((partialBlock != null) == (type == Http2FrameTypes.CONTINUATION), "CONTINUATION");
        switch (type) {
            case Http2FrameTypes.DATA, Http2FrameTypes.HEADERS -> {
                int lengthFieldBytes = (flags & Http2Flags.PADDED) == 0 ? 0 : 1;
                int paddingBytes = lengthFieldBytes == 0 || length == 0 ? lengthFieldBytes : 1 + (bytes[start] & 0xff);
                requireValid(streamId != 0 && paddingBytes <= length, "DATA or HEADERS");
                int count = length - paddingBytes;
                boolean endOfStream = (flags & Http2Flags.END_STREAM) != 0;
                if (type == Http2FrameTypes.DATA) {
                    listener.onData(streamId, bytes, start + lengthFieldBytes, count, paddingBytes, endOfStream);
                } else {
                    int priorityBytes = (flags & Http2Flags.PRIORITY) == 0 ? 0 : PRIORITY_BYTES;
                    requireValid(priorityBytes <= count, "HEADERS");
                    blockStreamId = streamId;
                    blockEndsStream = endOfStream;
                    parseFragment(bytes, start + lengthFieldBytes + priorityBytes, count - priorityBytes, flags);
                }
            }
            case Http2FrameTypes.CONTINUATION -> {
                requireValid(streamId == blockStreamId, "CONTINUATION");
                parseFragment(bytes, start, length, flags);
            }
            case Http2FrameTypes.RST_STREAM -> {
                requireValid(streamId != 0 && length == Integer.BYTES, "RST_STREAM");
                listener.onReset(streamId, getUnsignedInt(bytes, start));
            }
            case Http2FrameTypes.SETTINGS -> {
                requireValid(streamId == 0 && length % SETTING_BYTES == 0, "SETTINGS");
                if ((flags & Http2Flags.ACK) == 0) {
                    for (int index = start; index < start + length; index += SETTING_BYTES) {
                        listener.onSetting(
                                (int) INT.get(bytes, index) >>> 16, getUnsignedInt(bytes, index + Short.BYTES));
                    }
                    listener.onSettingsEnd();
                }
            }
            case Http2FrameTypes.PING -> {
                requireValid(streamId == 0 && length == Long.BYTES, "PING");
                long data =
                        (getUnsignedInt(bytes, start) << Integer.SIZE) | getUnsignedInt(bytes, start + Integer.BYTES);
                listener.onPing(data, (flags & Http2Flags.ACK) != 0);
            }
            case Http2FrameTypes.GO_AWAY -> {
                requireValid(streamId == 0 && length >= 2 * Integer.BYTES, "GOAWAY");
                listener.onGoAway(getStreamId(bytes, start), getUnsignedInt(bytes, start + Integer.BYTES));
            }
            default -> requireValid(type != Http2FrameTypes.PUSH_PROMISE, "PUSH_PROMISE");
        }
    }

    private void parseFragment(byte[] bytes, int start, int count, int flags) throws ProtocolException {
        boolean isLast = (flags & Http2Flags.END_HEADERS) != 0;
        if (isLast && partialBlock == null) {
            listener.onHead(blockStreamId, decoder.decodeBlock(bytes, start, start + count), blockEndsStream);
            return;
        }
        ByteArrayOutputStream block = partialBlock == null ? new ByteArrayOutputStream() : partialBlock;
        if (block.size() + count > MAX_HEAD_BYTES) {
            throw new ProtocolException("the head exceeds " + MAX_HEAD_BYTES + " bytes");
        }
        block.write(bytes, start, count);
        partialBlock = isLast ? null : block;
        if (isLast) {
            listener.onHead(blockStreamId, decoder.decodeBlock(block.toByteArray(), 0, block.size()), blockEndsStream);
        }
    }

    private static void requireValid(boolean valid, String frameType) throws ProtocolException {
        if (!valid) {
            throw new ProtocolException("a " + frameType + " frame is invalid or out of order");
        }
    }

    private static int getPayloadLength(byte[] bytes, int frameStart) {
        return (int) INT.get(bytes, frameStart) >>> Byte.SIZE;
    }

    private static int getStreamId(byte[] bytes, int index) {
        return (int) INT.get(bytes, index) & Integer.MAX_VALUE;
    }

    private static long getUnsignedInt(byte[] bytes, int index) {
        return Integer.toUnsignedLong((int) INT.get(bytes, index));
    }
}
