package io.ltq.engine.evaluation.join;

import io.ltq.engine.evaluation.expression.Equality;
import io.ltq.engine.evaluation.expression.Expression;
import io.ltq.engine.evaluation.plan.Operator;
import io.ltq.engine.evaluation.plan.OperatorContext;
import io.ltq.engine.evaluation.plan.PipelinedOperator;
import io.ltq.engine.evaluation.plan.PlanNode;
import io.ltq.engine.evaluation.state.SlotSet;
import java.util.List;
import org.apache.jena.sparql.expr.NodeValue;
import org.jspecify.annotations.Nullable;

/**
 * Adds to each row the hash key of one operand of an {@link Equality}. Two inputs without a shared variable then share
 * that key's slot, so their join tests the condition only on the pairs that can satisfy it.
 */
final class HashKeyNode extends PlanNode {
    // An expression error equals nothing, so its key differs between the sides, and from the key of every value.
    private static final int LEFT_ERROR_KEY = -1;
    private static final int RIGHT_ERROR_KEY = -2;

    /** The two inputs of a join, each with its key. */
    record KeyedInputs(PlanNode left, PlanNode right) {}

    private final Expression operand;
    private final int keySlot;
    private final int errorKey;

    private HashKeyNode(PlanNode input, Expression operand, int keySlot, int errorKey) {
        super(input.getSchema().withOptionalSlots(SlotSet.of(keySlot)), List.of(input));
        this.operand = operand;
        this.keySlot = keySlot;
        this.errorKey = errorKey;
    }

    /** Returns null unless {@code condition} equates a value of {@code left} with one of {@code right}. */
    static @Nullable KeyedInputs addKeys(PlanNode left, PlanNode right, Expression condition) {
        Equality equality = condition.getEquality();
        if (equality == null) {
            return null;
        }
        for (Equality operands : List.of(equality, equality.swapOperands())) {
            if (left.getSchema().determinesSlots(operands.first().getSlots(), right.getSchema())
                    && right.getSchema().determinesSlots(operands.second().getSlots(), left.getSchema())) {
                return new KeyedInputs(
                        new HashKeyNode(left, operands.first(), operands.keySlot(), LEFT_ERROR_KEY),
                        new HashKeyNode(right, operands.second(), operands.keySlot(), RIGHT_ERROR_KEY));
            }
        }
        return null;
    }

    @Override
    public PlanNode addFilter(Expression condition) {
        return new HashKeyNode(getInput().addFilter(condition), operand, keySlot, errorKey);
    }

    @Override
    public Operator createOperator(OperatorContext context) {
        return new PipelinedOperator(getInput().createOperator(context), context.createRow()) {
            @Override
            public boolean advanceRow() {
                if (!input.advanceRow()) {
                    return false;
                }
                copyRowFrom(input);
                NodeValue value = operand.evaluateValue(row, context.getExpressions());
                row[keySlot] = value == null ? errorKey : Equality.computeKey(value);
                return true;
            }
        };
    }

    @Override
    public String describeNode() {
        return "hash " + operand;
    }
}
