package io.ltq.engine.evaluation.plan;

import io.ltq.engine.evaluation.state.RowTable;
import java.util.List;

/**
 * A subplan that several parents may have as an input. It is evaluated once, and each parent reads the stored rows. They
 * all stream, so there are none during a preview and the state needs no checkpoint.
 */
public final class SharedNode extends PlanNode {
    /** The one operator of the subplan in an evaluation, and the rows that it has returned. */
    record Source(Operator operator, RowTable rows) {}

    /** Requires that {@code input} streams and does not depend on outer values. */
    public SharedNode(PlanNode input) {
        super(input.getSchema(), List.of(input));
    }

    @Override
    public Operator createOperator(OperatorContext context) {
        Source source = context.getSharedSource(this);
        return new Operator(context) {
            private int returnedRowCount;

            @Override
            public boolean advanceRow() {
                if (returnedRowCount < source.rows().getRowCount()) {
                    if (!budget.tryStep()) {
                        return false;
                    }
                } else if (source.operator().advanceRow()) {
                    source.rows().addRow(source.operator().getRow());
                } else {
                    return false;
                }
                source.rows().readRow(returnedRowCount++, row);
                return true;
            }
        };
    }

    @Override
    public String describeNode() {
        return "shared";
    }
}
