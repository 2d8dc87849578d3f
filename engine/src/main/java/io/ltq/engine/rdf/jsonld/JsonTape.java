package io.ltq.engine.rdf.jsonld;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectReader;
import com.fasterxml.jackson.databind.json.JsonMapper;
import io.ltq.engine.rdf.ByteSearch;
import io.ltq.engine.rdf.ParseAbortedException;
import io.ltq.engine.rdf.ParseResult;
import io.ltq.engine.rdf.TermBuffer;
import io.ltq.engine.rdf.TextInput;
import io.ltq.engine.rdf.TripleCollector;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.io.IOException;
import java.util.Arrays;

/**
 * A validated JSON text as a flat list of tokens that point into its bytes. JSON-LD needs random access, because
 * {@code @context}, {@code @type} and {@code @id} may follow the members that they affect.
 *
 * <p>A token is a value or a key, numbered in document order from {@link #ROOT}; the value of key {@code n} is token
 * {@code n + 1}. It takes two integers: its position in the body, and its end. The end of an array or object is the next
 * token after it, and that of a string with escapes is the complement of its index among the decoded strings.
 * Confined to one thread.
 */
final class JsonTape {
    static final int ROOT = 0;
    static final int NO_TOKEN = -1;

    private static final int MAX_TOKENS = 1 << 22;
    private static final int INITIAL_TOKENS = 256;
    /** Converting a number takes time that is quadratic in its digits and its exponent. */
    private static final int MAX_NUMBER_LENGTH = 1_000;

    private static final int MAX_EXPONENT = 1_000;
    private static final int TREE_BYTES_PER_TOKEN = 80;
    private static final byte[] CONTEXT_KEY = Keyword.CONTEXT.text.getBytes(UTF_8);
    private static final String ESCAPE_LETTERS = "tbnrf\"/\\";
    private static final String ESCAPED_CHARACTERS = "\t\b\n\r\f\"/\\";
    private static final ObjectReader TREE_READER =
            new JsonMapper().reader().without(DeserializationFeature.FAIL_ON_TRAILING_TOKENS);

    private final TripleCollector collector;
    private final TextInput input = new TextInput();
    private final TermBuffer decodedBytes = new TermBuffer();
    /** Decoded string {@code n} lies between elements {@code n} and {@code n + 1}. */
    private final IntArrayList decodedBounds = IntArrayList.of(0);

    private byte[] body = {};
    private int[] fields = new int[2 * INITIAL_TOKENS];
    private int tokenCount;

    JsonTape(TripleCollector collector) {
        this.collector = collector;
    }

    /** Replaces the tokens with those of {@code newBody}. */
    void scanBody(byte[] newBody) {
        body = newBody;
        input.resetTo(body);
        tokenCount = 0;
        decodedBytes.truncateTo(0);
        decodedBounds.size(1);
        int end = skipWhitespace(scanValue(input.getPosition(), 0));
        if (end < body.length) {
            throw createErrorAt(end, "content follows the JSON value");
        }
    }

    boolean isObject(int token) {
        return getFirstByte(token) == '{';
    }

    boolean isArray(int token) {
        return getFirstByte(token) == '[';
    }

    boolean isContainer(int token) {
        return (getFirstByte(token) | 0x20) == '{';
    }

    boolean isString(int token) {
        return getFirstByte(token) == '"';
    }

    boolean isNull(int token) {
        return getFirstByte(token) == 'n';
    }

    boolean isBoolean(int token) {
        return getFirstByte(token) == 't' || getFirstByte(token) == 'f';
    }

    /** Returns the token after {@code token} and its contents. */
    int skipToken(int token) {
        return isContainer(token) ? fields[2 * token + 1] : token + 1;
    }

    /** Returns the key after {@code key} and its value. */
    int skipMember(int key) {
        return skipToken(key + 1);
    }

    /** Returns the first element of an array, or any other value itself. Either way {@link #skipToken} is the bound. */
    int getFirstItem(int token) {
        return isArray(token) ? token + 1 : token;
    }

    /** Returns the array that holds the text of a scalar or key from {@link #getStart} to {@link #getEnd}. */
    byte[] getArray(int token) {
        return fields[2 * token + 1] < 0 ? decodedBytes.getArray() : body;
    }

    int getStart(int token) {
        int end = fields[2 * token + 1];
        return end < 0 ? decodedBounds.getInt(~end) : fields[2 * token] + (isString(token) ? 1 : 0);
    }

