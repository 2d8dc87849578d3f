package io.ltq.engine.traversal.loading;

import io.ltq.engine.traversal.graph.DocumentOutcome;

/** Receives the outcome of each requested document, on the query's thread. */
public interface LoadListener {
    /** Announces an imminent outcome, so that the listener can prefetch its state of that document. */
    void prefetchDocument(int documentIndex);

    /** Returns whether the listener has taken the document as {@code block}. If not, its triples follow. */
    boolean tryDeferDocument(int documentIndex, DocumentOutcome.Read outcome, byte[] block);

    /** Precedes the outcome of a document whose response links to the next page {@code urlTerm}. */
    void onNextPageFound(int documentIndex, int urlTerm);

    void onDocumentLoaded(int documentIndex, DocumentOutcome outcome, int[] triples);
}
