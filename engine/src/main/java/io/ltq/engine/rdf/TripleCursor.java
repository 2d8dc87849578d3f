package io.ltq.engine.rdf;

import static io.ltq.engine.rdf.TermDictionary.NONE;

/**
 * Iterates over the matching triples of an {@link IndexedDocument} for one query. A term enters the query's
 * dictionary only when a getter asks for it. Confined to the query's thread.
 */
public final class TripleCursor {
    private final IndexedDocument document;
    private final TermDictionary queryDictionary;
    private final int[] documentPattern;
    private final TripleOrder.Range candidates;

    // The last translation per position: consecutive triples mostly share their subject and predicate.
    private final int[] lastDocumentTerms = new int[3];
    private final int[] lastQueryTerms = new int[3];

    private int nextIndex;
    private int tripleNumber;

    TripleCursor(
            IndexedDocument document,
            TermDictionary queryDictionary,
            int[] documentPattern,
            TripleOrder.Range candidates) {
        this.document = document;
        this.queryDictionary = queryDictionary;
        this.documentPattern = documentPattern;
        this.candidates = candidates;
        nextIndex = candidates.start();
    }

    /** Returns an upper bound on the number of triples that {@link #moveNext} has yet to visit. */
    public int getRemainingCount() {
        return candidates.end() - nextIndex;
    }

    /** Moves to the next matching triple and returns whether there was one. */
    public boolean moveNext() {
        while (nextIndex < candidates.end()) {
            tripleNumber = candidates.tripleNumbers()[nextIndex++];
            if (matchesPosition(TripleOrder.SUBJECT) && matchesPosition(TripleOrder.OBJECT)) {
                return true;
            }
        }
        return false;
    }

    public int getSubject() {
        return translateTerm(TripleOrder.SUBJECT);
    }

    public int getPredicate() {
        return translateTerm(TripleOrder.PREDICATE);
    }

    public int getObject() {
        return translateTerm(TripleOrder.OBJECT);
    }

    private boolean matchesPosition(int position) {
        return documentPattern[position] == NONE
                || documentPattern[position] == document.getTerm(tripleNumber, position);
    }

    private int translateTerm(int position) {
        int term = document.getTerm(tripleNumber, position);
        if (term != lastDocumentTerms[position]) {
            TermDictionary source = document.getDictionary();
            lastQueryTerms[position] = queryDictionary.internEncoded(
                    source.getArray(term), source.getOffset(term), source.getLength(term));
            lastDocumentTerms[position] = term;
        }
        return lastQueryTerms[position];
    }
}
