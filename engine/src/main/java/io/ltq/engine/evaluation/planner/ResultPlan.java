package io.ltq.engine.evaluation.planner;

import io.ltq.engine.evaluation.modifier.SortKey;
import io.ltq.engine.evaluation.modifier.SortNode;
import io.ltq.engine.evaluation.plan.Emission;
import io.ltq.engine.evaluation.plan.PlanNode;
import java.util.List;

/**
 * A plan, and how its rows become the result stream.
 *
 * @param resultSlots the slot of each result variable
 * @param rankKeys the order that ranks express; empty if the order of emission is the result order
 * @param rowLimit the number of rows after which the stream ends
 */
public record ResultPlan(PlanNode root, int[] resultSlots, List<SortKey> rankKeys, long rowLimit) {
    /** Returns a plan whose result is all rows of {@code root}, in their order. */
    static ResultPlan ofSequence(PlanNode root, int[] resultSlots) {
        return new ResultPlan(root, resultSlots, List.of(), SortNode.NO_LIMIT);
    }

    public boolean streamsAllRows() {
        return root.getSchema().emission() == Emission.STREAMING;
    }
}
