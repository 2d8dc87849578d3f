package io.ltq.engine.evaluation.join;

import static io.ltq.engine.evaluation.state.RowTable.NO_ROW;
import static io.ltq.engine.evaluation.state.SupportGraph.SUPPORT_SLOT;
import static io.ltq.engine.rdf.TermDictionary.NONE;

import io.ltq.engine.evaluation.expression.Expression;
import io.ltq.engine.evaluation.plan.Operator;
import io.ltq.engine.evaluation.plan.OperatorContext;
import io.ltq.engine.evaluation.plan.PlanNode;
import io.ltq.engine.evaluation.state.IntColumn;
import io.ltq.engine.evaluation.state.Revertible;
import io.ltq.engine.evaluation.state.RowIndex;
import io.ltq.engine.evaluation.state.RowTable;
import io.ltq.engine.evaluation.state.SlotSet;
import io.ltq.engine.evaluation.state.StateRegistry;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.IntBinaryOperator;
import org.apache.jena.sparql.expr.NodeValue;
import org.jspecify.annotations.Nullable;

/**
 * A mark join that holds each input row until its expression is decided.
 *
 * <p>While the document set is open, an EXISTS without a solution is unknown, not false, and its result is left
 * unbound. SPARQL's rules for errors in {@code ||} and {@code &&} are those of three-valued logic, so an expression that
 * has a value nevertheless keeps it whatever arrives later. The other rows are released when the set is closed.
 */
final class ExistsJoin extends Operator implements Revertible {
    /** One EXISTS; {@code solved} and {@code supports} are indexed by correlation id. */
    private record SubpatternState(
            Operator solutions, int idSlot, int resultSlot, RowIndex rowsById, IntColumn solved, IntColumn supports) {}

    private final Operator input;
    private final List<SubpatternState> subpatterns = new ArrayList<>();
    private final @Nullable Expression earlyTest;
    private final RowTable heldRows;
    private final IntColumn released;
    private final IntBinaryOperator supportMerger;
    private final int trueTerm;
    private final int falseTerm;

    // The held rows to examine again, because an EXISTS has become true for them.
    private @Nullable RowIndex affectedRows;
    private int nextAffectedRow = NO_ROW;

    private int finishedRowCount;

    ExistsJoin(
            PlanNode input,
            List<ExistsNode.Subpattern> plans,
            @Nullable Expression earlyTest,
            OperatorContext context) {
        super(context);
        StateRegistry registry = context.getRegistry();
        this.input = input.createOperator(context);
        this.earlyTest = earlyTest;
        this.heldRows = registry.createTable(input.getSlots());
        this.released = registry.createColumn();
        this.supportMerger = context.createSupportMerger();
        this.trueTerm = context.getDictionary().internNode(NodeValue.TRUE.asNode());
        this.falseTerm = context.getDictionary().internNode(NodeValue.FALSE.asNode());
        for (ExistsNode.Subpattern plan : plans) {
            subpatterns.add(new SubpatternState(
                    plan.pattern().createOperator(context),
                    plan.idSlot(),
                    plan.resultSlot(),
                    heldRows.createIndex(SlotSet.of(plan.idSlot())),
                    context.getSolvedFlags(plan.idSlot()),
                    registry.createColumn()));
        }
    }

    @Override
    public boolean advanceRow() {
        while (!budget.isExhausted()) {
            if (nextAffectedRow != NO_ROW) {
                int rowIndex = nextAffectedRow;
                nextAffectedRow = Objects.requireNonNull(affectedRows).getNextMatch(rowIndex);
                if (tryReleaseRow(rowIndex, NONE)) {
                    return true;
                }
            } else if (input.advanceRow()) {
                if (tryReleaseRow(heldRows.addRow(input.getRow()), NONE)) {
                    return true;
                }
            } else if (!consumeSolution()) {
                return context.isClosed() && releaseRemainingRow();
            }
        }
        return false;
    }

    @Override
    public void restoreCheckpoint() {
        nextAffectedRow = NO_ROW;
        finishedRowCount = 0;
    }

    private boolean consumeSolution() {
        for (SubpatternState subpattern : subpatterns) {
            if (!budget.isExhausted() && subpattern.solutions().advanceRow()) {
                recordSolution(subpattern, subpattern.solutions().getRow());
                return true;
            }
        }
        return false;
    }

    private void recordSolution(SubpatternState subpattern, int[] solution) {
        int id = solution[subpattern.idSlot()];
        if (subpattern.solved().getValue(id) == 0) {
            subpattern.solved().setValue(id, 1);
            subpattern.supports().setValue(id, solution[SUPPORT_SLOT]);
            affectedRows = subpattern.rowsById();
            budget.chargeSteps(affectedRows.extendTo(heldRows.getRowCount()));
            nextAffectedRow = affectedRows.findMatch(solution);
        }
    }

    private boolean releaseRemainingRow() {
        while (finishedRowCount < heldRows.getRowCount() && !budget.isExhausted()) {
            if (tryReleaseRow(finishedRowCount++, falseTerm)) {
                return true;
            }
        }
        return false;
    }

    /** Makes a held row the current one if it is decided, given {@code unsolvedResult} for each unsolved EXISTS. */
    private boolean tryReleaseRow(int rowIndex, int unsolvedResult) {
        budget.chargeSteps(1);
        if (released.getValue(rowIndex) != 0) {
            return false;
        }
        heldRows.readRow(rowIndex, row);
        boolean areAllKnown = true;
        for (SubpatternState subpattern : subpatterns) {
            boolean isSolved = subpattern.solved().getValue(row[subpattern.idSlot()]) != 0;
            row[subpattern.resultSlot()] = isSolved ? trueTerm : unsolvedResult;
            areAllKnown &= row[subpattern.resultSlot()] != NONE;
        }
        if (!areAllKnown && (earlyTest == null || earlyTest.evaluateValue(row, context.getExpressions()) == null)) {
            return false;
        }
        for (SubpatternState subpattern : subpatterns) {
            int solutionSupport = subpattern.supports().getValue(row[subpattern.idSlot()]);
            row[SUPPORT_SLOT] = supportMerger.applyAsInt(row[SUPPORT_SLOT], solutionSupport);
        }
        released.setValue(rowIndex, 1);
        return true;
    }
}
