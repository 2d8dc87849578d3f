package io.ltq.server.queries;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.ltq.api.Json;
import io.ltq.engine.execution.QueryHandle;
import io.ltq.engine.rdf.TermEncoding;
import io.vertx.core.buffer.Buffer;
import it.unimi.dsi.fastutil.bytes.ByteArrays;

/**
 * Encodes {@code row} events from the stored bytes of their terms, without creating objects. The output equals that of
 * {@link Json#encodeValue}, which encodes each term that has an escape or a character beyond ASCII. Not thread-safe.
 */
final class RowEncoder {
    /** Bounds the buffer that a reader keeps. */
    private static final int MAX_ROW_BYTES = 4096;

    private static final byte[] IRI_START = toBytes("{\"type\":\"uri\",\"value\":\"");
    private static final byte[] BLANK_NODE_START = toBytes("{\"type\":\"bnode\",\"value\":\"");
    private static final byte[] LITERAL_START = toBytes("{\"type\":\"literal\",\"value\":\"");
    private static final byte[] DATATYPE_START = toBytes("\",\"datatype\":\"");
    private static final byte[] LANGUAGE_START = toBytes("\",\"xml:lang\":\"");
    private static final byte[] TERM_END = toBytes("\"}");
    private static final byte[] ROW_START = toBytes("{\"type\":\"row\",\"offset\":");
    private static final byte[] RANK_START = toBytes(",\"rank\":");
    private static final byte[] BINDINGS_START = toBytes(",\"bindings\":{");

    private final QueryHandle query;
    private final byte[][] quotedVariables;
    private final QueryHandle.RowVisitor visitor = new Visitor();
    private byte[] json = ByteArrays.EMPTY_ARRAY;
    private int size;

    RowEncoder(QueryHandle query) {
        this.query = query;
        quotedVariables =
                query.getAccepted().variables().stream().map(Json::encodeValue).toArray(byte[][]::new);
    }

    /** Encodes the row at {@code offset} for {@link #appendRow}, or returns false if it is large. */
    boolean tryEncodeRow(int offset) {
        if (!query.visitRow(offset, MAX_ROW_BYTES, visitor)) {
            return false;
        }
        appendByte('}');
        appendByte('}');
        return true;
    }

    void appendRow(Buffer chunk) {
        chunk.appendBytes(json, 0, size);
    }

    private static byte[] toBytes(String text) {
        return text.getBytes(UTF_8);
    }

    private final class Visitor implements QueryHandle.RowVisitor {
        private boolean hasCell;

        @Override
        public void startRow(int offset, int rank) {
            size = 0;
            hasCell = false;
            appendBytes(ROW_START);
            appendNumber(offset);
            appendBytes(RANK_START);
            appendNumber(rank);
            appendBytes(BINDINGS_START);
        }

        @Override
        public void visitCell(int column, byte[] bytes, int offset, int length) {
            if (hasCell) {
                appendByte(',');
            }
            hasCell = true;
            appendBytes(quotedVariables[column]);
            appendByte(':');
            int termStart = size;
            if (!tryAppendTerm(bytes, offset, offset + length)) {
                size = termStart;
                appendBytes(Json.encodeValue(TermEncoding.decodeTerm(bytes, offset, length)));
            }
        }
    }

    private boolean tryAppendTerm(byte[] bytes, int start, int end) {
        byte marker = start == end ? 0 : bytes[start];
        boolean isLiteral = marker == TermEncoding.LITERAL;
        boolean isBlankNode = marker == TermEncoding.BLANK_NODE;
        appendBytes(isLiteral ? LITERAL_START : isBlankNode ? BLANK_NODE_START : IRI_START);
        int index = appendPlainText(bytes, isLiteral || isBlankNode ? start + 1 : start, end);
        if (isLiteral
                && index < end
                && (bytes[index] == TermEncoding.DATATYPE || bytes[index] == TermEncoding.LANGUAGE)) {
            appendBytes(bytes[index] == TermEncoding.DATATYPE ? DATATYPE_START : LANGUAGE_START);
            index = appendPlainText(bytes, index + 1, end);
        }
        appendBytes(TERM_END);
        return index == end;
    }

    /** Appends the bytes before the first that is not ASCII or needs an escape, and returns the index of that one. */
    private int appendPlainText(byte[] bytes, int start, int end) {
        int index = start;
        while (index < end && bytes[index] >= ' ' && bytes[index] != '"' && bytes[index] != '\\') {
            index++;
        }
        appendRange(bytes, start, index - start);
        return index;
    }

    private void appendNumber(int value) {
        if (value >= 10) {
            appendNumber(value / 10);
        }
        appendByte('0' + value % 10);
    }

    private void appendBytes(byte[] bytes) {
        appendRange(bytes, 0, bytes.length);
    }

    private void appendRange(byte[] bytes, int offset, int length) {
        json = ByteArrays.grow(json, size + length, size);
        System.arraycopy(bytes, offset, json, size, length);
        size += length;
    }

    private void appendByte(int value) {
        json = ByteArrays.grow(json, size + 1, size);
        json[size++] = (byte) value;
    }
}
