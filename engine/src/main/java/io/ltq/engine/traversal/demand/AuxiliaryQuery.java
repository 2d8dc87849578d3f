package io.ltq.engine.traversal.demand;

import io.ltq.engine.evaluation.Evaluator;
import io.ltq.engine.rdf.TermDictionary;
import io.ltq.engine.traversal.graph.Document;
import io.ltq.engine.traversal.graph.DocumentTable;
import io.ltq.engine.traversal.graph.EvaluatorFeed;
import java.util.ArrayDeque;
import java.util.Queue;

/** Evaluates a query that steers traversal, only ever over whole documents. Confined to the query's thread. */
final class AuxiliaryQuery {
    private final Evaluator evaluator;
    private final EvaluatorFeed feed;
    private final Queue<Document> unevaluatedDocuments = new ArrayDeque<>();
    private boolean hasEvaluatorWork;

    AuxiliaryQuery(Evaluator evaluator, TermDictionary dictionary, DocumentTable documents) {
        feed = new EvaluatorFeed(dictionary, documents, evaluator);
        this.evaluator = evaluator;
        hasEvaluatorWork = true;
    }

    Evaluator getEvaluator() {
        return evaluator;
    }

    /** Queues a document that was read. */
    void addDocument(Document document) {
        unevaluatedDocuments.add(document);
        hasEvaluatorWork = true;
    }

    /** Makes the following steps compute the first {@code rowLimit} rows over the documents added so far. */
    void requestPreview(int rowLimit) {
        evaluator.requestPreview(rowLimit);
        hasEvaluatorWork = true;
    }

    long getRetainedBytes() {
        return evaluator.getRetainedBytes() + feed.getRetainedBytes();
    }

    boolean hasWork() {
        return hasEvaluatorWork;
    }

    /** Does about {@code stepBudget} steps, and returns at least 1. Requires {@link #hasWork}. */
    int runSteps(int stepBudget) {
        while (!unevaluatedDocuments.isEmpty()) {
            feed.addDocument(unevaluatedDocuments.remove());
        }
        int stepCount = feed.drainTriples(stepBudget);
        if (feed.isEmpty()) {
            long previousCount = evaluator.getStepCount();
            hasEvaluatorWork = evaluator.runSlice(stepBudget);
            stepCount += 1 + (int) (evaluator.getStepCount() - previousCount);
        }
        return stepCount;
    }
}
