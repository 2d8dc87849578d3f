package io.ltq.engine.evaluation.modifier;

import io.ltq.engine.evaluation.plan.Operator;
import io.ltq.engine.evaluation.plan.OperatorContext;
import io.ltq.engine.evaluation.plan.PipelinedOperator;
import io.ltq.engine.evaluation.plan.PlanNode;
import io.ltq.engine.evaluation.state.IntColumn;
import io.ltq.engine.evaluation.state.RowTable;
import io.ltq.engine.evaluation.state.SlotSet;
import java.util.List;

/** OFFSET and LIMIT over a blocking input, applied separately to each graph or outer row that it is evaluated for. */
public final class SliceNode extends PlanNode {
    private final SlotSet partitionSlots;
    private final long offset;
    private final long limit;

    public SliceNode(PlanNode input, SlotSet partitionSlots, long offset, long limit) {
        super(input.getSchema(), List.of(input));
        this.partitionSlots = partitionSlots;
        this.offset = offset;
        this.limit = limit;
    }

    @Override
    public Operator createOperator(OperatorContext context) {
        Operator source = getInput().createOperator(context);
        RowTable partitions = context.getRegistry().createTable(partitionSlots);
        IntColumn rowCounts = context.getRegistry().createColumn();
        return new PipelinedOperator(source, source.getRow()) {
            @Override
            public boolean advanceRow() {
                while (!isLimitReached() && input.advanceRow()) {
                    long position = rowCounts.incrementValue(partitions.internRow(row)) - offset;
                    if (position > 0 && position <= limit) {
                        return true;
                    }
                }
                return false;
            }

            private boolean isLimitReached() {
                return partitionSlots.isEmpty() && rowCounts.getValue(0) - offset >= limit;
            }
        };
    }

    @Override
    public String describeNode() {
        return "slice, offset " + offset + (limit == SortNode.NO_LIMIT ? "" : ", limit " + limit);
    }
}
