package io.ltq.engine.evaluation.join;

import io.ltq.engine.evaluation.expression.Expression;
import io.ltq.engine.evaluation.plan.Operator;
import io.ltq.engine.evaluation.plan.OperatorContext;
import io.ltq.engine.evaluation.plan.PipelinedOperator;
import io.ltq.engine.evaluation.plan.PlanNode;
import io.ltq.engine.evaluation.plan.Schema;
import io.ltq.engine.evaluation.state.RowTable;
import io.ltq.engine.evaluation.state.SlotSet;
import java.util.List;

/**
 * Passes the values of outer variables into a nested pattern, such as that of an EXISTS.
 *
 * <p>The pattern is not run once per outer row. Instead, each distinct combination of outer values gets an id, and the
 * table of combinations is one more input of the pattern's joins. One incremental evaluation then answers the pattern
 * for all combinations, and each of its solutions carries the id of the one it belongs to.
 *
 * @param idSlot the slot that holds the id, which is not a term id
 * @param slots the outer variables that the pattern mentions
 */
public record Correlation(int idSlot, SlotSet slots) {
    /** Returns a plan for the rows of {@code outer}, each with its id. It must be drained before a scan is read. */
    public PlanNode assignIds(PlanNode outer) {
        return new PlanNode(outer.getSchema().joinWith(Schema.ofBound(SlotSet.of(idSlot))), List.of(outer)) {
            @Override
            public PlanNode addFilter(Expression condition) {
                return assignIds(outer.addFilter(condition));
            }

            @Override
            public Operator createOperator(OperatorContext context) {
                RowTable table = context.getCorrelationTable(idSlot, slots);
                return new IdAssignment(outer.createOperator(context), context.createRow(), table, idSlot);
            }

            @Override
            public String describeNode() {
                return "collect outer values";
            }
        };
    }

    /** Returns a plan for the combinations among the rows of {@code outer}, each with its id. */
    public PlanNode scanCombinations(Schema outer) {
        return new PlanNode(outer.projectTo(slots).joinWith(Schema.ofBound(SlotSet.of(idSlot))), List.of()) {
            @Override
            public Operator createOperator(OperatorContext context) {
                return context.getRegistry().registerState(new CombinationScan(Correlation.this, context));
            }

            @Override
            public String describeNode() {
                return "outer values";
            }
        };
    }

    private static final class IdAssignment extends PipelinedOperator {
        private final RowTable table;
        private final int idSlot;

        IdAssignment(Operator input, int[] row, RowTable table, int idSlot) {
            super(input, row);
            this.table = table;
            this.idSlot = idSlot;
        }

        @Override
        public boolean advanceRow() {
            if (!input.advanceRow()) {
                return false;
            }
            copyRowFrom(input);
            row[idSlot] = table.internRow(row) + 1;
            return true;
        }
    }
}
