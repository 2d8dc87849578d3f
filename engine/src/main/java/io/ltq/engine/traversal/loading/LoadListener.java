package io.ltq.engine.traversal.loading;

import io.ltq.api.Reason;
import io.ltq.engine.rdf.ParseResult;
import io.ltq.engine.traversal.graph.DocumentOutcome;
import it.unimi.dsi.fastutil.ints.IntArrays;

/** Receives the outcome of each requested document, on the query's thread. */
public interface LoadListener {
    /** Announces an imminent outcome, so that the listener can prefetch its state of that document. */
    void prefetchDocument(int documentIndex);

    void onDocumentLoaded(int documentIndex, DocumentOutcome outcome, int[] triples);

    default void onDocumentFailed(int documentIndex, ParseResult result) {
        Reason reason = result instanceof ParseResult.TooLarge ? Reason.TOO_LARGE : Reason.PARSE_ERROR;
        onDocumentLoaded(documentIndex, DocumentOutcome.ofReason(reason), IntArrays.EMPTY_ARRAY);
    }
}