    int getEnd(int token) {
        int end = fields[2 * token + 1];
        return end < 0 ? decodedBounds.getInt(~end + 1) : end;
    }

    byte[] copyText(int token) {
        return Arrays.copyOfRange(getArray(token), getStart(token), getEnd(token));
    }

    /** Returns the meaning of a key or string under {@code context}. */
    TermDefinition findKey(ActiveContext context, int token) {
        return context.findKey(getArray(token), getStart(token), getEnd(token));
    }

    /** Returns the value of the {@code @context} member of {@code token}, or {@link #NO_TOKEN}. */
    int findContext(int token) {
        int context = NO_TOKEN;
        for (int key = token + 1; isObject(token) && key < skipToken(token); key = skipMember(key)) {
            if (Arrays.equals(getArray(key), getStart(key), getEnd(key), CONTEXT_KEY, 0, CONTEXT_KEY.length)) {
                context = key + 1;
            }
        }
        return context;
    }

    /** Returns the source of a value, with the punctuation up to the next token. */
    JsonSource getSource(int token) {
        int next = skipToken(token);
        return new JsonSource(body, fields[2 * token], next < tokenCount ? fields[2 * next] : body.length);
    }

    /** Builds the tree of a value, which is charged as work and as memory. */
    JsonNode readTree(int token) {
        JsonSource source = getSource(token);
        collector.chargeWork(getTreeBytes(token));
        collector.reserveMemory(getTreeBytes(token));
        try {
            // Jackson allows no punctuation after a number.
            boolean isDelimited = isContainer(token) || isString(token);
            int length = isDelimited ? source.getLength() : getEnd(token) - source.start();
            return TREE_READER.readTree(body, source.start(), length);
        } catch (IOException e) {
            throw new ParseAbortedException(new ParseResult.TooLarge(
                    describePosition(token) + ": a key or string of a context or JSON literal is too long"));
        }
    }

    long getTreeBytes(int token) {
        return (long) TREE_BYTES_PER_TOKEN * (skipToken(token) - token)
                + 3L * getSource(token).getLength();
    }

    String describePosition(int token) {
        input.setPosition(fields[2 * token]);
        return input.describePosition();
    }

    ParseAbortedException createError(int token, String problem) {
        return createErrorAt(fields[2 * token], problem);
    }

    private int getFirstByte(int token) {
        return body[fields[2 * token]];
    }

    /** Scans the value at or after {@code position}, and returns the position after it. */
    private int scanValue(int position, int depth) {
        int start = skipWhitespace(position);
        int first = peekByte(start);
        if (first == '"') {
            return scanString(start);
        }
        if (first == '{' || first == '[') {
            return scanContainer(start, depth + 1);
        }
        int end = switch (first) {
            case 't' -> skipWord(start, "true");
            case 'f' -> skipWord(start, "false");
            case 'n' -> skipWord(start, "null");
            default -> skipNumber(start);
        };
        addToken(start, end);
        return end;
    }

    private int scanContainer(int start, int depth) {
        TripleCollector.checkNestingDepth(depth);
        boolean isObject = body[start] == '{';
        char closingByte = isObject ? '}' : ']';
        int token = addToken(start, 0);
        int position = skipWhitespace(start + 1);
        if (peekByte(position) != closingByte) {
            position = skipWhitespace(scanValue(isObject ? scanKey(position) : position, depth));
            while (peekByte(position) == ',') {
                position = skipWhitespace(scanValue(isObject ? scanKey(position + 1) : position + 1, depth));
            }
            if (peekByte(position) != closingByte) {
                throw createErrorAt(position, "expected ',' or '" + closingByte + "'");
            }
        }
        fields[2 * token + 1] = tokenCount;
        return position + 1;
    }

    /** Scans a key and its colon. */
    private int scanKey(int position) {
        int start = skipWhitespace(position);
        if (peekByte(start) != '"') {
            throw createErrorAt(start, "expected a key in double quotes");
        }
        int colon = skipWhitespace(scanString(start));
        if (peekByte(colon) != ':') {
            throw createErrorAt(colon, "expected ':'");
        }
        return colon + 1;
    }

