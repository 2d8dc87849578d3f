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
        int stemLength = measureStem(bytes, offset, length);
        return table.internWithStem(
                ByteStringTable.hashBytes(bytes, offset, stemLength), bytes, offset, stemLength, length);
    }

    /** Returns {@code term} without its fragment, if it has one. Both were interned together, so it rarely takes a lookup. */
    public int removeFragment(int term) {
        if (table.followsStem(term)) {
            return term - 1;
        }
        int stemLength = measureStem(getArray(term), getOffset(term), getLength(term));
        return stemLength == getLength(term) ? term : table.findBytes(getArray(term), getOffset(term), stemLength);
    }

    /** Returns the id of a term given in {@link TermEncoding}, or {@link #NONE}. */
    public int findEncoded(byte[] bytes, int offset, int length) {
        return table.findWithStem(bytes, offset, measureStem(bytes, offset, length), length);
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

    /** Returns the length of an encoded IRI without its fragment, and {@code length} for any other term. */
    static int measureStem(byte[] bytes, int offset, int length) {
        boolean isIri = length > 0 && bytes[offset] != TermEncoding.LITERAL && bytes[offset] != TermEncoding.BLANK_NODE;
        return isIri ? ByteSearch.findEither(bytes, offset + 1, offset + length, '#', '#') - offset : length;
    }

    private boolean hasMarker(int term, byte marker) {
        return getLength(term) > 0 && getArray(term)[getOffset(term)] == marker;
    }
}
