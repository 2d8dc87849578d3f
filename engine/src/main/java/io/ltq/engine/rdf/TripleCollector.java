package io.ltq.engine.rdf;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.HexFormat;
import org.apache.commons.codec.digest.DigestUtils;
import org.apache.jena.graph.NodeFactory;
import org.jspecify.annotations.Nullable;

/** Takes the output of any parser: filters and interns it, names blank nodes and enforces a document's limits. */
final class TripleCollector {
    static final int MAX_TRIPLES = 2_000_000;

    // Prefixes and entities let a small body repeat a long IRI, so the size of its terms needs a limit of its own.
    private static final long MIN_EXPANSION_LIMIT_BYTES = 1L << 20;
    private static final long MAX_EXPANSION_LIMIT_BYTES = 256L << 20;
    private static final long MAX_EXPANSION_FACTOR = 100;

    private static final int BLANK_NODE_SCOPE_BYTES = 12;

    private final TermSink terms;

    private IntArrayList triples = new IntArrayList();
    private String url = "";
    private byte @Nullable [] blankNodeScope;
    private int tripleCount;
    private long expandedBytes;
    private long expansionLimitBytes;

    TripleCollector(TermSink terms) {
        this.terms = terms;
    }

    void startDocument(SourceDocument document, IntArrayList output) {
        triples = output;
        url = document.url();
        blankNodeScope = null;
        tripleCount = 0;
        expandedBytes = 0;
        expansionLimitBytes = Math.min(
                MAX_EXPANSION_LIMIT_BYTES, MIN_EXPANSION_LIMIT_BYTES + MAX_EXPANSION_FACTOR * document.body().length);
    }

    /**
     * Returns the start of the encoding of every blank node in this document. It depends on the URL alone, so that
     * labels differ between documents and are the same after a resume.
     */
    byte[] getBlankNodeScope() {
        if (blankNodeScope == null) {
            byte[] urlHash = DigestUtils.sha256(url);
            blankNodeScope = TermEncoding.encodeNode(
                    NodeFactory.createBlankNode("b" + HexFormat.of().formatHex(urlHash, 0, BLANK_NODE_SCOPE_BYTES)));
        }
        return blankNodeScope;
    }

    /** Returns the id of the encoded predicate, or {@link TermDictionary#NONE} if its triples are dropped. */
    int findPredicate(byte[] bytes, int offset, int length) {
        return terms.findPredicate(bytes, offset, length);
    }

    int internTerm(byte[] bytes, int offset, int length) {
        return terms.addTerm(bytes, offset, length);
    }

    void countExpandedBytes(int length) {
        expandedBytes += length;
        if (expandedBytes > expansionLimitBytes) {
            throw ParseAbortedException.ofLimit("the size of the expanded terms in bytes", expansionLimitBytes);
        }
    }

    void addTriple(int subject, int predicate, int object) {
        if (++tripleCount > MAX_TRIPLES) {
            throw ParseAbortedException.ofLimit("the number of triples", MAX_TRIPLES);
        }
        triples.add(subject);
        triples.add(predicate);
        triples.add(object);
    }
}
