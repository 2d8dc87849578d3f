package io.ltq.fetch.http;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.handler.codec.http2.Http2CodecUtil;
import io.netty.handler.codec.http2.Http2Error;
import io.netty.handler.codec.http2.Http2Flags;
import io.netty.handler.codec.http2.Http2FrameTypes;

/** Writes the few frames (RFC 9113, section 6) that a client needs if it sends only GET requests and {@link TokenGrant}s. */
final class Http2Frames {
    /** The connection's window never slows a server: a blocked stream must not delay the others. */
    static final int WINDOW_BYTES = 1 << 30;

    private static final int MAX_PAYLOAD_BYTES = Http2CodecUtil.DEFAULT_MAX_FRAME_SIZE;
    private static final int SETTING_BYTES = 6;

    private Http2Frames() {}

    static ByteBuf writePreface(ByteBuf output) {
        output.writeBytes(Http2CodecUtil.connectionPrefaceBuf());
        writeFrameHeader(2 * SETTING_BYTES, Http2FrameTypes.SETTINGS, 0, 0, output);
        output.writeShort(Http2CodecUtil.SETTINGS_ENABLE_PUSH).writeInt(0);
        output.writeShort(Http2CodecUtil.SETTINGS_INITIAL_WINDOW_SIZE).writeInt(BodyBuffer.INITIAL_WINDOW_BYTES);
        return writeWindowUpdate(0, WINDOW_BYTES, output);
    }

    static ByteBuf writeSettingsAck(ByteBuf output) {
        return writeFrameHeader(0, Http2FrameTypes.SETTINGS, Http2Flags.ACK, 0, output);
    }

    static ByteBuf writePing(ByteBuf output) {
        return writeFrameHeader(Long.BYTES, Http2FrameTypes.PING, 0, 0, output).writeLong(0);
    }

    static ByteBuf writePingAck(long data, ByteBuf output) {
        return writeFrameHeader(Long.BYTES, Http2FrameTypes.PING, Http2Flags.ACK, 0, output)
                .writeLong(data);
    }

    static ByteBuf writeWindowUpdate(int streamId, int increment, ByteBuf output) {
        return writeFrameHeader(Integer.BYTES, Http2FrameTypes.WINDOW_UPDATE, 0, streamId, output)
                .writeInt(increment);
    }

    static ByteBuf writeCancel(int streamId, ByteBuf output) {
        return writeFrameHeader(Integer.BYTES, Http2FrameTypes.RST_STREAM, 0, streamId, output)
                .writeInt((int) Http2Error.CANCEL.code());
    }

    /** A grant's form is far smaller than the windows that servers keep open, so no flow control is needed. */
    static void writeRequest(Transfer transfer, HpackEncoder encoder, ByteBuf output) {
        boolean isGrant = TokenGrant.isRequestedBy(transfer.exchange.getUrl());
        writeHead(transfer, isGrant ? 0 : Http2Flags.END_STREAM, encoder, output);
        if (isGrant) {
            writeFrameHeader(
                    TokenGrant.FORM.length(), Http2FrameTypes.DATA, Http2Flags.END_STREAM, transfer.streamId, output);
            TokenGrant.writeForm(output);
        }
    }

    /** Writes a HEADERS frame with {@code endFlag}, and CONTINUATION frames if the block does not fit in it. */
    private static void writeHead(Transfer transfer, int endFlag, HpackEncoder encoder, ByteBuf output) {
        int streamId = transfer.streamId;
        int frameStart = output.writerIndex();
        writeFrameHeader(0, Http2FrameTypes.HEADERS, endFlag | Http2Flags.END_HEADERS, streamId, output);
        int blockStart = output.writerIndex();
        encoder.encodeRequest(transfer.exchange.getUrl(), transfer.getHeaderFields(), output);
        int blockLength = output.writerIndex() - blockStart;
        if (blockLength <= MAX_PAYLOAD_BYTES) {
            output.setMedium(frameStart, blockLength);
            return;
        }
        byte[] block = ByteBufUtil.getBytes(output, blockStart, blockLength);
        output.writerIndex(frameStart);
        for (int offset = 0; offset < blockLength; offset += MAX_PAYLOAD_BYTES) {
            int length = Math.min(MAX_PAYLOAD_BYTES, blockLength - offset);
            int flags = (offset == 0 ? endFlag : 0) | (offset + length == blockLength ? Http2Flags.END_HEADERS : 0);
            writeFrameHeader(
                    length,
                    offset == 0 ? Http2FrameTypes.HEADERS : Http2FrameTypes.CONTINUATION,
                    flags,
                    streamId,
                    output);
            output.writeBytes(block, offset, length);
        }
    }

    private static ByteBuf writeFrameHeader(int length, int type, int flags, int streamId, ByteBuf output) {
        return output.writeInt((length << 8) | type).writeByte(flags).writeInt(streamId);
    }
}
