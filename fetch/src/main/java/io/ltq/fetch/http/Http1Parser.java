package io.ltq.fetch.http;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.ltq.fetch.http.ResponseHead.Field;
import java.net.ProtocolException;
import java.util.Arrays;
import java.util.HexFormat;
import org.jspecify.annotations.Nullable;

/** Parses HTTP/1.1 responses to GET requests (RFC 9112). It allocates nothing for the fields that the fetcher does not read. */
final class Http1Parser extends ResponseParser {
    interface Listener {
        void onHead(ResponseHead head);

        /** {@code isLast} is true only if {@link #onEnd} is the next call, within the same read. */
        void onContent(byte[] bytes, int start, int count, boolean isLast);

        /** {@code reusable} is whether the connection may carry another request. */
        void onEnd(boolean reusable);
    }

    private enum State {
        IDLE,
        STATUS_LINE,
        FIELD_LINE,
        BODY_WITH_LENGTH,
        BODY_UNTIL_CLOSE,
        CHUNK_SIZE_LINE,
        CHUNK_DATA,
        CHUNK_END_LINE,
        TRAILER_LINE
    }

    private static final byte[] VERSION_PREFIX = "HTTP/1.".getBytes(US_ASCII);
    private static final int STATUS_START = "HTTP/1.1 ".length();
    private static final int STATUS_END = "HTTP/1.1 200".length();
    private static final ResponseHead NO_HEAD = new ResponseHead(0);

    private final Listener listener;
    private State state = State.IDLE;
    private ResponseHead head = NO_HEAD;
    private @Nullable Field lastField;
    private boolean reusable;
    /** The length of the lines since the request or the last chunk. */
    private int lineBytes;
    /** Of the body or the chunk. */
    private int remainingBytes;

    Http1Parser(ParserBuffers buffers, Listener listener) {
        super(buffers);
        this.listener = listener;
    }

    /** Is called when a request is written. Anything that arrives without one could be taken for another user's response. */
    void expectResponse() {
        state = State.STATUS_LINE;
        lineBytes = 0;
    }

    /** Returns whether only the connection's orderly close ends the current body. */
    boolean isDelimitedByClose() {
        return state == State.BODY_UNTIL_CLOSE;
    }

    @Override
    int parseBytes(byte[] bytes, int repeatedCount, int end) throws ProtocolException {
        int index = 0;
        while (index < end) {
            switch (state) {
                case IDLE -> {
                    if (bytes[index] != '\r' && bytes[index] != '\n') {
                        throw new ProtocolException("bytes arrived without a request");
                    }
                    index++;
                }
                case BODY_WITH_LENGTH, BODY_UNTIL_CLOSE, CHUNK_DATA -> index += parseContent(bytes, index, end);
                default -> {
                    int lineEnd = Math.max(index, repeatedCount);
                    while (lineEnd < end && bytes[lineEnd] != '\n') {
                        lineEnd++;
                    }
                    if (lineBytes + lineEnd - index >= MAX_HEAD_BYTES) {
                        throw new ProtocolException("the head exceeds " + MAX_HEAD_BYTES + " bytes");
                    }
                    if (lineEnd == end) {
                        return index;
                    }
                    lineBytes += lineEnd + 1 - index;
                    parseLine(bytes, index, lineEnd > index && bytes[lineEnd - 1] == '\r' ? lineEnd - 1 : lineEnd);
                    index = lineEnd + 1;
                }
            }
        }
        return index;
    }

    private int parseContent(byte[] bytes, int start, int end) {
        int count = state == State.BODY_UNTIL_CLOSE ? end - start : Math.min(end - start, remainingBytes);
        listener.onContent(bytes, start, count, state == State.BODY_WITH_LENGTH && count == remainingBytes);
        remainingBytes -= count;
        if (remainingBytes == 0 && state == State.BODY_WITH_LENGTH) {
            endResponse();
        } else if (remainingBytes == 0 && state == State.CHUNK_DATA) {
            state = State.CHUNK_END_LINE;
            lineBytes = 0;
        }
        return count;
    }

    private void parseLine(byte[] bytes, int start, int end) throws ProtocolException {
        boolean empty = start == end;
        if (state == State.FIELD_LINE && !empty) {
            parseField(bytes, start, end);
        } else if (state == State.FIELD_LINE) {
            beginBody();
        } else if (state == State.STATUS_LINE && !empty) {
            parseStatusLine(bytes, start, end);
        } else if (state == State.CHUNK_SIZE_LINE) {
            parseChunkSize(bytes, start, end);
        } else if (state == State.CHUNK_END_LINE && !empty) {
            throw new ProtocolException("a chunk is longer than its size");
        } else if (state == State.CHUNK_END_LINE) {
            state = State.CHUNK_SIZE_LINE;
        } else if (state == State.TRAILER_LINE && empty) {
            endResponse();
        }
    }

