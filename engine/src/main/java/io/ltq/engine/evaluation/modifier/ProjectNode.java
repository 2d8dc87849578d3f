package io.ltq.engine.evaluation.modifier;

import static io.ltq.engine.evaluation.state.SupportGraph.SUPPORT_SLOT;

import io.ltq.engine.evaluation.plan.Operator;
import io.ltq.engine.evaluation.plan.OperatorContext;
import io.ltq.engine.evaluation.plan.PipelinedOperator;
import io.ltq.engine.evaluation.plan.PlanNode;
import io.ltq.engine.evaluation.state.SlotSet;
import java.util.List;

/** The projection of a subquery. It unbinds all other slots, which the outer query may use for its own variables. */
public final class ProjectNode extends PlanNode {
    public ProjectNode(PlanNode input, SlotSet slots) {
        super(input.getSchema().projectTo(slots), List.of(input));
    }

    @Override
    public Operator createOperator(OperatorContext context) {
        int[] slots = getSlots().union(SlotSet.of(SUPPORT_SLOT)).toArray();
        return new PipelinedOperator(getInput().createOperator(context), context.createRow()) {
            @Override
            public boolean advanceRow() {
                if (!input.advanceRow()) {
                    return false;
                }
                for (int slot : slots) {
                    row[slot] = input.getRow()[slot];
                }
                return true;
            }
        };
    }

    @Override
    public String describeNode() {
        return "project";
    }
}
