package io.ltq.engine.traversal.demand;

import io.ltq.engine.evaluation.Evaluator;
import io.ltq.engine.traversal.graph.Document;
import io.ltq.engine.traversal.graph.TripleQueue;
import java.util.ArrayDeque;
import java.util.Queue;

/** Evaluates a query that steers traversal, only ever over whole documents. Confined to the query's thread. */
final class AuxiliaryQuery {
    private final Evaluator evaluator;
    private final TripleQueue unevaluatedTriples = new TripleQueue(this::evaluateTriple);
    private final Queue<Document> unevaluatedDocuments = new ArrayDeque<>();
    private boolean hasEvaluatorWork;

    AuxiliaryQuery(Evaluator evaluator) {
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

    boolean hasWork() {
        return hasEvaluatorWork;
    }

    /** Does about {@code stepBudget} steps, and returns at least 1. Requires {@link #hasWork}. */
    int runSteps(int stepBudget) {
        while (!unevaluatedDocuments.isEmpty()) {
            Document document = unevaluatedDocuments.remove();
            evaluator.addDocument(document.getIndex(), document.getUrlTerm());
            unevaluatedTriples.addDocument(document);
        }
        int stepCount = unevaluatedTriples.drainTriples(stepBudget);
        if (unevaluatedTriples.isEmpty()) {
            long previousCount = evaluator.getStepCount();
            hasEvaluatorWork = evaluator.runSlice(stepBudget);
            stepCount += 1 + (int) (evaluator.getStepCount() - previousCount);
        }
        return stepCount;
    }

    private void evaluateTriple(int[] triples, int offset, int documentIndex) {
        evaluator.addTriple(triples[offset], triples[offset + 1], triples[offset + 2], documentIndex);
    }
}
