package io.ltq.engine.evaluation.join;

import io.ltq.engine.evaluation.expression.Expression;
import io.ltq.engine.evaluation.plan.Operator;
import io.ltq.engine.evaluation.plan.OperatorContext;
import io.ltq.engine.evaluation.plan.PlanNode;
import java.util.List;

/** UNION, and the alternatives of a property path. */
public final class UnionNode extends PlanNode {
    public UnionNode(PlanNode left, PlanNode right) {
        super(left.getSchema().unionWith(right.getSchema()), List.of(left, right));
    }

    @Override
    public PlanNode addFilter(Expression condition) {
        return new UnionNode(getInput().addFilter(condition), getInputs().get(1).addFilter(condition));
    }

    @Override
    public PlanNode addSemiJoin(PlanNode keys) {
        List<PlanNode> branches =
                getInputs().stream().map(branch -> branch.addSemiJoin(keys)).toList();
        return branches.equals(getInputs()) ? this : new UnionNode(branches.get(0), branches.get(1));
    }

    @Override
    public Operator createOperator(OperatorContext context) {
        Operator left = getInput().createOperator(context);
        Operator right = getInputs().get(1).createOperator(context);
        return new Operator(context) {
            /** The branch that supplied the last row goes first, so that a drained one is not polled for every row. */
            private Operator current = left;

            @Override
            public boolean advanceRow() {
                if (!current.advanceRow()) {
                    current = current == left ? right : left;
                    if (!current.advanceRow()) {
                        return false;
                    }
                }
                copyRowFrom(current);
                return true;
            }
        };
    }

    @Override
    public String describeNode() {
        return "union";
    }
}
