package io.ltq.engine.traversal.demand;

import static io.ltq.engine.rdf.TermDictionary.NONE;

import io.ltq.engine.evaluation.expression.Expression;
import io.ltq.engine.evaluation.plan.OperatorContext;
import io.ltq.engine.evaluation.plan.ProbeOrder;
import io.ltq.engine.rdf.TermDictionary;
import io.ltq.engine.reachability.demand.DemandRule;
import io.ltq.engine.traversal.graph.Document;
import io.ltq.engine.traversal.graph.DocumentTable;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import org.apache.jena.sparql.expr.E_GreaterThan;
import org.apache.jena.sparql.expr.E_LessThan;
import org.apache.jena.sparql.expr.ExprVar;

/** The sort keys of the first OFFSET + LIMIT rows, as of the last update, and their order. Confined to the query's thread. */
final class Leaders {
    private static final int KEY_SLOT = 1;
    private static final int THRESHOLD_SLOT = 2;

    private final DemandRule.TopK topK;
    private final AuxiliaryQuery query;
    private final OperatorContext context;
    private final Expression sortsAfter;
    private final int[] operands;
    private final Queue<Document> unaddedDocuments = new ArrayDeque<>();
    private int[] keys = {};
    private boolean isStale = true;
    private boolean isUpdating;
    private boolean isPreviewRequested;

    Leaders(DemandRule.TopK topK, TermDictionary dictionary, DocumentTable documents, long nowEpochMillis) {
        this.topK = topK;
        query = new AuxiliaryQuery(
                topK.leaderPlan().createEvaluator(dictionary, nowEpochMillis, (terms, sortKey, rank, support) -> {}),
                dictionary,
                documents);
        context = new OperatorContext(dictionary, nowEpochMillis, THRESHOLD_SLOT + 1, ProbeOrder.ADAPTIVE);
        operands = context.createRow();
        ExprVar key = new ExprVar("key");
        ExprVar threshold = new ExprVar("threshold");
        sortsAfter = new Expression(
                topK.isDescending() ? new E_LessThan(key, threshold) : new E_GreaterThan(key, threshold),
                variable -> variable.equals(key.asVar()) ? KEY_SLOT : THRESHOLD_SLOT,
                null);
    }

    /** Returns OFFSET + LIMIT. */
    int getMaxCount() {
        return topK.rowCount();
    }

    /** Returns the keys, best first, which must not be modified. */
    int[] getKeys() {
        return keys;
    }

    /** Returns the last leader's key, or NONE while there are too few rows. */
    int getThreshold() {
        return keys.length == getMaxCount() ? keys[keys.length - 1] : NONE;
    }

    /** Orders keys as the query does. */
    int compareKeys(int first, int second) {
        context.getBudget().startSlice(Integer.MAX_VALUE);
        return topK.isDescending()
                ? context.getTermOrder().compareTerms(second, first)
                : context.getTermOrder().compareTerms(first, second);
    }

    /** Applies the filter of the link queries, under which a key that {@code <} cannot compare is never after. */
    boolean isAfterThreshold(int key) {
        int threshold = getThreshold();
        if (threshold == NONE || compareKeys(key, threshold) <= 0) {
            return false;
        }
        if (areDateTimes(key, threshold)) {
            return context.getTermOrder().compareValues(key, threshold) != 0;
        }
        operands[KEY_SLOT] = key;
        operands[THRESHOLD_SLOT] = threshold;
        return sortsAfter.testRow(operands, context.getExpressions());
    }

    /** If so, {@code <} orders them and all keys between them as the query does. */
    boolean areDateTimes(int firstKey, int secondKey) {
        context.getBudget().startSlice(Integer.MAX_VALUE);
        return context.getTermOrder().isDateTime(firstKey)
                && context.getTermOrder().isDateTime(secondKey);
    }

    void addDocument(Document document) {
        unaddedDocuments.add(document);
        isStale = true;
    }

    /** Returns whether a document has been added since the last update started. */
    boolean isStale() {
        return isStale;
    }

    void startUpdate() {
        isUpdating = isStale;
        isStale = false;
        while (!unaddedDocuments.isEmpty()) {
            query.addDocument(unaddedDocuments.remove());
        }
    }

    boolean isUpdating() {
        return isUpdating;
    }

    /** Does about {@code stepBudget} steps of the update, and returns the number done. */
    int continueUpdate(int stepBudget) {
        if (query.hasWork()) {
            return query.runSteps(stepBudget);
        }
        isPreviewRequested = !isPreviewRequested;
        if (isPreviewRequested) {
            query.requestPreview(getMaxCount());
        } else {
            List<int[]> rows = query.getEvaluator().pollPreview();
            keys = rows == null
                    ? keys
                    : rows.stream().mapToInt(row -> row[topK.keyColumn()]).toArray();
            isUpdating = false;
        }
        return 1;
    }

    long getStepCount() {
        return query.getEvaluator().getStepCount();
    }

    long getRetainedBytes() {
        return query.getRetainedBytes() + context.getRegistry().getRetainedBytes();
    }
}
