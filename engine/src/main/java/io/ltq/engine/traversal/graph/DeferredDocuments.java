package io.ltq.engine.traversal.graph;

import io.ltq.engine.evaluation.Evaluator;
import io.ltq.engine.evaluation.TripleSelector;
import io.ltq.engine.rdf.DocumentParser;
import io.ltq.engine.rdf.PredicateFilter;
import io.ltq.engine.rdf.TermDictionary;
import io.ltq.engine.rdf.TripleBlock;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.BitSet;
import java.util.Collection;
import java.util.function.IntPredicate;

/**
 * Keeps a document as the block in which it arrived, until the evaluator asks for one of its subjects. Most documents
 * join with nothing, such as the likes of a post that does not match, so their terms are never interned. See
 * journal/deferred-documents.md. Confined to the query's thread.
 *
 * <p>Invariant: the rule can use no triple of a deferred document. Each has a {@linkplain Evaluator#isDeferrable
 * deferrable} predicate, and a subject in that document's URL for which the evaluator has not asked.
 */
public final class DeferredDocuments {
    /** Decoding cannot be suspended, so a larger block is decoded on arrival. */
    private static final int MAX_BLOCK_BYTES = 4096;

    private final TermDictionary dictionary;
    private final DocumentTable documents;
    private final Evaluator evaluator;
    private final PredicateFilter filter;
    private final DocumentParser parser;
    private final IntSet rulePredicates = new IntOpenHashSet();
    private final BitSet requestedUrlTerms = new BitSet();

    /** Indexed by a predicate's number in a block. False means that the evaluator must be asked again. */
    private final boolean[] isKnownDeferrable = new boolean[1 << Byte.SIZE];

    private final IntPredicate numberTest = this::isDeferrable;

    /** Becomes the subject loader of {@code evaluator}. Blocks have the predicates of {@code filter}. */
    public DeferredDocuments(
            TermDictionary dictionary,
            DocumentTable documents,
            Evaluator evaluator,
            PredicateFilter filter,
            Collection<TripleSelector> ruleSelectors) {
        this.dictionary = dictionary;
        this.documents = documents;
        this.evaluator = evaluator;
        this.filter = filter;
        parser = new DocumentParser(dictionary, filter);
        ruleSelectors.forEach(selector -> rulePredicates.add(selector.predicate()));
        evaluator.setSubjectLoader(this::loadSubject);
    }

    /** Settles {@code document} without triples if {@code block} may stay encoded, and returns whether it did. */
    public boolean tryDefer(Document document, DocumentOutcome.Read outcome, byte[] block) {
        boolean isDeferred = block.length <= MAX_BLOCK_BYTES
                && !requestedUrlTerms.get(document.getUrlTerm())
                && TripleBlock.hasOnlyLocalSubjects(block, numberTest);
        if (isDeferred) {
            documents.deferDocument(document, outcome, block);
        }
        return isDeferred;
    }

    /** Decodes {@code document} if it is deferred, and returns the number of triples that the evaluator received. */
    public int decodeDocument(Document document) {
        if (!document.isDeferred()) {
            return 0;
        }
        documents.replaceBlock(document, block -> {
            IntArrayList triples = new IntArrayList();
            parser.scanBlock(document.getUrlTerm(), block, triples);
            parser.resolveTerms(triples);
            return triples.toIntArray();
        });
        int[] triples = document.getContent();
        for (int offset = document.getTriplesStart(); offset < document.getTriplesEnd(); offset += 3) {
            evaluator.addTriple(triples[offset], triples[offset + 1], triples[offset + 2], document.getIndex());
        }
        return (document.getTriplesEnd() - document.getTriplesStart()) / 3;
    }

    public long getRetainedBytes() {
        return requestedUrlTerms.size() / Byte.SIZE;
    }

    private int loadSubject(int subject) {
        int urlTerm = dictionary.removeFragment(subject);
        if (requestedUrlTerms.get(urlTerm)) {
            return 0;
        }
        requestedUrlTerms.set(urlTerm);
        Document document = documents.findDocument(urlTerm);
        return document == null ? 0 : decodeDocument(document);
    }

    private boolean isDeferrable(int number) {
        if (!isKnownDeferrable[number]) {
            int predicate = filter.getTerm(number);
            isKnownDeferrable[number] = !rulePredicates.contains(predicate) && evaluator.isDeferrable(predicate);
        }
        return isKnownDeferrable[number];
    }
}
