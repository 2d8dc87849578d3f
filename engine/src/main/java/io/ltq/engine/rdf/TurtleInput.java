package io.ltq.engine.rdf;

/** Adds the tokens, comments and escapes of Turtle to a position in a body. */
final class TurtleInput extends TextInput {
    /** Consumes the ASCII text {@code expected} if it is next and no letter follows it. */
    boolean acceptText(String expected) {
        for (int index = 0; index < expected.length(); index++) {
            if (peekByte(index) != expected.charAt(index)) {
                return false;
            }
        }
        boolean isWholeWord = !TurtleCharacters.isAsciiLetter(peekByte(expected.length()));
        if (isWholeWord) {
            skipBytes(expected.length());
        }
        return isWholeWord;
    }

    /** Skips white space and comments, and returns the byte after them without consuming it. */
    int peekToken() {
        int character = peekByte();
        return character > '#' ? character : skipIndentation();
    }

    /** Skips the usual white space, a line feed and a few spaces, without a loop. */
    private int skipIndentation() {
        byte[] bytes = getArray();
        int index = getPosition();
        if (index + 1 + Long.BYTES < getEnd()) {
            index += bytes[index] == '\n' ? 1 : 0;
            index += ByteSearch.countSpaces(bytes, index);
            int character = bytes[index] & 0xFF;
            if (character > ' ' && character != '#') {
                setPosition(index);
                return character;
            }
        }
        return skipWhiteSpace(bytes, index);
    }

    private int skipWhiteSpace(byte[] bytes, int start) {
        int index = start;
        while (index < getEnd()) {
            int character = bytes[index] & 0xFF;
            if (character == ' ' || character == '\n' || character == '\t' || character == '\r') {
                index++;
            } else if (character == '#') {
                while (index < getEnd() && bytes[index] != '\n' && bytes[index] != '\r') {
                    index++;
                }
            } else {
                setPosition(index);
                return character;
            }
        }
        setPosition(index);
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

    /** Consumes the rest of a UCHAR, from the letter after its backslash, and returns its code point. */
    int readUnicodeEscape() {
        int letter = peekByte();
        if (letter != 'u' && letter != 'U') {
            throw createError("invalid escape sequence");
        }
        skipBytes(1);
        int codePoint = readHexDigits(letter == 'u' ? 4 : 8);
        if (!isScalarValue(codePoint)) {
            throw createError("the escape sequence is not a Unicode scalar value");
        }
        return codePoint;
    }
}
