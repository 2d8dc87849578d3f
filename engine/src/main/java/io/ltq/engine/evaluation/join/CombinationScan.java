package io.ltq.engine.evaluation.join;

import static io.ltq.engine.evaluation.state.SupportGraph.SUPPORT_SLOT;

import io.ltq.engine.evaluation.plan.Operator;
import io.ltq.engine.evaluation.plan.OperatorContext;
import io.ltq.engine.evaluation.state.IntColumn;
import io.ltq.engine.evaluation.state.Revertible;
import io.ltq.engine.evaluation.state.RowTable;
import io.ltq.engine.evaluation.state.SupportGraph;

/** Returns the combinations of outer values of a {@link Correlation}. The id of each is its row index plus one. */
final class CombinationScan extends Operator implements Revertible, ObsoleteRows {
    private final RowTable table;
    private final int idSlot;
    private final IntColumn solvedFlags;
    private int returnedRowCount;
    private int checkpointRowCount;

    CombinationScan(Correlation correlation, OperatorContext context) {
        super(context);
        this.idSlot = correlation.idSlot();
        this.table = context.getCorrelationTable(idSlot, correlation.slots());
        this.solvedFlags = context.getSolvedFlags(idSlot);
    }

    /** Returns whether the combination at {@code rowIndex} needs no further solution. */
    @Override
    public boolean isObsolete(int rowIndex) {
        return solvedFlags.getValue(rowIndex + 1) != 0;
    }

    /** Returns the row index of the combination that {@code solution} belongs to. */
    int getRowIndex(int[] solution) {
        return solution[idSlot] - 1;
    }

    @Override
    public boolean advanceRow() {
        if (returnedRowCount == table.getRowCount() || !budget.tryStep()) {
            return false;
        }
        table.readRow(returnedRowCount++, row);
        row[idSlot] = returnedRowCount;
        // To the nested pattern the outer values are constants, which need no document.
        row[SUPPORT_SLOT] = SupportGraph.EMPTY;
        return true;
    }

    @Override
    public void saveCheckpoint() {
        checkpointRowCount = returnedRowCount;
    }

    @Override
    public void restoreCheckpoint() {
        returnedRowCount = checkpointRowCount;
    }
}
