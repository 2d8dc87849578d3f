package io.ltq.engine.rdf;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.HexFormat;
import org.apache.commons.codec.digest.DigestUtils;
import org.apache.jena.graph.NodeFactory;
import org.jspecify.annotations.Nullable;

/**
 * Takes the output of any parser: filters and interns it, names blank nodes, and is the one account of what a document
 * costs. Work is counted in bytes of expanded terms rather than in time, so a busy or paused process rejects nothing.
 * Confined to one thread.
 */
public final class TripleCollector {
    private static final int MAX_TRIPLES = 2_000_000;
    private static final int MAX_NESTING_DEPTH = 256;

    // Prefixes, entities and contexts let a small body cause much work, so the work needs a limit of its own.
    private static final long MIN_WORK_LIMIT = 1L << 20;
    private static final long MAX_WORK_LIMIT = 256L << 20;
    private static final long MAX_WORK_PER_BYTE = 100;

    /** Cancellation and the size of the output are checked at this interval, which is about 0.1 ms. */
    private static final long WORK_PER_CHECK = 64 * 1024;

    private static final int BLANK_NODE_SCOPE_BYTES = 12;

    private final TermSink terms;

    private IntArrayList triples = new IntArrayList();
    private byte[] encodedUrl = {};
    private byte @Nullable [] blankNodeScope;
    private int tripleCount;
    private ParseBudget budget = ParseBudget.EVENT_LOOP;
    private long work;
    private long workLimit;
    private long nextCheckWork;
    private long reservedBytes;

    TripleCollector(TermSink terms) {
        this.terms = terms;
    }

    public static void checkNestingDepth(int depth) {
        if (depth > MAX_NESTING_DEPTH) {
            throw ParseAbortedException.ofLimit("the nesting depth", MAX_NESTING_DEPTH);
        }
    }

    void startDocument(byte[] url, int bodyLength, ParseBudget documentBudget, IntArrayList output) {
        triples = output;
        encodedUrl = url;
        budget = documentBudget;
        blankNodeScope = null;
        tripleCount = 0;
        work = 0;
        workLimit = MIN_WORK_LIMIT;
        nextCheckWork = WORK_PER_CHECK;
        reservedBytes = 0;
        addInput(bodyLength);
    }

    /** Raises the work limit for {@code byteCount} bytes of input: the body, or a remote context. */
    public void addInput(int byteCount) {
        workLimit = Math.min(MAX_WORK_LIMIT, workLimit + MAX_WORK_PER_BYTE * byteCount);
    }

    /** Returns the document's URL in UTF-8. It must not be modified. */
    public byte[] getEncodedUrl() {
        return encodedUrl;
    }

    /**
     * Returns the start of the encoding of every blank node in this document. It depends on the URL alone, so that
     * labels differ between documents and are the same after a resume.
     */
    public byte[] getBlankNodeScope() {
        if (blankNodeScope == null) {
            byte[] urlHash = DigestUtils.sha256(encodedUrl);
            blankNodeScope = TermEncoding.encodeNode(
                    NodeFactory.createBlankNode("b" + HexFormat.of().formatHex(urlHash, 0, BLANK_NODE_SCOPE_BYTES)));
        }
        return blankNodeScope;
    }

    /** Returns the id of the encoded predicate, or {@link TermDictionary#NONE} if its triples are dropped. */
    public int findPredicate(byte[] bytes, int offset, int length) {
        return terms.findPredicate(bytes, offset, length);
    }

    public int internTerm(byte[] bytes, int offset, int length) {
        return terms.addTerm(bytes, offset, length);
    }

    /** Charges the work of producing {@code byteCount} bytes of terms, or an equal amount of other work. */
    public void chargeWork(long byteCount) {
        work += byteCount;
        if (work > nextCheckWork) {
            checkBudget();
        }
    }

    /** Charges memory that the parser is about to allocate and keeps until the document ends. */
    public void reserveMemory(long byteCount) {
        reservedBytes += byteCount;
        checkBudget();
    }

    public void addTriple(int subject, int predicate, int object) {
        if (++tripleCount > MAX_TRIPLES) {
            throw ParseAbortedException.ofLimit("the number of triples", MAX_TRIPLES);
        }
        triples.add(subject);
        triples.add(predicate);
        triples.add(object);
    }

    private void checkBudget() {
        if (work > workLimit) {
            throw ParseAbortedException.ofLimit("the expanded size in bytes", workLimit);
        }
        if (work > budget.maxWork()
                || reservedBytes + budget.outputBytes().getAsLong() > budget.maxMemoryBytes()
                || budget.isCancelled().getAsBoolean()) {
            throw new ParseAbortedException(ParseResult.OVER_BUDGET);
        }
        nextCheckWork = work + WORK_PER_CHECK;
    }
}
