package io.ltq.engine.evaluation.join;

import static io.ltq.engine.evaluation.state.RowTable.NO_ROW;

import io.ltq.engine.evaluation.plan.Operator;
import io.ltq.engine.evaluation.plan.OperatorContext;
import io.ltq.engine.evaluation.plan.PlanNode;
import io.ltq.engine.evaluation.scan.PatternNode;
import io.ltq.engine.evaluation.state.Revertible;
import io.ltq.engine.evaluation.state.RowIndex;
import io.ltq.engine.evaluation.state.RowTable;
import java.util.List;

/**
 * OPTIONAL of one triple pattern under {@code GRAPH ?g}, in an evaluation that runs only between documents. A left row
 * then finds all of its matches at once, so an unmatched one need not wait for the end.
 */
public final class DocumentOptionalNode extends PlanNode {
    private final PatternNode right;

    /** Requires that {@code left} always binds the slots that it shares with {@code right}, the graph's among them. */
    public DocumentOptionalNode(PlanNode left, PatternNode right) {
        super(left.getSchema().withOptionalSlots(right.getSlots()), List.of(left, right));
        this.right = right;
    }

    @Override
    public Operator createOperator(OperatorContext context) {
        Operator left = getInput().createOperator(context);
        RowTable matches = context.getDataset().createPatternTable(right.getPattern());
        RowIndex index = matches.createIndex(getInput().getSlots().intersection(right.getSlots()));
        return context.getRegistry().registerState(new DocumentOptional(left, matches, index, context));
    }

    @Override
    public String describeNode() {
        return "optional within a document";
    }

    /** A match is in the document that supports its left row, so it may replace that row's support. */
    private static final class DocumentOptional extends Operator implements Revertible {
        private final Operator left;
        private final RowTable matches;
        private final RowIndex index;
        private int nextMatch = NO_ROW;

        DocumentOptional(Operator left, RowTable matches, RowIndex index, OperatorContext context) {
            super(context);
            this.left = left;
            this.matches = matches;
            this.index = index;
        }

        @Override
        public boolean advanceRow() {
            if (nextMatch == NO_ROW) {
                if (!left.advanceRow()) {
                    return false;
                }
                copyRowFrom(left);
                index.extendTo(matches.getRowCount());
                nextMatch = index.findMatch(row);
                if (nextMatch == NO_ROW) {
                    return true;
                }
            } else if (!budget.tryStep()) {
                return false;
            }
            matches.readRow(nextMatch, row);
            nextMatch = index.getNextMatch(nextMatch);
            return true;
        }

        @Override
        public void restoreCheckpoint() {
            nextMatch = NO_ROW;
        }
    }
}
