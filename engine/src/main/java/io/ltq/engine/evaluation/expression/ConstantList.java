package io.ltq.engine.evaluation.expression;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.jena.sparql.expr.ExprEvalException;
import org.apache.jena.sparql.expr.NodeValue;

/**
 * The right side of an IN or NOT IN that has only constants, indexed by {@link Equality#computeKey}. Immutable.
 *
 * <p>Invariant: two values with different selective keys are unequal, and comparing them is no expression error.
 */
final class ConstantList {
    private final List<NodeValue> constants;
    private final Map<Integer, List<NodeValue>> constantsByKey = new HashMap<>();
    private final List<NodeValue> unindexedConstants = new ArrayList<>();

    ConstantList(List<NodeValue> constants) {
        this.constants = constants;
        for (NodeValue constant : constants) {
            int key = Equality.computeKey(constant);
            if (Equality.isSelective(key)) {
                constantsByKey.computeIfAbsent(key, unused -> new ArrayList<>()).add(constant);
            } else {
                unindexedConstants.add(constant);
            }
        }
    }

    /**
     * Returns whether {@code value} equals a constant.
     *
     * @throws ExprEvalException if it equals none, and cannot be compared with one
     */
    boolean containsValue(NodeValue value, ExpressionContext context) {
        List<NodeValue> candidates = listCandidates(Equality.computeKey(value));
        context.getBudget().chargeSteps(candidates.size());
        ExprEvalException error = null;
        for (NodeValue candidate : candidates) {
            try {
                if (Comparisons.areEqual(value, candidate)) {
                    return true;
                }
            } catch (ExprEvalException e) {
                error = e;
            }
        }
        if (error != null) {
            throw error;
        }
        return false;
    }

    private List<NodeValue> listCandidates(int key) {
        if (!Equality.isSelective(key)) {
            return constants;
        }
        List<NodeValue> candidates = new ArrayList<>(constantsByKey.getOrDefault(key, List.of()));
        candidates.addAll(unindexedConstants);
        return candidates;
    }
}
