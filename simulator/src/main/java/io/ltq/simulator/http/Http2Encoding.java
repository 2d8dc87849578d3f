package io.ltq.simulator.http;

import io.ltq.simulator.content.AsciiBuffer;
import io.netty.buffer.ByteBuf;

/** Frame headers (RFC 9113) and the stateless subset of HPACK (RFC 7541): literals that are neither indexed nor compressed. */
final class Http2Encoding {
    private static final int STATUS_STATIC_TABLE_INDEX = 8;
    private static final int TABLE_SIZE_UPDATE_TO_ZERO = 0x20;
    private static final int NAME_INDEX_PREFIX_MASK = 0x0F;
    private static final int STRING_LENGTH_PREFIX_MASK = 0x7F;

    private Http2Encoding() {}

    static ByteBuf writeFrameHeader(ByteBuf output, int payloadLength, byte type, int flags, int streamId) {
        return output.writeInt((payloadLength << 8) | (type & 0xFF))
                .writeByte(flags)
                .writeInt(streamId);
    }

    /** Sets the length and flags of the frame that starts at {@code frameStart} and ends at the writer index. */
    static void completeFrame(ByteBuf output, int frameStart, int flags) {
        output.setMedium(frameStart, output.writerIndex() - frameStart - 9).setByte(frameStart + 4, flags);
    }

    static void writeEmptyTableSize(ByteBuf output) {
        output.writeByte(TABLE_SIZE_UPDATE_TO_ZERO);
    }

    static void writeStatus(ByteBuf output, AsciiBuffer status) {
        writeString(output.writeByte(STATUS_STATIC_TABLE_INDEX), status.getArray(), status.getLength());
    }

    static void writeHeader(ByteBuf output, ResponseHeader header, AsciiBuffer value) {
        writeInteger(output, NAME_INDEX_PREFIX_MASK, header.staticTableIndex);
        if (header.staticTableIndex == 0) {
            writeString(output, header.nameBytes, header.nameBytes.length);
        }
        writeString(output, value.getArray(), value.getLength());
    }

    private static void writeString(ByteBuf output, byte[] bytes, int length) {
        writeInteger(output, STRING_LENGTH_PREFIX_MASK, length);
        output.writeBytes(bytes, 0, length);
    }

    private static void writeInteger(ByteBuf output, int prefixMask, int value) {
        output.writeByte(Math.min(value, prefixMask));
        if (value >= prefixMask) {
            int remainder = value - prefixMask;
            for (; remainder >= 0x80; remainder >>>= 7) {
                output.writeByte(remainder | 0x80);
            }
            output.writeByte(remainder);
        }
    }
}
