package io.ltq.engine.evaluation.plan;

import io.ltq.engine.evaluation.state.StepBudget;

/** A resumable cursor over the solutions of one plan node. Confined to the query's thread. */
public abstract class Operator {
    protected final int[] row;
    protected final OperatorContext context;
    protected final StepBudget budget;

    protected Operator(OperatorContext context) {
        this(context, context.createRow());
    }

    Operator(OperatorContext context, int[] row) {
        this.row = row;
        this.context = context;
        this.budget = context.getBudget();
    }

    /**
     * Moves to the next row and returns whether there is one. If this returns false and the step budget is exhausted,
     * the operator is suspended. If the budget is not exhausted, it and all its inputs are <em>drained</em>: they have
     * no more rows until triples are added or the document set is closed.
     */
    public abstract boolean advanceRow();

    /** Returns the current row: always the same array, which only this operator writes. */
    public final int[] getRow() {
        return row;
    }

    /** Returns whether further documents can no longer change this operator's rows. */
    public boolean isSatisfied() {
        return false;
    }

    protected final void copyRowFrom(Operator source) {
        System.arraycopy(source.row, 0, row, 0, row.length);
    }
}
