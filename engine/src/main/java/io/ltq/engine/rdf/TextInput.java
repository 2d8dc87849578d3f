package io.ltq.engine.rdf;

import java.util.Arrays;
import java.util.HexFormat;

/** A position in a UTF-8 body. Every byte beyond ASCII that becomes part of a term is validated here. */
public class TextInput {
    /** What {@link #peekByte} returns past the last byte. */
    public static final int END = -1;

    private static final byte[] BYTE_ORDER_MARK = {(byte) 0xEF, (byte) 0xBB, (byte) 0xBF};

    private byte[] bytes = {};
    private int textStart;
    private int end;
    private int position;

    public void resetTo(byte[] body) {
        resetTo(body, 0, body.length);
    }

    /** Begins the body {@code array[bodyStart, bodyEnd)}. Positions are indexes in {@code array}. */
    void resetTo(byte[] array, int bodyStart, int bodyEnd) {
        int markEnd = Math.min(bodyEnd, bodyStart + BYTE_ORDER_MARK.length);
        bytes = array;
        textStart = Arrays.equals(array, bodyStart, markEnd, BYTE_ORDER_MARK, 0, BYTE_ORDER_MARK.length)
                ? markEnd
                : bodyStart;
        end = bodyEnd;
        position = textStart;
    }

    int getEnd() {
        return end;
    }

    public byte[] getArray() {
        return bytes;
    }

    public int getPosition() {
        return position;
    }

    public void setPosition(int newPosition) {
        position = newPosition;
    }

    public void skipBytes(int count) {
        position += count;
    }

    public int peekByte() {
        return peekByte(0);
    }

    public int peekByte(int distance) {
        return position + distance < end ? bytes[position + distance] & 0xFF : END;
    }

    /** Consumes the next byte if it is {@code expected}. */
    public boolean acceptByte(char expected) {
        boolean matches = peekByte() == expected;
        if (matches) {
            position++;
        }
        return matches;
    }

    /** Returns the next code point without consuming it, or {@link #END}. */
    int peekCodePoint() {
        int first = peekByte();
        return first < 0x80 ? first : decodeSequence(first);
    }

    /** Consumes the next code point. */
    public void skipCodePoint() {
        position += countUtf8Bytes(peekCodePoint());
    }

    public int readHexDigits(int count) {
        int value = 0;
        for (int index = 0; index < count; index++) {
            if (!HexFormat.isHexDigit(peekByte())) {
                throw createError("expected a hexadecimal digit");
            }
            value = (value << 4) | HexFormat.fromHexDigit(bytes[position++]);
        }
        return value;
    }

    /** Returns a syntax error at the current position. */
    public ParseAbortedException createError(String problem) {
        return ParseAbortedException.ofSyntaxError(describePosition() + ": " + problem);
    }

    /** Returns the current line and column, counted from 1 and in code points. */
    public String describePosition() {
        int line = 1;
        int column = 1;
        for (int index = textStart; index < Math.min(position, end); index++) {
            if (bytes[index] == '\n') {
                line++;
                column = 1;
            } else if ((bytes[index] & 0xC0) != 0x80) {
                column++;
            }
        }
        return "line " + line + ", column " + column;
    }

    private int decodeSequence(int first) {
        int length = Integer.numberOfLeadingZeros(~first << 24);
        int codePoint = first & (0x7F >> length);
        boolean valid = length >= 2 && length <= 4;
        for (int index = 1; valid && index < length; index++) {
            valid = (peekByte(index) & 0xC0) == 0x80;
            codePoint = (codePoint << 6) | (peekByte(index) & 0x3F);
        }
        if (!valid || !isScalarValue(codePoint) || countUtf8Bytes(codePoint) != length) {
            throw createError("invalid UTF-8");
        }
        return codePoint;
    }

    static boolean isScalarValue(int codePoint) {
        return Character.isValidCodePoint(codePoint)
                && (codePoint < Character.MIN_SURROGATE || codePoint > Character.MAX_SURROGATE);
    }

    private static int countUtf8Bytes(int codePoint) {
        if (codePoint < 0x800) {
            return codePoint < 0x80 ? 1 : 2;
        }
        return codePoint < 0x10000 ? 3 : 4;
    }
}
