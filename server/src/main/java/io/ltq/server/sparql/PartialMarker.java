package io.ltq.server.sparql;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.FilterOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.util.Map;
import org.apache.jena.riot.Lang;
import org.apache.jena.riot.resultset.ResultSetLang;

/**
 * The text that labels a serialized answer as partial, in a form that the format's parsers skip.
 *
 * @param anchor {@code text} follows the first occurrence of this ASCII character, or precedes all output if it is
 *     {@link #NO_ANCHOR}
 */
record PartialMarker(int anchor, String text) {
    private static final int NO_ANCHOR = -1;
    private static final PartialMarker JSON_MEMBER = new PartialMarker('{', " \"ltqStatus\": \"partial\",");

    /** An unused term adds no triple, whereas a strict parser rejects a member that is no property. */
    private static final PartialMarker JSON_LD_TERM =
            new PartialMarker('{', "\n  \"@context\": {\"ltqStatus\": \"ltq:partial\"},");

    private static final PartialMarker XML_COMMENT = new PartialMarker('>', "\n<!-- Ltq-Status: partial -->");
    private static final PartialMarker LINE_COMMENT = new PartialMarker(NO_ANCHOR, "# Ltq-Status: partial\n");

    /** In CSV and TSV a marker would be a row. */
    private static final Map<Lang, PartialMarker> MARKERS_BY_LANGUAGE = Map.of(
            ResultSetLang.RS_JSON, JSON_MEMBER,
            ResultSetLang.RS_XML, XML_COMMENT,
            Lang.JSONLD, JSON_LD_TERM,
            Lang.RDFXML, XML_COMMENT,
            Lang.TURTLE, LINE_COMMENT,
            Lang.TRIG, LINE_COMMENT,
            Lang.NTRIPLES, LINE_COMMENT,
            Lang.NQUADS, LINE_COMMENT);

    /** Returns a stream that writes to {@code output} and inserts the marker of {@code language}, if it has one. */
    static OutputStream wrapOutput(OutputStream output, Lang language) {
        PartialMarker marker = MARKERS_BY_LANGUAGE.get(language);
        return marker == null ? output : new InsertingStream(output, marker);
    }

    private static final class InsertingStream extends FilterOutputStream {
        private final PartialMarker marker;
        private int previousByte = NO_ANCHOR;
        private boolean isInserted;

        InsertingStream(OutputStream output, PartialMarker marker) {
            super(output);
            this.marker = marker;
        }

        @Override
        public void write(int value) throws IOException {
            insertMarkerAtAnchor();
            out.write(value);
            previousByte = value & 0xFF;
        }

        @Override
        public void write(byte[] bytes, int offset, int length) throws IOException {
            int index = 0;
            for (; index < length && !isInserted; index++) {
                write(bytes[offset + index]);
            }
            out.write(bytes, offset + index, length - index);
        }

        /** An empty graph in N-Triples has no byte, but is flushed. */
        @Override
        public void flush() throws IOException {
            insertMarkerAtAnchor();
            out.flush();
        }

        private void insertMarkerAtAnchor() throws IOException {
            if (!isInserted && previousByte == marker.anchor()) {
                out.write(marker.text().getBytes(UTF_8));
                isInserted = true;
            }
        }
    }
}
