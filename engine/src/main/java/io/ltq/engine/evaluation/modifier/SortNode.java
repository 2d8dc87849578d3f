package io.ltq.engine.evaluation.modifier;

import io.ltq.engine.evaluation.plan.Emission;
import io.ltq.engine.evaluation.plan.Operator;
import io.ltq.engine.evaluation.plan.OperatorContext;
import io.ltq.engine.evaluation.plan.PlanNode;
import io.ltq.engine.evaluation.state.Revertible;
import io.ltq.engine.evaluation.state.RowTable;
import it.unimi.dsi.fastutil.ints.IntComparator;
import it.unimi.dsi.fastutil.ints.IntHeapPriorityQueue;
import java.util.List;

/** Holds all rows until the document set is closed and returns them in order: without keys, in order of arrival. */
public final class SortNode extends PlanNode {
    public static final long NO_LIMIT = Long.MAX_VALUE;

    private final List<SortKey> keys;
    private final long neededRowCount;

    /** Creates a sort whose consumer reads only the first {@code neededRowCount} rows; the others may be dropped. */
    public SortNode(PlanNode input, List<SortKey> keys, long neededRowCount) {
        super(input.getSchema().delayTo(Emission.BLOCKING), List.of(input));
        this.keys = keys;
        this.neededRowCount = neededRowCount;
    }

    /** Returns a node that only holds the rows of {@code input} back. */
    public static SortNode createBarrier(PlanNode input) {
        return new SortNode(input, List.of(), NO_LIMIT);
    }

    @Override
    public Operator createOperator(OperatorContext context) {
        return context.getRegistry().registerState(new HeapSort(context));
    }

    @Override
    public String describeNode() {
        return (keys.isEmpty() ? "buffer" : "sort") + (neededRowCount == NO_LIMIT ? "" : ", top " + neededRowCount);
    }

    /** A heap sort, because it can be suspended after any row and does not order the rows that nobody reads. */
    private final class HeapSort extends Operator implements Revertible {
        private final Operator input;
        private final RowTable rows;
        private final IntComparator comparator;
        /** The best rows that arrived while the document set was open, worst first. No worse row can be needed. */
        private final IntHeapPriorityQueue bestRows;

        private final IntHeapPriorityQueue outputHeap;
        private int enqueuedRowCount;

        HeapSort(OperatorContext context) {
            super(context);
            this.input = context.createBlockedInput(getInput());
            this.rows = context.getRegistry().createTable(getSlots().union(SortKey.collectSlots(keys)));
            this.comparator = SortKey.createComparator(keys, rows, context.getTermOrder());
            this.bestRows = new IntHeapPriorityQueue(comparator.reversed());
            this.outputHeap = new IntHeapPriorityQueue(comparator);
        }

        @Override
        public boolean advanceRow() {
            while (enqueuedRowCount == 0 && !isSatisfied() && input.advanceRow()) {
                storeRow();
            }
            if (!context.isClosed()) {
                return false;
            }
            while (enqueuedRowCount < rows.getRowCount() && budget.tryStep()) {
                outputHeap.enqueue(enqueuedRowCount++);
            }
            if (outputHeap.isEmpty() || !budget.tryStep()) {
                return false;
            }
            rows.readRow(outputHeap.dequeueInt(), row);
            context.getExpressions().startSolution();
            return true;
        }

        @Override
        public boolean isSatisfied() {
            return neededRowCount == 0 || (keys.isEmpty() && rows.getRowCount() >= neededRowCount);
        }

        @Override
        public void restoreCheckpoint() {
            outputHeap.clear();
            enqueuedRowCount = 0;
        }

        private void storeRow() {
            int rowIndex = rows.addRow(input.getRow());
            if (bestRows.size() == neededRowCount && comparator.compare(rowIndex, bestRows.firstInt()) > 0) {
                rows.truncateTo(rowIndex);
            } else if (neededRowCount != NO_LIMIT && context.getPhase() != OperatorContext.Phase.PREVIEW) {
                bestRows.enqueue(rowIndex);
                if (bestRows.size() > neededRowCount) {
                    bestRows.dequeueInt();
                }
            }
        }
    }
}
