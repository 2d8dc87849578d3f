package io.ltq.engine.evaluation.join;

import io.ltq.engine.evaluation.plan.Operator;
import io.ltq.engine.evaluation.plan.OperatorContext;
import io.ltq.engine.evaluation.plan.PlanNode;
import io.ltq.engine.evaluation.scan.TableScan;
import io.ltq.engine.evaluation.state.RowIndex;
import io.ltq.engine.evaluation.state.RowTable;
import io.ltq.engine.evaluation.state.SlotSet;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** One input of an n-way join: the rows consumed from it so far, and the indexes that probes have asked for. */
final class JoinInput {
    private final int position;
    private final PlanNode node;
    private final Operator operator;
    /** Set if the input already stores its rows, which are then not copied. */
    private final @Nullable TableScan scan;

    private final RowTable table;
    private final Map<SlotSet, RowIndex> indexes = new HashMap<>();

    JoinInput(int position, PlanNode node, Operator operator, OperatorContext context) {
        this.position = position;
        this.node = node;
        this.operator = operator;
        this.scan = operator instanceof TableScan tableScan ? tableScan : null;
        this.table = scan == null ? context.getRegistry().createTable(node.getSlots()) : scan.getTable();
    }

    /** Consumes the input's next row, if there is one, which makes it visible to probes. */
    boolean consumeRow() {
        if (scan != null) {
            return scan.skipRow();
        }
        if (!operator.advanceRow()) {
            return false;
        }
        table.addRow(operator.getRow());
        return true;
    }

    int getConsumedRowCount() {
        return scan == null ? table.getRowCount() : scan.getReturnedRowCount();
    }

    RowIndex getIndex(SlotSet keySlots) {
        return indexes.computeIfAbsent(keySlots, table::createIndex);
    }

    /** Returns null unless this input is the outer values of a nested pattern. */
    @Nullable
    CombinationScan getOuterValues() {
        return operator instanceof CombinationScan outerValues ? outerValues : null;
    }

    @Nullable
    ObsoleteRows getObsoleteRows() {
        return operator instanceof ObsoleteRows obsoleteRows ? obsoleteRows : null;
    }

    Operator getOperator() {
        return operator;
    }

    int getPosition() {
        return position;
    }

    PlanNode getNode() {
        return node;
    }

    RowTable getTable() {
        return table;
    }
}
