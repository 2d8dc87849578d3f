package io.ltq.engine.traversal.graph;

import static io.ltq.engine.traversal.graph.VisitTable.NO_VISIT;
import static java.util.Objects.requireNonNull;

import java.util.function.Consumer;

/**
 * Selects the documents that must be logged with a row.
 *
 * <p>Invariant: the rule reaches every pinned document from a seed through pinned documents alone. A later executor
 * that uses the pinned versions therefore reaches them all again, however the other documents have changed.
 */
public final class Derivations {
    private Derivations() {}

    /** Pins {@code document} and the documents of its derivation, and passes those not pinned before to {@code sink}. */
    public static void pinDerivation(DocumentTable documents, Document document, Consumer<Document> sink) {
        for (Document current = document; current != null && !current.isPinned(); current = current.getSupplier()) {
            pinDocument(current, sink);
            if (current.getDiscoveringVisit() != NO_VISIT) {
                // The supplier's own derivation may reach it in a state from which this link is not followed.
                pinVisits(documents, current.getDiscoveringVisit(), sink);
                return;
            }
        }
    }

    /** Returns what the log holds of {@code document}, which must not be deferred. */
    public static PinnedDocument copyDocument(DocumentTable documents, Document document) {
        return new PinnedDocument(
                document.getUrlTerm(),
                requireNonNull(document.getOutcome()),
                documents.getPages().copyLoggedTriples(document));
    }

    /** Records that an earlier executor has pinned {@code document}. */
    public static void markRestored(Document document) {
        document.markPinned();
    }

    private static void pinVisits(DocumentTable documents, int lastVisit, Consumer<Document> sink) {
        VisitTable visits = documents.getVisits();
        for (int visit = lastVisit; visit != NO_VISIT && !visits.isPinned(visit); visit = visits.getParent(visit)) {
            visits.markPinned(visit);
            Document visited = documents.getDocument(visits.getDocumentIndex(visit));
            for (Document document = visited; document != null; document = document.getRedirectTarget()) {
                pinDocument(document, sink);
            }
        }
    }

    private static void pinDocument(Document document, Consumer<Document> sink) {
        if (!document.isPinned()) {
            document.markPinned();
            sink.accept(document);
        }
    }
}
