package io.ltq.engine.traversal.graph;

import io.ltq.engine.evaluation.TripleSelector;
import io.ltq.engine.rdf.DocumentParser;
import io.ltq.engine.rdf.PredicateFilter;
import io.ltq.engine.rdf.TermDictionary;
import io.ltq.engine.rdf.TripleBlock;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.Collection;
import java.util.function.IntPredicate;

/**
 * Keeps a document as the block in which it arrived, until the evaluator asks for one of its subjects. Most documents
 * join with nothing, such as the likes of a post that does not match, so their terms are never interned. See
 * journal/deferred-documents.md. Confined to the query's thread.
 *
 * <p>Invariant: the rule can use no triple of a deferred document. The {@link EvaluatorFeed} would withhold each.
 */
public final class DeferredDocuments {
    /** Decoding cannot be suspended, so a larger block is decoded on arrival. */
    private static final int MAX_BLOCK_BYTES = 4096;

    private final DocumentTable documents;
    private final EvaluatorFeed feed;
    private final PredicateFilter filter;
    private final DocumentParser parser;
    private final IntSet rulePredicates = new IntOpenHashSet();

    /** Indexed by a predicate's number in a block. False means that the evaluator must be asked again. */
    private final boolean[] isKnownDeferrable = new boolean[1 << Byte.SIZE];

    private final IntPredicate numberTest = this::isDeferrable;

    /** Becomes the decoder of {@code feed}, the only one that may receive deferred documents. Blocks have the predicates of {@code filter}. */
    public DeferredDocuments(
            TermDictionary dictionary,
            DocumentTable documents,
            EvaluatorFeed feed,
            PredicateFilter filter,
            Collection<TripleSelector> ruleSelectors) {
        this.documents = documents;
        this.feed = feed;
        this.filter = filter;
        parser = new DocumentParser(dictionary, filter);
        ruleSelectors.forEach(selector -> rulePredicates.add(selector.predicate()));
        feed.setDecoder(this::decodeDocument);
    }

    /** Settles {@code document} without triples if {@code block} may stay encoded, and returns whether it did. */
    public boolean tryDefer(Document document, DocumentOutcome.Read outcome, byte[] block) {
        boolean isDeferred = block.length <= MAX_BLOCK_BYTES
                && !feed.isRequested(document)
                && TripleBlock.hasOnlyLocalSubjects(block, numberTest);
        if (isDeferred) {
            documents.deferDocument(document, outcome, block);
        }
        return isDeferred;
    }

    /** Gives {@code document} its triples if it is deferred. */
    public void decodeDocument(Document document) {
        if (document.isDeferred()) {
            documents.replaceBlock(document, block -> {
                IntArrayList triples = new IntArrayList();
                parser.scanBlock(document.getUrlTerm(), block, triples);
                parser.resolveTerms(triples);
                return triples.toIntArray();
            });
        }
    }

    private boolean isDeferrable(int number) {
        if (!isKnownDeferrable[number]) {
            int predicate = filter.getTerm(number);
            isKnownDeferrable[number] = !rulePredicates.contains(predicate) && feed.isDeferrable(predicate);
        }
        return isKnownDeferrable[number];
    }
}
