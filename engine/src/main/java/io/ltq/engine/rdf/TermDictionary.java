package io.ltq.engine.rdf;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.ltq.api.RdfTerm;
import org.apache.jena.graph.Node;
import org.apache.jena.sys.JenaSystem;

/**
 * Numbers the RDF terms of one query 1, 2, 3, ... so that rules and joins compare integers. Equal ids mean the same
 * term, not the same value. Confined to the query's thread.
 */
public final class TermDictionary {
    /** The id of no term: an unbound variable, a wildcard or a failed lookup. */
    public static final int NONE = ByteStringTable.ABSENT;

    static {
        JenaSystem.init();
    }

    private final ByteStringTable table = new ByteStringTable();

    public int internNode(Node node) {
        byte[] encoded = TermEncoding.encodeNode(node);
        return internEncoded(encoded, 0, encoded.length);
    }

    public int internIri(String iri) {
        byte[] encoded = iri.getBytes(UTF_8);
        return internEncoded(encoded, 0, encoded.length);
    }

    /** Interns a term given in {@link TermEncoding}. */
    public int internEncoded(byte[] bytes, int offset, int length) {
        return table.internBytes(bytes, offset, length);
    }

    /** Interns the IRI that the first {@code length} bytes of the IRI {@code term} encode. */
    public int internPrefix(int term, int length) {
        return table.internPrefix(term, length);
    }

    /** Returns the id of a term given in {@link TermEncoding}, or {@link #NONE}. */
    public int findEncoded(byte[] bytes, int offset, int length) {
        return table.findBytes(bytes, offset, length);
    }

    public boolean isIri(int term) {
        return !isLiteral(term) && !isBlankNode(term);
    }

    public boolean isLiteral(int term) {
        return hasMarker(term, TermEncoding.LITERAL);
    }

    public boolean isBlankNode(int term) {
        return hasMarker(term, TermEncoding.BLANK_NODE);
    }

    /** Decodes {@code term}; nothing is cached. */
    public RdfTerm decodeTerm(int term) {
        return TermEncoding.decodeTerm(getArray(term), getOffset(term), getLength(term));
    }

    /** Decodes {@code term}; nothing is cached. */
    public Node decodeNode(int term) {
        return TermEncoding.toNode(decodeTerm(term));
    }

    /** Returns the array that holds the encoding of {@code term} at {@link #getOffset}. It must not be modified. */
    public byte[] getArray(int term) {
        return table.getArray(term);
    }

    public int getOffset(int term) {
        return table.getOffset(term);
    }

    public int getLength(int term) {
        return table.getLength(term);
    }

    /** Returns the number of terms, which is also the highest id. */
    public int getSize() {
        return table.getSize();
    }

    public long getRetainedBytes() {
        return table.getRetainedBytes();
    }

    /** Loads the encoding of {@code term} into the processor's cache. */
    public void prefetchTerm(int term) {
        table.prefetchString(term);
    }

    ByteStringTable getTable() {
        return table;
    }

    private boolean hasMarker(int term, byte marker) {
        return getLength(term) > 0 && getArray(term)[getOffset(term)] == marker;
    }
}
