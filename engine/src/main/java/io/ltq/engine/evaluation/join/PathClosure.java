package io.ltq.engine.evaluation.join;

import static io.ltq.engine.evaluation.state.RowTable.NO_ROW;
import static io.ltq.engine.evaluation.state.SupportGraph.SUPPORT_SLOT;
import static io.ltq.engine.rdf.TermDictionary.NONE;

import io.ltq.engine.evaluation.dataset.GraphScope;
import io.ltq.engine.evaluation.join.ClosureNode.Edges;
import io.ltq.engine.evaluation.join.ClosureNode.Endpoints;
import io.ltq.engine.evaluation.join.ClosureNode.Repetition;
import io.ltq.engine.evaluation.plan.Operator;
import io.ltq.engine.evaluation.plan.OperatorContext;
import io.ltq.engine.evaluation.plan.PlanNode;
import io.ltq.engine.evaluation.state.Revertible;
import io.ltq.engine.evaluation.state.RowIndex;
import io.ltq.engine.evaluation.state.RowTable;
import io.ltq.engine.evaluation.state.SlotSet;
import java.util.function.IntBinaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Incremental reachability by semi-naive evaluation: a new path is extended with the known edges from its last node,
 * and a new edge extends the known paths to its first node. An edge is consumed only once every path has been
 * expanded, so each pair of a path and an edge is examined once.
 */
final class PathClosure extends Operator implements Revertible {
    // The slots of the working row. A path is (START, NODE, GRAPH, IS_HIDDEN) and an edge is (NODE, GRAPH, TARGET).
    private static final int START = 1;
    private static final int NODE = 2;
    private static final int GRAPH = 3;
    /** Set in the empty path of ONE_OR_MORE, which is no solution and must not stand in for a cycle. */
    private static final int IS_HIDDEN = 4;

    private static final int TARGET = 5;

    private final Repetition repetition;
    private final Operator edgeInput;
    private final Endpoints edgeEndpoints;
    private final @Nullable Operator startInput;
    private final Endpoints endpoints;
    private final int graphSlot;
    private final RowTable paths;
    private final RowTable edges;
    private final RowIndex pathsByNode;
    private final RowIndex edgesByNode;
    private final IntBinaryOperator supportMerger;
    private final int[] workingRow = new int[TARGET + 1];

    /** The number of paths that have been returned and whose expansion has begun. */
    private int expandedPathCount;

    private int checkpointPathCount;

    // The next pair to examine; one of the two moves through the matches of the other.
    private int pathIndex = NO_ROW;
    private int edgeIndex = NO_ROW;
    private boolean isEdgeFixed;

    PathClosure(
            Repetition repetition,
            Edges edgePlan,
            @Nullable PlanNode starts,
            Endpoints endpoints,
            OperatorContext context) {
        super(context);
        this.repetition = repetition;
        this.edgeInput = edgePlan.plan().createOperator(context);
        this.edgeEndpoints = edgePlan.endpoints();
        this.startInput = starts == null ? null : starts.createOperator(context);
        this.endpoints = endpoints;
        this.graphSlot = edgePlan.graph().slot();
        this.paths = context.getRegistry().createTable(SlotSet.of(START, NODE, GRAPH, IS_HIDDEN));
        this.edges = context.getRegistry().createTable(SlotSet.of(NODE, GRAPH, TARGET));
        this.pathsByNode = paths.createIndex(SlotSet.of(NODE, GRAPH));
        this.edgesByNode = edges.createIndex(SlotSet.of(NODE, GRAPH));
        this.supportMerger = context.createSupportMerger();
    }

    @Override
    public boolean advanceRow() {
        while (!budget.isExhausted()) {
            if (pathIndex != NO_ROW && edgeIndex != NO_ROW) {
                extendPath();
            } else if (expandedPathCount < paths.getRowCount()) {
                if (expandNextPath()) {
                    return true;
                }
            } else if (startInput != null && startInput.advanceRow()) {
                addStart(startInput.getRow(), endpoints.fromSlot());
            } else if (edgeInput.advanceRow()) {
                addEdge(edgeInput.getRow());
            } else {
                break;
            }
        }
        return false;
    }

    @Override
    public void saveCheckpoint() {
        checkpointPathCount = expandedPathCount;
    }

    @Override
    public void restoreCheckpoint() {
        expandedPathCount = checkpointPathCount;
        pathIndex = NO_ROW;
    }

    private void addStart(int[] source, int nodeSlot) {
        loadNode(source, nodeSlot);
        workingRow[START] = workingRow[NODE];
        workingRow[IS_HIDDEN] = repetition == Repetition.ONE_OR_MORE ? 1 : 0;
        paths.internRow(workingRow);
    }

    private void addEdge(int[] source) {
        loadNode(source, edgeEndpoints.fromSlot());
        workingRow[TARGET] = source[edgeEndpoints.toSlot()];
        if (edges.addRowIfAbsent(workingRow)) {
            budget.chargeSteps(pathsByNode.extendTo(expandedPathCount));
            pathIndex = pathsByNode.findMatch(workingRow);
            edgeIndex = edges.getRowCount() - 1;
            isEdgeFixed = true;
            if (startInput == null) {
                addStart(source, edgeEndpoints.fromSlot());
            }
        }
    }

    private void loadNode(int[] source, int nodeSlot) {
        workingRow[SUPPORT_SLOT] = source[SUPPORT_SLOT];
        workingRow[NODE] = source[nodeSlot];
        workingRow[GRAPH] = graphSlot == GraphScope.MERGED ? NONE : source[graphSlot];
    }

    /** Begins to expand the next path, makes it the current row and returns whether it is a solution. */
    private boolean expandNextPath() {
        pathIndex = expandedPathCount++;
        paths.readRow(pathIndex, workingRow);
        budget.chargeSteps(1 + edgesByNode.extendTo(edges.getRowCount()));
        edgeIndex = edgesByNode.findMatch(workingRow);
        isEdgeFixed = false;
        row[SUPPORT_SLOT] = workingRow[SUPPORT_SLOT];
        row[endpoints.fromSlot()] = workingRow[START];
        row[endpoints.toSlot()] = workingRow[NODE];
        if (graphSlot != GraphScope.MERGED) {
            row[graphSlot] = workingRow[GRAPH];
        }
        return workingRow[IS_HIDDEN] == 0;
    }

    private void extendPath() {
        budget.chargeSteps(1);
        edges.readRow(edgeIndex, workingRow);
        int edgeSupport = workingRow[SUPPORT_SLOT];
        paths.readRow(pathIndex, workingRow);
        if (repetition != Repetition.ZERO_OR_ONE || workingRow[START] == workingRow[NODE]) {
            workingRow[NODE] = workingRow[TARGET];
            workingRow[IS_HIDDEN] = 0;
            if (paths.addRowIfAbsent(workingRow)) {
                paths.setLastSupport(supportMerger.applyAsInt(workingRow[SUPPORT_SLOT], edgeSupport));
            }
        }
        if (isEdgeFixed) {
            pathIndex = pathsByNode.getNextMatch(pathIndex);
        } else {
            edgeIndex = edgesByNode.getNextMatch(edgeIndex);
        }
    }
}
