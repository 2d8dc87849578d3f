package io.ltq.engine.rdf;

import static io.ltq.engine.rdf.Vocabulary.XSD_BOOLEAN;
import static io.ltq.engine.rdf.Vocabulary.XSD_DECIMAL;
import static io.ltq.engine.rdf.Vocabulary.XSD_DOUBLE;
import static io.ltq.engine.rdf.Vocabulary.XSD_INTEGER;
import static io.ltq.engine.rdf.Vocabulary.XSD_STRING;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;
import org.apache.jena.langtagx.LangTagX;

/** Reads the strings, numbers and booleans of Turtle, and appends each as an encoded literal. */
final class TurtleLiteralScanner {
    private static final String ESCAPE_LETTERS = "tbnrf\"'\\";
    private static final String ESCAPED_CHARACTERS = "\t\b\n\r\f\"'\\";

    private final TurtleInput input;
    private final TermBuffer terms;
    private final TurtleNameScanner names;

    TurtleLiteralScanner(TurtleInput input, TermBuffer terms, TurtleNameScanner names) {
        this.input = input;
        this.terms = terms;
        this.names = names;
    }

    /** Reads a string in any of the four quote styles, with its language tag or datatype. */
    void readQuotedLiteral() {
        terms.appendByte(TermEncoding.LITERAL);
        readString();
        if (input.acceptToken('@')) {
            readLanguageTag();
        } else if (input.peekByte() == '^' && input.peekByte(1) == '^') {
            input.skipBytes(2);
            readDatatype();
        }
    }

    /** Reads {@code true} or {@code false} if one is next. */
    boolean acceptBoolean() {
        int start = input.getPosition();
        boolean isBoolean = names.acceptKeyword("true", false) || names.acceptKeyword("false", false);
        if (isBoolean) {
            appendUnquotedLiteral(start, XSD_BOOLEAN);
        }
        return isBoolean;
    }

    void readNumber() {
        int start = input.getPosition();
        input.skipBytes(isSign(input.peekByte()) ? 1 : 0);
        boolean hasDigits = skipDigits();
        byte[] datatype = XSD_INTEGER;
        // Any other dot ends the statement.
        if (input.peekByte() == '.'
                && (TurtleCharacters.isDigit(input.peekByte(1)) || (hasDigits && isExponentAt(1)))) {
            input.skipBytes(1);
            hasDigits |= skipDigits();
            datatype = XSD_DECIMAL;
        }
        if (!hasDigits) {
            throw input.createError("expected a number");
        }
        if (isExponentAt(0)) {
            input.skipBytes(2);
            skipDigits();
            datatype = XSD_DOUBLE;
        }
        appendUnquotedLiteral(start, datatype);
    }

    private void readString() {
        int quote = input.peekByte();
        boolean isLong = isTripleQuote(quote);
        int delimiterLength = isLong ? 3 : 1;
        input.skipBytes(delimiterLength);
        int copyStart = input.getPosition();
        while (true) {
            int character = skipPlainText(quote);
            if (character == quote && (!isLong || isTripleQuote(quote))) {
                break;
            }
            if (character == TurtleInput.END || (!isLong && (character == '\n' || character == '\r'))) {
                throw input.createError("unterminated string");
            }
            if (character == '\\') {
                terms.appendRange(input.getArray(), copyStart, input.getPosition());
                readEscape();
                copyStart = input.getPosition();
            } else {
                input.skipCodePoint();
            }
        }
        terms.appendRange(input.getArray(), copyStart, input.getPosition());
        input.skipBytes(delimiterLength);
    }

    /** Consumes printable ASCII other than {@code quote} and the backslash, and returns the byte after it. */
    private int skipPlainText(int quote) {
        int textEnd = ByteSearch.findPlainTextEnd(input.getArray(), input.getPosition(), quote);
        input.setPosition(Math.min(textEnd, input.getEnd()));
        return input.peekByte();
    }

    private boolean isTripleQuote(int quote) {
        return input.peekByte(1) == quote && input.peekByte(2) == quote;
    }

    private void readEscape() {
        input.skipBytes(1);
        int escapeIndex = ESCAPE_LETTERS.indexOf(input.peekByte());
        if (escapeIndex < 0) {
            terms.appendCodePoint(input.readUnicodeEscape());
        } else {
            terms.appendByte(ESCAPED_CHARACTERS.charAt(escapeIndex));
            input.skipBytes(1);
        }
    }

    private void readLanguageTag() {
        int start = input.getPosition();
        boolean isFirstSubtag = true;
        boolean needsCaseConversion = false;
        do {
            int subtagStart = input.getPosition();
            while (TurtleCharacters.isAsciiLetter(input.peekByte())
                    || (!isFirstSubtag && TurtleCharacters.isDigit(input.peekByte()))) {
                needsCaseConversion |= !isFirstSubtag || input.peekByte() < 'a';
                input.skipBytes(1);
            }
            if (input.getPosition() == subtagStart) {
                throw input.createError("invalid language tag");
            }
            isFirstSubtag = false;
        } while (input.acceptByte('-'));
        terms.appendByte(TermEncoding.LANGUAGE);
        if (needsCaseConversion) {
            String tag = new String(input.getArray(), start, input.getPosition() - start, UTF_8);
            terms.appendBytes(LangTagX.formatLanguageTag(tag).getBytes(UTF_8));
        } else {
            terms.appendRange(input.getArray(), start, input.getPosition());
        }
    }

    private void readDatatype() {
        int lexicalEnd = terms.getSize();
        terms.appendByte(TermEncoding.DATATYPE);
        names.readIri();
        if (Arrays.equals(terms.getArray(), lexicalEnd + 1, terms.getSize(), XSD_STRING, 0, XSD_STRING.length)) {
            terms.truncateTo(lexicalEnd);
        }
    }

    private void appendUnquotedLiteral(int start, byte[] datatype) {
        terms.appendByte(TermEncoding.LITERAL);
        terms.appendRange(input.getArray(), start, input.getPosition());
        terms.appendByte(TermEncoding.DATATYPE);
        terms.appendBytes(datatype);
    }

    private boolean skipDigits() {
        int start = input.getPosition();
        while (TurtleCharacters.isDigit(input.peekByte())) {
            input.skipBytes(1);
        }
        return input.getPosition() > start;
    }

    private boolean isExponentAt(int distance) {
        int digitDistance = distance + (isSign(input.peekByte(distance + 1)) ? 2 : 1);
        return (input.peekByte(distance) | 0x20) == 'e' && TurtleCharacters.isDigit(input.peekByte(digitDistance));
    }

    private static boolean isSign(int character) {
        return character == '+' || character == '-';
    }
}
