package io.ltq.engine.evaluation.planner;

import io.ltq.engine.evaluation.expression.ExpressionTrees;
import io.ltq.engine.evaluation.modifier.DistinctNode;
import io.ltq.engine.evaluation.modifier.ProjectNode;
import io.ltq.engine.evaluation.modifier.SliceNode;
import io.ltq.engine.evaluation.modifier.SortKey;
import io.ltq.engine.evaluation.modifier.SortNode;
import io.ltq.engine.evaluation.plan.Emission;
import io.ltq.engine.evaluation.plan.PlanNode;
import io.ltq.engine.evaluation.state.SlotSet;
import java.util.ArrayList;
import java.util.List;
import org.apache.jena.query.Query;
import org.apache.jena.query.SortCondition;
import org.apache.jena.sparql.algebra.Op;
import org.apache.jena.sparql.algebra.op.OpDistinctReduced;
import org.apache.jena.sparql.algebra.op.OpOrder;
import org.apache.jena.sparql.algebra.op.OpProject;
import org.apache.jena.sparql.algebra.op.OpSlice;
import org.apache.jena.sparql.expr.Expr;

/** Plans the solution modifiers of one query or subquery: ORDER BY, projection, DISTINCT, OFFSET and LIMIT. */
final class SelectPlanner {
    private final Scope scope;
    private final long offset;
    private final long limit;
    private final boolean isDistinct;
    private final SlotSet projectedSlots;
    private final List<SortCondition> sortConditions;
    private final PlanningContext context;
    private final PipelineBuilder body;

    SelectPlanner(PatternPlanner patterns, Op op, Scope scope) {
        this.context = patterns.getContext();
        this.scope = scope;
        this.offset = op instanceof OpSlice slice ? Math.max(0, slice.getStart()) : 0;
        this.limit = op instanceof OpSlice slice && slice.getLength() >= 0 ? slice.getLength() : SortNode.NO_LIMIT;
        Op unsliced = op instanceof OpSlice slice ? slice.getSubOp() : op;
        this.isDistinct = unsliced instanceof OpDistinctReduced;
        Op projection = unsliced instanceof OpDistinctReduced distinct ? distinct.getSubOp() : unsliced;
        SlotSet explicitSlots = projection instanceof OpProject project ? context.getSlots(project.getVars()) : null;
        Op sorted = projection instanceof OpProject project ? project.getSubOp() : projection;
        this.sortConditions = sorted instanceof OpOrder order ? order.getConditions() : List.of();
        this.body = patterns.startPipeline(
                sorted instanceof OpOrder order ? order.getSubOp() : sorted,
                explicitSlots == null ? scope : scope.projectTo(explicitSlots));
        this.projectedSlots = (explicitSlots == null ? context.getNamedSlots() : explicitSlots)
                .intersection(body.getPlan().getSlots())
                .union(scope.getPartitionSlots());
    }

    /** Plans the outermost SELECT, which leaves ORDER BY or LIMIT to the result stream where rows can then stream. */
    ResultPlan planResults(int[] resultSlots) {
        if (!canStreamResults()) {
            return ResultPlan.ofSequence(planSequence(/* isOrdered= */ true), resultSlots);
        }
        List<SortKey> keys = addSortKeys();
        return new ResultPlan(addDistinct(body.getPlan()), resultSlots, keys, limit);
    }

    PlanNode planSubquery() {
        return new ProjectNode(planSequence(isSliced() || scope.isOrderVisible()), projectedSlots);
    }

    private boolean canStreamResults() {
        if (offset > 0 || body.getPlan().getSchema().emission() == Emission.BLOCKING) {
            return false;
        }
        // Under DISTINCT, a later duplicate could move a row unless the row itself determines its sort key.
        return sortConditions.isEmpty()
                || (!isSliced() && (!isDistinct || sortConditions.stream().allMatch(this::readsOnlyProjection)));
    }

    private boolean readsOnlyProjection(SortCondition condition) {
        Expr expression = condition.getExpression();
        return ExpressionTrees.isPure(expression)
                && projectedSlots.containsAll(context.getSlots(expression.getVarsMentioned()));
    }

    private PlanNode planSequence(boolean isOrdered) {
        List<SortKey> keys = isOrdered ? addSortKeys() : List.of();
        PlanNode plan = body.getPlan();
        if (!keys.isEmpty()) {
            plan = new SortNode(plan, keys, isDistinct ? SortNode.NO_LIMIT : countNeededRows());
        }
        plan = addDistinct(plan);
        if (!isSliced()) {
            return plan;
        }
        if (plan.getSchema().emission() != Emission.BLOCKING) {
            // Which rows a slice keeps depends on arrival order, which a successor could not repeat.
            plan = new SortNode(plan, List.of(), countNeededRows());
        }
        return new SliceNode(plan, scope.getPartitionSlots(), offset, limit);
    }

    private List<SortKey> addSortKeys() {
        List<SortKey> keys = new ArrayList<>();
        for (SortCondition condition : sortConditions) {
            int slot = body.addValue(condition.getExpression());
            keys.add(new SortKey(slot, condition.getDirection() == Query.ORDER_DESCENDING));
        }
        return keys.stream().distinct().toList();
    }

    private PlanNode addDistinct(PlanNode plan) {
        return isDistinct ? new DistinctNode(plan, projectedSlots) : plan;
    }

    private boolean isSliced() {
        return offset > 0 || limit != SortNode.NO_LIMIT;
    }

    private long countNeededRows() {
        boolean isBounded = scope.getPartitionSlots().isEmpty() && limit < SortNode.NO_LIMIT - offset;
        return isBounded ? offset + limit : SortNode.NO_LIMIT;
    }
}
