package io.ltq.engine.rdf;

import io.ltq.engine.rdf.jsonld.JsonLdContexts;
import io.ltq.engine.rdf.jsonld.JsonLdParser;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.lang.ref.WeakReference;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Turns bodies into {@link TripleBlock}s on an event loop, for any number of queries. The constants below and {@link
 * ParseBudget#EVENT_LOOP} bound the time that one body takes. Confined to one thread.
 */
public final class TripleBlockWriter {
    /** Parsing takes about 1 ms at this size, like a query's slice. */
    static final int MAX_BODY_BYTES = 512 * 1024;

    /** Prefixes let a block outgrow its body. Beyond this factor, sending the body is cheaper. */
    private static final int MAX_GROWTH_FACTOR = 2;

    /** A query interns all of a block, but of an indexed body only the triples that match its constants too. */
    private static final int MAX_BLOCK_BYTES = 128 * 1024;

    private static final int MAX_TOTAL_TERM_BYTES = 512 * 1024;
    private static final int MIN_MEMOIZED_BODY_BYTES = 8 * 1024;
    private static final int MEMO_SLOT_COUNT = 32;

    /** The result for one response, which serves the other queries that wait for it or find it in the cache. */
    private record Memo(WeakReference<byte[]> body, String url, PredicateSet predicates, byte @Nullable [] block) {}

    private final @Nullable Memo[] memos = new Memo[MEMO_SLOT_COUNT];
    private final JsonLdContexts contexts = JsonLdContexts.createWithoutRemoteContexts();
    private final TermBuffer block = new TermBuffer();
    private final TermBuffer termBytes = new TermBuffer();
    /** Term {@code n} lies in {@code termBytes}, encoded for a block, between elements {@code n - 1} and {@code n}. */
    private final IntArrayList termBounds = IntArrayList.of(0);

    private final IntArrayList triples = new IntArrayList();
    private final DocumentScanner scanner = new DocumentScanner(new BlockSink());
    private PredicateSet predicates = PredicateSet.of(List.of());
    private int totalTermBytes;

    // The range of termBytes that follows the content of block. Terms are usually needed in the order of their numbers.
    private int runStart;
    private int runEnd;

    /**
     * Returns the block of the triples of {@code document} that have one of {@code keptPredicates}; it must not be
     * modified. Returns null if the query must parse the body itself: if it is malformed, needs a remote context, has a next
     * page, is too slow to parse on an event loop, or its block is too large.
     */
    public byte @Nullable [] writeBlock(SourceDocument document, PredicateSet keptPredicates) {
        byte[] body = document.body();
        if (!fitsBlock(document.contentType(), body.length, keptPredicates)
                || JsonLdParser.startsWithRemoteContext(body)) {
            return null;
        }
        if (body.length < MIN_MEMOIZED_BODY_BYTES) {
            return parseToBlock(document, keptPredicates);
        }
        int slot = (System.identityHashCode(body) ^ System.identityHashCode(keptPredicates)) & (MEMO_SLOT_COUNT - 1);
        Memo memo = memos[slot];
        if (memo == null
                || !memo.body().refersTo(body)
                || !memo.predicates().equals(keptPredicates)
                || !memo.url().equals(document.url())) {
            memo = new Memo(
                    new WeakReference<>(body), document.url(), keptPredicates, parseToBlock(document, keptPredicates));
            memos[slot] = memo;
        }
        return memo.block();
    }

    /**
     * As {@link #writeBlock(SourceDocument, PredicateSet)} for the body {@code bytes[start, end)}, which it does not copy,
     * and a {@code url} in UTF-8. Also returns null unless the body is Turtle or a related syntax in UTF-8.
     */
    public byte @Nullable [] writeBlock(
            byte[] url, String contentType, byte[] bytes, int start, int end, PredicateSet keptPredicates) {
        startBlock(keptPredicates);
        return fitsBlock(contentType, end - start, keptPredicates)
                        && scanner.tryScanRange(url, contentType, bytes, start, end, triples)
                ? encodeTriples(end - start)
                : null;
    }

    /** A block travels without its content type, which would lose the link to a next page. */
    private static boolean fitsBlock(String contentType, int bodyLength, PredicateSet keptPredicates) {
        return bodyLength <= MAX_BODY_BYTES
                && keptPredicates.getPredicates().size() <= TripleBlock.MAX_PREDICATE_COUNT
                && ResponseLinks.findNextPage(contentType) == null;
    }

    private byte @Nullable [] parseToBlock(SourceDocument document, PredicateSet keptPredicates) {
        startBlock(keptPredicates);
        return scanner.scanDocument(document, contexts, ParseBudget.EVENT_LOOP, triples) instanceof ParseResult.Parsed
                ? encodeTriples(document.body().length)
                : null;
    }

    private void startBlock(PredicateSet keptPredicates) {
        if (!keptPredicates.equals(predicates)) {
            predicates = keptPredicates;
            scanner.clearPredicateCache();
        }
        termBytes.truncateTo(0);
        totalTermBytes = 0;
        termBounds.size(1);
        triples.clear();
    }

    private byte @Nullable [] encodeTriples(int bodyLength) {
        int maxBlockBytes = Math.min(MAX_BLOCK_BYTES, MAX_GROWTH_FACTOR * bodyLength);
        block.truncateTo(0);
        runStart = 0;
        runEnd = 0;
        int subject = TermDictionary.NONE;
        int[] terms = triples.elements();
        for (int index = 0; index < triples.size() && block.getSize() <= maxBlockBytes; index += 3) {
            if (terms[index] != subject) {
                subject = terms[index];
                appendTerm(TripleBlock.SUBJECT, subject);
            }
            appendTerm(terms[index + 1], terms[index + 2]);
        }
        int length = block.getSize() + runEnd - runStart;
        if (length > maxBlockBytes) {
            return null;
        }
        byte[] bytes = new byte[length];
        System.arraycopy(termBytes.getArray(), runStart, bytes, block.getSize(), runEnd - runStart);
        System.arraycopy(block.getArray(), 0, bytes, 0, block.getSize());
        return bytes;
    }

    private void appendTerm(int role, int term) {
        int start = termBounds.getInt(term - 1);
        if (start != runEnd) {
            block.appendRange(termBytes.getArray(), runStart, runEnd);
            runStart = start;
        }
        runEnd = termBounds.getInt(term);
        TripleBlock.setRole(termBytes.getArray(), start, role);
    }

    private final class BlockSink implements TermSink {
        @Override
        public int findPredicate(byte[] bytes, int offset, int length) {
            return predicates.findPredicate(bytes, offset, length);
        }

        @Override
        public int addTerm(byte[] bytes, int offset, int length) {
            if (length > TripleBlock.MAX_TERM_BYTES || totalTermBytes > MAX_TOTAL_TERM_BYTES) {
                throw new ParseAbortedException(ParseResult.OVER_BUDGET);
            }
            totalTermBytes += length;
            TripleBlock.appendTerm(bytes, offset, offset + length, scanner.getEncodedUrl(), termBytes);
            termBounds.add(termBytes.getSize());
            return termBounds.size() - 1;
        }
    }
}
