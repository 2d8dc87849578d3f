package io.ltq.engine.traversal.loading;

import io.ltq.engine.traversal.graph.DocumentOutcome;

/** Receives the outcome of each requested document, on the query's thread. */
public interface LoadListener {
    /** Announces an imminent outcome, so that the listener can prefetch its state of that document. */
    void prefetchDocument(int documentIndex);

    void onDocumentLoaded(int documentIndex, DocumentOutcome outcome, int[] triples);
}
