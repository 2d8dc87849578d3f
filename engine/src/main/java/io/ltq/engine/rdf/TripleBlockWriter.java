package io.ltq.engine.rdf;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.ltq.engine.rdf.jsonld.JsonLdContexts;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Turns bodies into {@link TripleBlock}s, for any number of queries. Confined to one thread. */
public final class TripleBlockWriter {
    /** Prefixes let a block outgrow its body. Beyond this factor, sending the body is cheaper. */
    private static final int MAX_GROWTH_FACTOR = 2;

    private static final int MAX_TOTAL_TERM_BYTES = 512 * 1024;

    private final TermBuffer block = new TermBuffer();
    private final TermBuffer termBytes = new TermBuffer();
    /** Term {@code n} lies in {@code termBytes} between elements {@code n - 1} and {@code n}. */
    private final IntArrayList termBounds = IntArrayList.of(0);

    private final IntArrayList triples = new IntArrayList();
    private final DocumentScanner scanner = new DocumentScanner(new BlockSink());
    private PredicateSet predicates = PredicateSet.of(List.of());

    /**
     * Returns the block of the triples of {@code document} that have one of {@code keptPredicates}. Returns null if the
     * query must parse the body itself: if it is malformed, too slow to parse on an event loop, or its block too large.
     */
    public byte @Nullable [] writeBlock(SourceDocument document, PredicateSet keptPredicates) {
        if (document.body().length >= IndexedDocument.MIN_BODY_BYTES
                || keptPredicates.getPredicates().size() > TripleBlock.MAX_PREDICATE_COUNT
                || !scanner.usesTurtleParser(document.contentType())) {
            return null;
        }
        if (!keptPredicates.equals(predicates)) {
            predicates = keptPredicates;
            scanner.clearPredicateCache();
        }
        termBytes.truncateTo(0);
        termBounds.size(1);
        triples.clear();
        return scanner.scanDocument(document, JsonLdContexts.EMPTY, triples) instanceof ParseResult.Parsed
                ? encodeTriples(document.url().getBytes(UTF_8), MAX_GROWTH_FACTOR * document.body().length)
                : null;
    }

    private byte @Nullable [] encodeTriples(byte[] url, int maxBlockBytes) {
        block.truncateTo(0);
        int subject = TermDictionary.NONE;
        for (int index = 0; index < triples.size() && block.getSize() <= maxBlockBytes; index += 3) {
            if (triples.getInt(index) != subject) {
                subject = triples.getInt(index);
                appendTerm(TripleBlock.SUBJECT, subject, url);
            }
            appendTerm(triples.getInt(index + 1), triples.getInt(index + 2), url);
        }
        return block.getSize() <= maxBlockBytes ? block.removeFrom(0) : null;
    }

    private void appendTerm(int role, int term, byte[] url) {
        TripleBlock.appendTerm(
                role, termBytes.getArray(), termBounds.getInt(term - 1), termBounds.getInt(term), url, block);
    }

    private final class BlockSink implements TermSink {
        @Override
        public int findPredicate(byte[] bytes, int offset, int length) {
            return predicates.findPredicate(bytes, offset, length);
        }

        @Override
        public int addTerm(byte[] bytes, int offset, int length) {
            if (length > TripleBlock.MAX_TERM_BYTES || termBytes.getSize() > MAX_TOTAL_TERM_BYTES) {
                throw new ParseAbortedException(new ParseResult.TooLarge("the terms do not fit in a block"));
            }
            termBytes.appendRange(bytes, offset, offset + length);
            termBounds.add(termBytes.getSize());
            return termBounds.size() - 1;
        }
    }
}