    private int scanString(int start) {
        int end = ByteSearch.findPlainTextEnd(body, start + 1, '"');
        if (peekByte(end) == '"') {
            addToken(start, end);
            return end + 1;
        }
        int copyStart = start + 1;
        for (input.setPosition(end); input.peekByte() != '"'; input.setPosition(end)) {
            if (input.peekByte() == '\\') {
                decodedBytes.appendRange(body, copyStart, end);
                decodeEscape();
                copyStart = input.getPosition();
            } else if (input.peekByte() < ' ') {
                throw input.createError("unterminated string, or a control character in it");
            } else {
                input.skipCodePoint();
            }
            end = ByteSearch.findPlainTextEnd(body, input.getPosition(), '"');
        }
        if (copyStart == start + 1) {
            addToken(start, end);
        } else {
            decodedBytes.appendRange(body, copyStart, end);
            collector.reserveMemory(2L * (Integer.BYTES + end - start));
            addToken(start, ~(decodedBounds.size() - 1));
            decodedBounds.add(decodedBytes.getSize());
        }
        return end + 1;
    }

    private void decodeEscape() {
        int escapeIndex = ESCAPE_LETTERS.indexOf(input.peekByte(1));
        if (escapeIndex >= 0) {
            decodedBytes.appendByte(ESCAPED_CHARACTERS.charAt(escapeIndex));
            input.skipBytes(2);
            return;
        }
        char first = readCodeUnit();
        if (!Character.isSurrogate(first)) {
            decodedBytes.appendCodePoint(first);
            return;
        }
        char second = input.peekByte() == '\\' ? readCodeUnit() : 0;
        if (!Character.isSurrogatePair(first, second)) {
            throw input.createError("the escape sequence is not a Unicode scalar value");
        }
        decodedBytes.appendCodePoint(Character.toCodePoint(first, second));
    }

    private char readCodeUnit() {
        if (!input.acceptByte('\\') || !input.acceptByte('u')) {
            throw input.createError("invalid escape sequence");
        }
        return (char) input.readHexDigits(4);
    }

    private int skipWord(int start, String word) {
        for (int index = 0; index < word.length(); index++) {
            if (peekByte(start + index) != word.charAt(index)) {
                throw createErrorAt(start, "expected a JSON value");
            }
        }
        return start + word.length();
    }

    private int skipNumber(int start) {
        int end = peekByte(start) == '-' ? start + 1 : start;
        end = peekByte(end) == '0' ? end + 1 : skipDigits(end, "expected a JSON value");
        if (peekByte(end) == '.') {
            end = skipDigits(end + 1, "expected a digit");
        }
        int exponent = 0;
        if ((peekByte(end) | 0x20) == 'e') {
            int digit = peekByte(end + 1) == '+' || peekByte(end + 1) == '-' ? end + 2 : end + 1;
            for (end = skipDigits(digit, "expected a digit"); digit < end && exponent <= MAX_EXPONENT; digit++) {
                exponent = 10 * exponent + body[digit] - '0';
            }
        }
        if (end - start > MAX_NUMBER_LENGTH || exponent > MAX_EXPONENT) {
            throw createErrorAt(start, "the length or the exponent of a number exceeds " + MAX_EXPONENT);
        }
        return end;
    }

    private int skipDigits(int start, String problemIfNone) {
        int end = start;
        while (peekByte(end) >= '0' && peekByte(end) <= '9') {
            end++;
        }
        if (end == start) {
            throw createErrorAt(start, problemIfNone);
        }
        return end;
    }

    private int skipWhitespace(int start) {
        int end = start;
        while (end < body.length && (body[end] == ' ' || body[end] == '\n' || body[end] == '\t' || body[end] == '\r')) {
            end++;
        }
        return end;
    }

    private int peekByte(int position) {
        return position < body.length ? body[position] : 0;
    }

    private int addToken(int start, int end) {
        if (2 * tokenCount == fields.length) {
            if (tokenCount == MAX_TOKENS) {
                throw ParseAbortedException.ofLimit("the number of JSON values and keys", MAX_TOKENS);
            }
            collector.reserveMemory((long) Integer.BYTES * fields.length);
            fields = Arrays.copyOf(fields, 2 * fields.length);
        }
        fields[2 * tokenCount] = start;
        fields[2 * tokenCount + 1] = end;
        return tokenCount++;
    }

    private ParseAbortedException createErrorAt(int position, String problem) {
        input.setPosition(position);
        return input.createError(problem);
    }
}
