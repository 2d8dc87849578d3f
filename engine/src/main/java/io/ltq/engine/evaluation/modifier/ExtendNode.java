package io.ltq.engine.evaluation.modifier;

import static io.ltq.engine.rdf.TermDictionary.NONE;

import io.ltq.engine.evaluation.expression.Expression;
import io.ltq.engine.evaluation.plan.Operator;
import io.ltq.engine.evaluation.plan.OperatorContext;
import io.ltq.engine.evaluation.plan.PipelinedOperator;
import io.ltq.engine.evaluation.plan.PlanNode;
import io.ltq.engine.evaluation.plan.Schema;
import io.ltq.engine.evaluation.state.SlotSet;
import java.util.List;

/** BIND, and every other expression whose value is stored: in SELECT, GROUP BY, ORDER BY or an aggregate. */
public final class ExtendNode extends PlanNode {
    private final int slot;
    private final Expression expression;

    public ExtendNode(PlanNode input, int slot, Expression expression) {
        super(
                expression.isAlwaysDefined(input.getSchema().boundSlots())
                        ? input.getSchema().joinWith(Schema.ofBound(SlotSet.of(slot)))
                        : input.getSchema().withOptionalSlots(SlotSet.of(slot)),
                List.of(input));
        this.slot = slot;
        this.expression = expression;
    }

    @Override
    public PlanNode addFilter(Expression condition) {
        return condition.getSlots().contains(slot)
                ? super.addFilter(condition)
                : new ExtendNode(getInput().addFilter(condition), slot, expression);
    }

    @Override
    public Operator createOperator(OperatorContext context) {
        return new PipelinedOperator(getInput().createOperator(context), context.createRow()) {
            @Override
            public boolean advanceRow() {
                while (input.advanceRow()) {
                    copyRowFrom(input);
                    int term = expression.evaluateTerm(row, context.getExpressions());
                    // Inside EXISTS, the outer row may have bound the variable already.
                    if (row[slot] == NONE) {
                        row[slot] = term;
                    }
                    if (term == NONE || term == row[slot]) {
                        return true;
                    }
                }
                return false;
            }
        };
    }

    @Override
    public String describeNode() {
        return "bind " + expression;
    }
}
