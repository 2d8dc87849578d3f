package io.ltq.engine.evaluation.plan;

import io.ltq.engine.evaluation.expression.Expression;
import java.util.List;

/** FILTER and HAVING. */
public final class FilterNode extends PlanNode {
    private final Expression condition;

    public FilterNode(PlanNode input, Expression condition) {
        this(input, condition, input.getSchema().emission());
    }

    /** Creates a filter that is known to have {@code emission}, because it rejects the input's other rows. */
    public FilterNode(PlanNode input, Expression condition, Emission emission) {
        super(new Schema(input.getSlots(), input.getSchema().boundSlots(), emission), List.of(input));
        this.condition = condition;
    }

    @Override
    public PlanNode addFilter(Expression other) {
        return new FilterNode(
                getInput().addFilter(other), condition, getSchema().emission());
    }

    @Override
    public Operator createOperator(OperatorContext context) {
        return PipelinedOperator.filterRows(
                getInput().createOperator(context), row -> condition.testRow(row, context.getExpressions()));
    }

    @Override
    public String describeNode() {
        return "filter " + condition;
    }
}
