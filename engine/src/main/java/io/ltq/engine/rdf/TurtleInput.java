package io.ltq.engine.rdf;

import java.util.Arrays;
import java.util.HexFormat;

/** A position in a UTF-8 body. Every byte beyond ASCII that becomes part of a term is validated here. */
final class TurtleInput {
    /** What {@link #peekByte} returns past the last byte. */
    static final int END = -1;

    private static final byte[] BYTE_ORDER_MARK = {(byte) 0xEF, (byte) 0xBB, (byte) 0xBF};

    private byte[] bytes = {};
    private int position;

    void resetTo(byte[] body) {
        bytes = body;
        position = Arrays.equals(body, 0, Math.min(body.length, 3), BYTE_ORDER_MARK, 0, 3) ? 3 : 0;
    }

    byte[] getArray() {
        return bytes;
    }

    int getPosition() {
        return position;
    }

    void setPosition(int newPosition) {
        position = newPosition;
    }

    void skipBytes(int count) {
        position += count;
    }

    int peekByte() {
        return peekByte(0);
    }

    int peekByte(int distance) {
        return position + distance < bytes.length ? bytes[position + distance] & 0xFF : END;
    }

    /** Consumes the next byte if it is {@code expected}. */
    boolean acceptByte(char expected) {
        boolean matches = peekByte() == expected;
        if (matches) {
            position++;
        }
        return matches;
    }

    /** Consumes the ASCII text {@code expected} if it is next and no letter follows it. */
    boolean acceptText(String expected) {
        for (int index = 0; index < expected.length(); index++) {
            if (peekByte(index) != expected.charAt(index)) {
                return false;
            }
        }
        boolean isWholeWord = !TurtleCharacters.isAsciiLetter(peekByte(expected.length()));
        if (isWholeWord) {
            position += expected.length();
        }
        return isWholeWord;
    }

    /** Skips white space and comments, and returns the byte after them without consuming it. */
    int peekToken() {
        int index = position;
        while (index < bytes.length) {
            int character = bytes[index] & 0xFF;
            if (character == ' ' || character == '\n' || character == '\t' || character == '\r') {
                index++;
            } else if (character == '#') {
                while (index < bytes.length && bytes[index] != '\n' && bytes[index] != '\r') {
                    index++;
                }
            } else {
                position = index;
                return character;
            }
        }
        position = index;
        return END;
    }

    /** Consumes the next token if it is the character {@code expected}. */
    boolean acceptToken(char expected) {
        return peekToken() == expected && acceptByte(expected);
    }

    void expectToken(char expected) {
        if (!acceptToken(expected)) {
            throw createError("expected '" + expected + "'");
        }
    }

    /** Returns the next code point without consuming it, or {@link #END}. */
    int peekCodePoint() {
        int first = peekByte();
        return first < 0x80 ? first : decodeSequence(first);
    }

    /** Consumes the next code point. */
    void skipCodePoint() {
        position += countUtf8Bytes(peekCodePoint());
    }

    /** Consumes the rest of a UCHAR, from the letter after its backslash, and returns its code point. */
    int readUnicodeEscape() {
        int letter = peekByte();
        if (letter != 'u' && letter != 'U') {
            throw createError("invalid escape sequence");
        }
        position++;
        int codePoint = readHexDigits(letter == 'u' ? 4 : 8);
        if (!isScalarValue(codePoint)) {
            throw createError("the escape sequence is not a Unicode scalar value");
        }
        return codePoint;
    }

    int readHexDigits(int count) {
        int value = 0;
        for (int index = 0; index < count; index++) {
            if (!HexFormat.isHexDigit(peekByte())) {
                throw createError("expected a hexadecimal digit");
            }
            value = (value << 4) | HexFormat.fromHexDigit(bytes[position++]);
        }
        return value;
    }

    ParseAbortedException createError(String problem) {
        int line = 1;
        for (int index = 0; index < Math.min(position, bytes.length); index++) {
            line += bytes[index] == '\n' ? 1 : 0;
        }
        return new ParseAbortedException(new ParseResult.Malformed("line " + line + ": " + problem));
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

    private static boolean isScalarValue(int codePoint) {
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
