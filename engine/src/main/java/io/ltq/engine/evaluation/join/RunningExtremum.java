package io.ltq.engine.evaluation.join;

import static io.ltq.engine.evaluation.state.RowTable.NO_ROW;

import io.ltq.engine.evaluation.expression.Comparisons;
import io.ltq.engine.evaluation.expression.OrderedDomains;
import io.ltq.engine.evaluation.plan.Operator;
import io.ltq.engine.evaluation.plan.OperatorContext;
import io.ltq.engine.evaluation.plan.PlanNode;
import io.ltq.engine.evaluation.state.IntColumn;
import io.ltq.engine.evaluation.state.RowIndex;
import io.ltq.engine.evaluation.state.RowTable;
import io.ltq.engine.evaluation.state.SlotSet;
import org.apache.jena.sparql.expr.NodeValue;

/**
 * Returns the extremum of each group and {@linkplain OrderedDomains domain}, and a new one whenever it changes. A row
 * whose value has no domain is always returned.
 *
 * <p>Invariant: the newest candidate of a group and domain is its extremum, and the older ones are superseded. The
 * state never changes during a preview, so it needs no checkpoint.
 */
final class RunningExtremum extends Operator implements ObsoleteRows {
    private final Operator input;
    private final ExtremumNode.Extremum extremum;
    private final RowTable candidates;
    private final RowIndex candidatesByKey;
    private final IntColumn supersededFlags;

    /** Per returned row, its index in {@link #candidates}. */
    private final IntColumn candidateIndexes;

    private int nextCandidateIndex;
    private int returnedRowCount;

    RunningExtremum(PlanNode input, ExtremumNode.Extremum extremum, OperatorContext context) {
        super(context);
        SlotSet domainSlots = SlotSet.of(extremum.domainSlot());
        this.input = input.createOperator(context);
        this.extremum = extremum;
        this.candidates = new RowTable(input.getSlots().union(domainSlots), context.getRegistry());
        this.candidatesByKey = candidates.createIndex(extremum.groupSlots().union(domainSlots));
        this.supersededFlags = new IntColumn(context.getRegistry());
        this.candidateIndexes = new IntColumn(context.getRegistry());
    }

    /** Drains the input first, because the join compares each returned row with all unsolved rows of its group. */
    @Override
    public boolean advanceRow() {
        while (input.advanceRow()) {
            addCandidate();
        }
        while (nextCandidateIndex < candidates.getRowCount() && budget.tryStep()) {
            int candidateIndex = nextCandidateIndex++;
            if (supersededFlags.getValue(candidateIndex) == 0) {
                candidates.readRow(candidateIndex, row);
                candidateIndexes.setValue(returnedRowCount++, candidateIndex);
                return true;
            }
        }
        return false;
    }

    @Override
    public boolean isObsolete(int rowIndex) {
        return supersededFlags.getValue(candidateIndexes.getValue(rowIndex)) != 0;
    }

    /** Adds the input's row, unless an earlier one satisfies every inequality that it does. */
    private void addCandidate() {
        copyRowFrom(input);
        NodeValue value = context.getExpressions().decodeValue(row[extremum.valueSlot()]);
        int domain = OrderedDomains.findDomain(value);
        row[extremum.domainSlot()] = domain;
        budget.chargeSteps(candidatesByKey.extendTo(candidates.getRowCount()));
        int previousIndex = domain == OrderedDomains.NO_DOMAIN ? NO_ROW : candidatesByKey.findMatch(row);
        if (previousIndex != NO_ROW) {
            int previousTerm = candidates.getCell(previousIndex, candidates.getColumn(extremum.valueSlot()));
            NodeValue previous = context.getExpressions().decodeValue(previousTerm);
            if (!(extremum.isMaximum() ? Comparisons.isLess(previous, value) : Comparisons.isLess(value, previous))) {
                return;
            }
            supersededFlags.setValue(previousIndex, 1);
        }
        candidates.addRow(row);
    }
}
