package io.ltq.engine.evaluation.join;

import io.ltq.engine.evaluation.plan.Operator;
import io.ltq.engine.evaluation.plan.OperatorContext;
import io.ltq.engine.evaluation.plan.PlanNode;
import io.ltq.engine.evaluation.state.SlotSet;
import java.util.List;

/**
 * Reduces the pattern of an EXISTS to the rows that decide its inequality: some value of a group exceeds a bound only
 * if the greatest one does.
 */
public final class ExtremumNode extends PlanNode {
    /**
     * The maximum or minimum of {@code valueSlot} among the rows that agree on {@code groupSlots}.
     *
     * @param domainSlot an unused slot, for the number of a set of mutually comparable values
     */
    public record Extremum(SlotSet groupSlots, int valueSlot, boolean isMaximum, int domainSlot) {}

    private final Extremum extremum;

    /** Creates the node. {@code input} must be a join of triple patterns, which has no rows during a preview. */
    public ExtremumNode(PlanNode input, Extremum extremum) {
        super(input.getSchema(), List.of(input));
        this.extremum = extremum;
    }

    @Override
    public Operator createOperator(OperatorContext context) {
        return new RunningExtremum(getInput(), extremum, context);
    }

    @Override
    public String describeNode() {
        return extremum.isMaximum() ? "running maximum" : "running minimum";
    }
}
