package io.ltq.engine.evaluation.plan;

import java.util.function.Predicate;

/** An operator that handles the rows of one input in their order, and holds none back. */
public abstract class PipelinedOperator extends Operator {
    protected final Operator input;

    /** Creates an operator whose current row is {@code row}: a new array, or the input's if it only drops rows. */
    protected PipelinedOperator(Operator input, int[] row) {
        super(input.context, row);
        this.input = input;
    }

    /** Returns an operator for the rows of {@code input} that {@code predicate} accepts. */
    public static Operator filterRows(Operator input, Predicate<int[]> predicate) {
        return new PipelinedOperator(input, input.row) {
            @Override
            public boolean advanceRow() {
                while (input.advanceRow()) {
                    if (predicate.test(row)) {
                        return true;
                    }
                }
                return false;
            }
        };
    }

    @Override
    public final boolean isSatisfied() {
        return input.isSatisfied();
    }
}
