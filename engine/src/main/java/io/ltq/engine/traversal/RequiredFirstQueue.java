package io.ltq.engine.traversal;

import io.ltq.engine.traversal.graph.Document;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Stands before the frontier until the {@code required} path is exhausted, so that other documents cannot use up the
 * budget that its documents need. Confined to the query's thread.
 *
 * <p>A tenth of the budget passes at once. Holding back everything would add the round trips of the required path to
 * those of the first row. Nothing passes in a query that reuses documents, since a required one must not be reused.
 */
final class RequiredFirstQueue {
    private static final int BUDGET_PER_PASSED_DOCUMENT = 10;

    private final Consumer<Document> frontier;
    private final Set<Document> heldDocuments = new LinkedHashSet<>();
    private int allowance;

    RequiredFirstQueue(TraversalPlan plan, Consumer<Document> frontier) {
        this.frontier = frontier;
        if (plan.rule().required().getStarts().isEmpty()) {
            allowance = Integer.MAX_VALUE;
        } else if (plan.refresh() == null || !plan.refresh().allowsReuse()) {
            allowance = plan.maxDocuments() / BUDGET_PER_PASSED_DOCUMENT;
        }
    }

    void addDocument(Document document) {
        if (allowance > 0) {
            allowance--;
            frontier.accept(document);
        } else {
            heldDocuments.add(document);
        }
    }

    /** Passes {@code document} on if it is held, because it has turned out to be required. */
    void releaseDocument(Document document) {
        if (heldDocuments.remove(document)) {
            frontier.accept(document);
        }
    }

    void releaseAllDocuments() {
        allowance = Integer.MAX_VALUE;
        heldDocuments.forEach(frontier);
        heldDocuments.clear();
    }
}
