package io.ltq.server.queries;

import static io.ltq.server.queries.JsonBytes.toBytes;

import io.ltq.api.Json;
import io.ltq.engine.execution.QueryHandle;
import io.ltq.engine.rdf.TermEncoding;
import io.vertx.core.buffer.Buffer;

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
    private final JsonBytes json = new JsonBytes();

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
        json.appendByte('}');
        json.appendByte('}');
        return true;
    }

    void appendRow(Buffer chunk) {
        json.copyTo(chunk);
    }

    private final class Visitor implements QueryHandle.RowVisitor {
        private boolean hasCell;

        @Override
        public void startRow(int offset, int rank) {
            json.truncateTo(0);
            hasCell = false;
            json.appendBytes(ROW_START);
            json.appendNumber(offset);
            json.appendBytes(RANK_START);
            json.appendNumber(rank);
            json.appendBytes(BINDINGS_START);
        }

        @Override
        public void visitCell(int column, byte[] bytes, int offset, int length) {
            if (hasCell) {
                json.appendByte(',');
            }
            hasCell = true;
            json.appendBytes(quotedVariables[column]);
            json.appendByte(':');
            int termStart = json.getSize();
            if (!tryAppendTerm(bytes, offset, offset + length)) {
                json.truncateTo(termStart);
                json.appendBytes(Json.encodeValue(TermEncoding.decodeTerm(bytes, offset, length)));
            }
        }
    }

    private boolean tryAppendTerm(byte[] bytes, int start, int end) {
        byte marker = start == end ? 0 : bytes[start];
        boolean isLiteral = marker == TermEncoding.LITERAL;
        boolean isBlankNode = marker == TermEncoding.BLANK_NODE;
        json.appendBytes(isLiteral ? LITERAL_START : isBlankNode ? BLANK_NODE_START : IRI_START);
        int index = json.appendPlainText(bytes, isLiteral || isBlankNode ? start + 1 : start, end);
        if (isLiteral
                && index < end
                && (bytes[index] == TermEncoding.DATATYPE || bytes[index] == TermEncoding.LANGUAGE)) {
            json.appendBytes(bytes[index] == TermEncoding.DATATYPE ? DATATYPE_START : LANGUAGE_START);
            index = json.appendPlainText(bytes, index + 1, end);
        }
        json.appendBytes(TERM_END);
        return index == end;
    }
}
