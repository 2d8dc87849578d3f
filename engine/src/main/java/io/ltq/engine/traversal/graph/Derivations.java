package io.ltq.engine.traversal.graph;

import static java.util.Objects.requireNonNull;

import java.util.Arrays;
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
    public static void pinDerivation(Document document, Consumer<PinnedDocument> sink) {
        for (Document current = document; current != null && !current.isPinned; current = current.getSupplier()) {
            pinDocument(current, sink);
            if (current.discoveringVisit != null) {
                // The supplier's own derivation may reach it in a state from which this link is not followed.
                pinVisits(current.discoveringVisit, sink);
                return;
            }
        }
    }

    /** Records that an earlier executor has pinned {@code document}. */
    public static void markRestored(Document document) {
        document.isPinned = true;
    }

    private static void pinVisits(Visit lastVisit, Consumer<PinnedDocument> sink) {
        for (Visit visit = lastVisit; visit != null && !visit.isPinned; visit = visit.parent) {
            visit.isPinned = true;
            for (Document document = visit.document; document != null; document = document.redirectTarget) {
                pinDocument(document, sink);
            }
        }
    }

    private static void pinDocument(Document document, Consumer<PinnedDocument> sink) {
        if (!document.isPinned) {
            document.isPinned = true;
            int[] triples = Arrays.copyOfRange(document.content, document.triplesStart, document.triplesEnd);
            sink.accept(new PinnedDocument(document.getUrlTerm(), requireNonNull(document.getOutcome()), triples));
        }
    }
}
