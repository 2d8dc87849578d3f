package io.ltq.engine.evaluation.modifier;

import io.ltq.engine.evaluation.plan.Emission;
import io.ltq.engine.evaluation.plan.Operator;
import io.ltq.engine.evaluation.plan.OperatorContext;
import io.ltq.engine.evaluation.plan.PlanNode;
import io.ltq.engine.evaluation.state.Revertible;
import io.ltq.engine.evaluation.state.RowTable;
import io.ltq.engine.evaluation.state.SlotSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** GROUP BY with its aggregates. Rows are accumulated as they arrive, so a preview only has to list the groups. */
public final class GroupNode extends PlanNode {
    private final SlotSet keySlots;
    private final List<Aggregate> aggregates;
    private final @Nullable PlanNode requiredKeys;

    /**
     * Creates the node.
     *
     * @param requiredKeys the keys of the groups that exist even without a row, as when there is no GROUP BY clause
     */
    public GroupNode(PlanNode input, SlotSet keySlots, List<Aggregate> aggregates, @Nullable PlanNode requiredKeys) {
        super(
                input.getSchema()
                        .projectTo(keySlots)
                        .withOptionalSlots(SlotSet.of(aggregates.stream()
                                .mapToInt(Aggregate::resultSlot)
                                .toArray()))
                        .delayTo(Emission.BLOCKING),
                requiredKeys == null ? List.of(input) : List.of(input, requiredKeys));
        this.keySlots = keySlots;
        this.aggregates = List.copyOf(aggregates);
        this.requiredKeys = requiredKeys;
    }

    @Override
    public Operator createOperator(OperatorContext context) {
        return context.getRegistry().registerState(new HashAggregation(context));
    }

    @Override
    public String describeNode() {
        return "group " + aggregates.stream().map(Aggregate::kind).toList();
    }

    private final class HashAggregation extends Operator implements Revertible {
        private final Operator input;
        private final @Nullable Operator requiredKeyInput;
        private final RowTable groups;
        private final GroupAccumulator[] accumulators;
        private int returnedGroupCount;

        HashAggregation(OperatorContext context) {
            super(context);
            this.input = context.createBlockedInput(getInput());
            this.requiredKeyInput = requiredKeys == null ? null : context.createBlockedInput(requiredKeys);
            this.groups = context.getRegistry().createTable(keySlots);
            this.accumulators = aggregates.stream()
                    .map(aggregate -> GroupAccumulators.createAccumulator(aggregate, context))
                    .toArray(GroupAccumulator[]::new);
        }

        @Override
        public boolean advanceRow() {
            if (returnedGroupCount == 0) {
                consumeInputs();
            }
            if (!context.isClosed() || returnedGroupCount == groups.getRowCount() || !budget.tryStep()) {
                return false;
            }
            int groupIndex = returnedGroupCount++;
            groups.readRow(groupIndex, row);
            for (int index = 0; index < accumulators.length; index++) {
                row[aggregates.get(index).resultSlot()] = accumulators[index].computeResult(groupIndex);
            }
            return true;
        }

        @Override
        public void restoreCheckpoint() {
            returnedGroupCount = 0;
        }

        private void consumeInputs() {
            while (requiredKeyInput != null && requiredKeyInput.advanceRow()) {
                groups.internRow(requiredKeyInput.getRow());
            }
            while (input.advanceRow()) {
                int groupIndex = groups.internRow(input.getRow());
                for (GroupAccumulator accumulator : accumulators) {
                    accumulator.addRow(groupIndex, input.getRow());
                }
                budget.chargeSteps(accumulators.length);
            }
        }
    }
}
