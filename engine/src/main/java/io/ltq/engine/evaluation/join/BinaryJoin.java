package io.ltq.engine.evaluation.join;

import static io.ltq.engine.evaluation.state.SupportGraph.SUPPORT_SLOT;
import static io.ltq.engine.rdf.TermDictionary.NONE;

import io.ltq.engine.evaluation.expression.Expression;
import io.ltq.engine.evaluation.join.BinaryJoinNode.Kind;
import io.ltq.engine.evaluation.plan.Operator;
import io.ltq.engine.evaluation.plan.OperatorContext;
import io.ltq.engine.evaluation.plan.PlanNode;
import io.ltq.engine.evaluation.state.Revertible;
import io.ltq.engine.evaluation.state.SlotSet;
import java.util.List;
import java.util.function.IntBinaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * A symmetric hash join: each new row is stored and probes the other side's stored rows. Matching pairs stream, and
 * unmatched left rows follow once the document set is closed. The right input is read only while the left one is
 * drained, because it may be correlated with it.
 */
final class BinaryJoin extends Operator implements Revertible {
    private final Kind kind;
    private final List<Expression> conditions;
    private final int[] overlapSlots;
    private final int[] rightSlots;
    private final Operator left;
    private final Operator right;
    private final SolutionStore leftRows;
    private final SolutionStore rightRows;
    private final IntBinaryOperator supportMerger;
    private final RequiredTerms requiredTerms;
    /** The store that the other input's current row is probing. */
    private @Nullable SolutionStore probedRows;

    private boolean areInputsFinished;

    BinaryJoin(BinaryJoinNode node, OperatorContext context) {
        super(context);
        PlanNode rightNode = node.getRightInput();
        SlotSet sharedSlots = node.getInput().getSlots().intersection(rightNode.getSlots());
        this.kind = node.getKind();
        this.conditions = node.getConditions();
        this.overlapSlots = node.getOverlapSlots().toArray();
        this.rightSlots = rightNode.getSlots().toArray();
        this.left = node.getInput().createOperator(context);
        int earlierTableCount = context.getDataset().getPatternTables().size();
        this.right = kind == Kind.MINUS ? context.createBlockedInput(rightNode) : rightNode.createOperator(context);
        this.leftRows = new SolutionStore(node.getInput().getSlots(), sharedSlots, context);
        this.rightRows =
                new SolutionStore(kind == Kind.MINUS ? sharedSlots : rightNode.getSlots(), sharedSlots, context);
        this.supportMerger = context.createSupportMerger();
        this.requiredTerms = new RequiredTerms(
                node.getInput().getSchema(),
                left instanceof BinaryJoin join ? join.requiredTerms : null,
                context.getRegistry());
        if (kind == Kind.OPTIONAL) {
            context.getDataset().getPatternTables().stream()
                    .skip(earlierTableCount)
                    .forEach(requiredTerms::shareWith);
        }
    }

    @Override
    public boolean advanceRow() {
        while (!areInputsFinished) {
            if (probedRows != null && advanceMatch(probedRows)) {
                return true;
            }
            if (budget.isExhausted()) {
                return false;
            }
            probedRows = null;
            if (!consumeRow()) {
                if (budget.isExhausted() || !context.isClosed()) {
                    return false;
                }
                areInputsFinished = true;
            }
        }
        return kind != Kind.JOIN && leftRows.advanceUnmarkedRow(row);
    }

    @Override
    public void restoreCheckpoint() {
        probedRows = null;
        areInputsFinished = false;
        leftRows.rewindUnmarkedRows();
    }

    private boolean consumeRow() {
        if (left.advanceRow()) {
            leftRows.addRow(left.getRow());
            requiredTerms.addRow(left.getRow());
            probedRows = rightRows.startProbe(left.getRow());
        } else if (budget.isExhausted() || !right.advanceRow()) {
            return false;
        } else if (kind != Kind.MINUS) {
            rightRows.addRow(right.getRow());
            probedRows = leftRows.startProbe(right.getRow());
        } else if (rightRows.addRowIfAbsent(right.getRow())) {
            probedRows = leftRows.startProbe(right.getRow());
        }
        return true;
    }

    private boolean advanceMatch(SolutionStore probed) {
        boolean isProbingLeft = probed == leftRows;
        int[] leftRow = isProbingLeft ? probed.getCandidate() : left.getRow();
        int[] rightRow = isProbingLeft ? right.getRow() : probed.getCandidate();
        while (probed.advanceCandidate()) {
            if (mergeRows(leftRow, rightRow) && isMatch(leftRow, rightRow)) {
                leftRows.markCurrentRow();
                if (kind != Kind.MINUS) {
                    row[SUPPORT_SLOT] = supportMerger.applyAsInt(leftRow[SUPPORT_SLOT], rightRow[SUPPORT_SLOT]);
                    return true;
                }
                if (!isProbingLeft) {
                    break;
                }
            }
        }
        return false;
    }

    /** Makes the merge of both rows the current row, and returns whether they are compatible. */
    private boolean mergeRows(int[] leftRow, int[] rightRow) {
        System.arraycopy(leftRow, 0, row, 0, row.length);
        for (int slot : rightSlots) {
            if (row[slot] == NONE) {
                row[slot] = rightRow[slot];
            } else if (rightRow[slot] != NONE && rightRow[slot] != row[slot]) {
                return false;
            }
        }
        return true;
    }

    private boolean isMatch(int[] leftRow, int[] rightRow) {
        if (kind != Kind.MINUS) {
            return Expression.testAll(conditions, row, context.getExpressions());
        }
        for (int slot : overlapSlots) {
            if (leftRow[slot] != NONE && rightRow[slot] != NONE) {
                return true;
            }
        }
        return false;
    }
}
