package io.ltq.engine.evaluation.scan;

import io.ltq.engine.evaluation.plan.Operator;
import io.ltq.engine.evaluation.plan.OperatorContext;
import io.ltq.engine.evaluation.state.RowTable;

/** Returns each row of a dataset table once. A join may use the rows returned so far in place. */
public class TableScan extends Operator {
    private final RowTable table;
    private int returnedRowCount;

    public TableScan(RowTable table, OperatorContext context) {
        super(context);
        this.table = table;
    }

    @Override
    public final boolean advanceRow() {
        if (!skipRow()) {
            return false;
        }
        table.readRow(returnedRowCount - 1, row);
        return true;
    }

    /** Works like {@link #advanceRow}, but leaves the row in the table. */
    public boolean skipRow() {
        if (returnedRowCount == table.getRowCount()
                || context.getPhase() == OperatorContext.Phase.PREVIEW
                || !budget.tryStep()) {
            return false;
        }
        returnedRowCount++;
        return true;
    }

    public final RowTable getTable() {
        return table;
    }

    public final int getReturnedRowCount() {
        return returnedRowCount;
    }
}
