package io.ltq.engine.evaluation.scan;

import static java.util.Objects.requireNonNull;

import io.ltq.engine.evaluation.dataset.PatternTable;
import io.ltq.engine.evaluation.plan.Operator;
import io.ltq.engine.evaluation.plan.OperatorContext;
import org.jspecify.annotations.Nullable;

/** The operator of a {@link SubjectSemiJoinNode}: it admits each key to a deferring table, and scans that table. */
public final class SubjectSemiJoin extends TableScan {
    private final PatternTable table;
    private final int subjectSlot;
    private @Nullable Operator keys;

    /** Creates a scan of {@code input}. {@link #setKeys} must follow before the first row is read. */
    public SubjectSemiJoin(PatternNode input, OperatorContext context) {
        this(context.getDataset().createDeferringTable(input.getPattern()), context);
    }

    private SubjectSemiJoin(PatternTable table, OperatorContext context) {
        super(table.getTable(), context);
        this.table = table;
        subjectSlot = table.getPattern().getSubjectSlot();
    }

    /** Requires that the rows of {@code keyOperator} stream and bind the pattern's subject. */
    public void setKeys(Operator keyOperator) {
        keys = keyOperator;
    }

    @Override
    public boolean skipRow() {
        while (!super.skipRow()) {
            if (budget.isExhausted() || context.getPhase() == OperatorContext.Phase.PREVIEW) {
                return false;
            }
            if (table.hasTriplesToReplay()) {
                budget.chargeSteps(1);
                table.replayTriple(row);
            } else if (requireNonNull(keys).advanceRow()) {
                budget.chargeSteps(context.getDataset().admitSubject(table, keys.getRow()[subjectSlot]));
            } else {
                return false;
            }
        }
        return true;
    }
}