    private void parseStatusLine(byte[] bytes, int start, int end) throws ProtocolException {
        boolean valid = end - start >= STATUS_END
                && Arrays.equals(bytes, start, start + VERSION_PREFIX.length, VERSION_PREFIX, 0, VERSION_PREFIX.length)
                && bytes[start + STATUS_START - 1] == ' '
                && (end - start == STATUS_END || isBlank(bytes[start + STATUS_END]));
        int status = valid ? ResponseHead.parseStatus(bytes, start + STATUS_START, start + STATUS_END) : -1;
        if (status < 100 || status == 101) {
            throw new ProtocolException("the status line is invalid");
        }
        head = new ResponseHead(status);
        lastField = null;
        reusable = bytes[start + VERSION_PREFIX.length] != '0';
        state = State.FIELD_LINE;
    }

    private void parseField(byte[] bytes, int start, int end) throws ProtocolException {
        boolean folded = isBlank(bytes[start]);
        int valueStart = start;
        if (!folded) {
            while (valueStart < end && bytes[valueStart] != ':') {
                valueStart++;
            }
            if (valueStart == end) {
                throw new ProtocolException("a header field has no colon");
            }
            lastField = Field.find(bytes, start, trimEnd(bytes, start, valueStart++));
        }
        if (lastField != null) {
            while (valueStart < end && isBlank(bytes[valueStart])) {
                valueStart++;
            }
            String value = buffers.toValue(lastField, bytes, valueStart, trimEnd(bytes, valueStart, end));
            if (folded) {
                head.setField(lastField, (head.getField(lastField) + " " + value).strip());
            } else {
                head.addField(lastField, value);
            }
        }
    }

    private void beginBody() throws ProtocolException {
        int status = head.getStatus();
        if (status < 200) {
            state = State.STATUS_LINE;
            return;
        }
        String options = head.getField(Field.CONNECTION);
        if (options != null) {
            reusable = options.equalsIgnoreCase("keep-alive")
                    || (!containsToken(options, "close") && (reusable || containsToken(options, "keep-alive")));
        }
        String coding = head.getField(Field.TRANSFER_ENCODING);
        String lengthText = head.getField(Field.CONTENT_LENGTH);
        if (status == 204 || status == 304) {
            remainingBytes = 0;
            state = State.BODY_WITH_LENGTH;
        } else if (coding != null) {
            if (!coding.equalsIgnoreCase("chunked")) {
                throw new ProtocolException("Transfer-Encoding is not chunked");
            }
            reusable &= lengthText == null;
            head.setField(Field.CONTENT_LENGTH, null);
            state = State.CHUNK_SIZE_LINE;
        } else if (lengthText != null) {
            remainingBytes = ResponseHead.parseNumber(lengthText);
            if (remainingBytes < 0) {
                throw new ProtocolException("Content-Length is not one number");
            }
            state = State.BODY_WITH_LENGTH;
        } else {
            state = State.BODY_UNTIL_CLOSE;
        }
        listener.onHead(head);
        head = NO_HEAD;
        if (state == State.BODY_WITH_LENGTH && remainingBytes == 0) {
            endResponse();
        }
    }

    private void parseChunkSize(byte[] bytes, int start, int end) throws ProtocolException {
        long size = 0;
        int index = start;
        for (; index < end && HexFormat.isHexDigit(bytes[index]) && size <= Integer.MAX_VALUE; index++) {
            size = size * 16 + HexFormat.fromHexDigit(bytes[index]);
        }
        int digitCount = index - start;
        while (index < end && isBlank(bytes[index])) {
            index++;
        }
        if (digitCount == 0 || size > Integer.MAX_VALUE || (index < end && bytes[index] != ';')) {
            throw new ProtocolException("a chunk size is invalid");
        }
        remainingBytes = (int) size;
        state = size == 0 ? State.TRAILER_LINE : State.CHUNK_DATA;
    }

    private void endResponse() {
        state = State.IDLE;
        listener.onEnd(reusable);
    }

    private static boolean containsToken(String list, String token) {
        return Arrays.stream(list.split(",", -1)).map(String::strip).anyMatch(token::equalsIgnoreCase);
    }

    private static int trimEnd(byte[] bytes, int start, int end) {
        int trimmedEnd = end;
        while (trimmedEnd > start && isBlank(bytes[trimmedEnd - 1])) {
            trimmedEnd--;
        }
        return trimmedEnd;
    }

    private static boolean isBlank(byte octet) {
        return octet == ' ' || octet == '\t';
    }
}
