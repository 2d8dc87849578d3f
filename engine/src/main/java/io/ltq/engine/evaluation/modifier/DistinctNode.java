package io.ltq.engine.evaluation.modifier;

import io.ltq.engine.evaluation.plan.Operator;
import io.ltq.engine.evaluation.plan.OperatorContext;
import io.ltq.engine.evaluation.plan.PipelinedOperator;
import io.ltq.engine.evaluation.plan.PlanNode;
import io.ltq.engine.evaluation.state.RowTable;
import io.ltq.engine.evaluation.state.SlotSet;
import java.util.List;

/** DISTINCT and REDUCED: the first row for each combination of terms in the given slots. */
public final class DistinctNode extends PlanNode {
    private final SlotSet keySlots;

    public DistinctNode(PlanNode input, SlotSet keySlots) {
        super(input.getSchema(), List.of(input));
        this.keySlots = keySlots;
    }

    @Override
    public Operator createOperator(OperatorContext context) {
        RowTable seenRows = context.getRegistry().createTable(keySlots);
        return PipelinedOperator.filterRows(getInput().createOperator(context), seenRows::addRowIfAbsent);
    }

    @Override
    public String describeNode() {
        return "distinct";
    }
}
