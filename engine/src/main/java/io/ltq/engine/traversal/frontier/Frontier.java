package io.ltq.engine.traversal.frontier;

import io.ltq.api.Outcome;
import io.ltq.engine.traversal.graph.Document;
import org.jspecify.annotations.Nullable;

/**
 * The reachable documents that have not been requested, and the budget. Subclasses choose the order. Confined to the
 * query's thread.
 *
 * <p>Invariant: the open requests and the outcomes other than {@code skipped} number at most {@code maxDocuments}.
 */
public abstract class Frontier {
    private final int maxDocuments;
    private int usedBudget;
    private int openCount;

    Frontier(int maxDocuments) {
        this.maxDocuments = maxDocuments;
    }

    public abstract void addDocument(Document document);

    /** Records that {@code supplier} links to {@code document}, which is known already and need not be queued. */
    public void addFurtherLink(Document document, Document supplier) {}

    /** Removes and returns the next document to request, or returns null if none may be requested now. */
    public final @Nullable Document openRequest() {
        Document document = isBudgetExhausted() ? null : pollDocument();
        if (document != null) {
            usedBudget++;
            openCount++;
        }
        return document;
    }

    /** Records the outcome of a request. A skipped document returns its unit of the budget. */
    public void closeRequest(Document document, Outcome outcome) {
        openCount--;
        if (outcome == Outcome.SKIPPED) {
            usedBudget--;
        }
    }

    /** Charges the budget for a document that is restored from the log rather than requested. */
    public final void chargeRestoredDocument() {
        usedBudget++;
    }

    /** Records that {@code document} supports a row. */
    public void recordYield(Document document) {}

    public final int getOpenCount() {
        return openCount;
    }

    public final boolean isBudgetExhausted() {
        return usedBudget >= maxDocuments;
    }

    final int getRemainingBudget() {
        return maxDocuments - usedBudget;
    }

    /** Removes the next document. It may return null with documents queued only while a request is open. */
    abstract @Nullable Document pollDocument();
}
