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

    static void appendEmptyTableSize(AsciiBuffer block) {
        block.appendByte(TABLE_SIZE_UPDATE_TO_ZERO);
    }

    static void appendStatus(AsciiBuffer block, AsciiBuffer status) {
        appendString(block.appendByte(STATUS_STATIC_TABLE_INDEX), status.getArray(), status.getLength());
    }

    static void appendHeader(AsciiBuffer block, ResponseHeader header, AsciiBuffer value) {
        appendInteger(block, NAME_INDEX_PREFIX_MASK, header.staticTableIndex);
        if (header.staticTableIndex == 0) {
            appendString(block, header.nameBytes, header.nameBytes.length);
        }
        appendString(block, value.getArray(), value.getLength());
    }

    private static void appendString(AsciiBuffer block, byte[] bytes, int length) {
        appendInteger(block, STRING_LENGTH_PREFIX_MASK, length);
        block.appendBytes(bytes, length);
    }

    private static void appendInteger(AsciiBuffer block, int prefixMask, int value) {
        block.appendByte(Math.min(value, prefixMask));
        if (value >= prefixMask) {
            int remainder = value - prefixMask;
            for (; remainder >= 0x80; remainder >>>= 7) {
                block.appendByte(remainder | 0x80);
            }
            block.appendByte(remainder);
        }
    }
}
