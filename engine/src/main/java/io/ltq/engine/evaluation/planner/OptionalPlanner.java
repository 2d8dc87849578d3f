package io.ltq.engine.evaluation.planner;

import io.ltq.engine.evaluation.expression.Expression;
import io.ltq.engine.evaluation.expression.ExpressionTrees;
import io.ltq.engine.evaluation.join.BinaryJoinNode;
import io.ltq.engine.evaluation.join.Correlation;
import io.ltq.engine.evaluation.join.DocumentOptionalNode;
import io.ltq.engine.evaluation.modifier.ProjectNode;
import io.ltq.engine.evaluation.plan.Emission;
import io.ltq.engine.evaluation.plan.PlanNode;
import io.ltq.engine.evaluation.scan.PatternNode;
import io.ltq.engine.evaluation.state.SlotSet;
import java.util.ArrayList;
import java.util.List;
import org.apache.jena.sparql.algebra.Op;
import org.apache.jena.sparql.algebra.OpVars;
import org.apache.jena.sparql.algebra.op.Op2;
import org.apache.jena.sparql.algebra.op.OpLeftJoin;
import org.apache.jena.sparql.algebra.op.OpPath;
import org.apache.jena.sparql.algebra.op.OpSequence;
import org.apache.jena.sparql.expr.Expr;
import org.apache.jena.sparql.expr.ExprList;
import org.jspecify.annotations.Nullable;

/** Plans one OPTIONAL, and passes the values of its left side to its right side where that saves work. */
final class OptionalPlanner {
    private final PatternPlanner patterns;
    private final PlanningContext context;
    private final Scope scope;

    OptionalPlanner(PatternPlanner patterns, Scope scope) {
        this.patterns = patterns;
        this.context = patterns.getContext();
        this.scope = scope;
    }

    PlanNode planOptional(OpLeftJoin op, @Nullable PlanNode requiredValues) {
        PlanNode left = patterns.planPattern(op.getLeft(), scope, requiredValues);
        PlanNode leftValues = null;
        if (containsPath(op.getRight())) {
            SlotSet sharedSlots =
                    left.getSchema().boundSlots().intersection(context.getSlots(OpVars.visibleVars(op.getRight())));
            Correlation correlation = new Correlation(
                    context.createSlot(), sharedSlots.union(scope.graph().getSlots()));
            leftValues = correlation.scanCombinations(left.getSchema());
            left = correlation.assignIds(left);
        }
        PipelineBuilder right =
                new PipelineBuilder(patterns, scope, patterns.planPattern(op.getRight(), scope, leftValues));
        if (context.isAuxiliary()
                && op.getExprs() == null
                && !scope.graph().getSlots().isEmpty()
                && left.getSchema().emission() == Emission.STREAMING
                && right.getPlan() instanceof PatternNode pattern
                && left.getSchema().determinesSlots(left.getSlots(), pattern.getSchema())) {
            return new DocumentOptionalNode(left, pattern);
        }
        List<Expr> rightConditions = new ArrayList<>();
        List<Expr> joinConditions = new ArrayList<>();
        for (Expr condition : op.getExprs() == null ? new ExprList() : ExprList.splitConjunction(op.getExprs())) {
            SlotSet readSlots = context.getSlots(MentionedVariables.findInExpressions(List.of(condition)));
            boolean needsOnlyRight = !ExpressionTrees.isNondeterministic(condition)
                    && right.getPlan().getSchema().determinesSlots(readSlots, left.getSchema());
            (needsOnlyRight ? rightConditions : joinConditions).add(condition);
        }
        PlanNode filteredRight = right.addFilters(rightConditions).getPlan();
        if (joinConditions.stream().allMatch(ExpressionTrees::isPure)) {
            return planReducedOptional(
                    left,
                    filteredRight,
                    joinConditions.stream().map(context::compileCondition).toList());
        }
        return planCorrelatedOptional(left, filteredRight, joinConditions);
    }

    /** Plans an OPTIONAL whose right side joins only the rows that share a variable's value with some left row. */
    private PlanNode planReducedOptional(PlanNode left, PlanNode right, List<Expression> conditions) {
        int[] keySlots =
                left.getSchema().boundSlots().intersection(right.getSlots()).toArray();
        if (keySlots.length > 0 && left.getSchema().emission() == Emission.STREAMING) {
            Correlation correlation = new Correlation(context.createSlot(), SlotSet.of(keySlots[0]));
            PlanNode reduced = right.addSemiJoin(
                    new ProjectNode(correlation.scanCombinations(left.getSchema()), correlation.slots()));
            if (!reduced.equals(right)) {
                return BinaryJoinNode.createOptional(correlation.assignIds(left), reduced, conditions);
            }
        }
        return BinaryJoinNode.createOptional(left, right, conditions);
    }

    /** Plans conditions that a join cannot decide pair by pair as filters of a right side that sees the left's values. */
    private PlanNode planCorrelatedOptional(PlanNode left, PlanNode right, List<Expr> conditions) {
        SlotSet readSlots = context.getSlots(MentionedVariables.findInExpressions(conditions))
                .union(right.getSlots());
        Correlation correlation =
                new Correlation(context.createSlot(), left.getSlots().intersection(readSlots));
        PlanNode pairs = JoinBuilder.joinPlans(List.of(correlation.scanCombinations(left.getSchema()), right));
        PlanNode matches = new PipelineBuilder(patterns, scope, pairs)
                .addFilters(conditions)
                .getPlan();
        return BinaryJoinNode.createOptional(correlation.assignIds(left), matches, List.of());
    }

    /** Returns whether a join or union in {@code op} has a property path as an operand. */
    private static boolean containsPath(Op op) {
        if (op instanceof Op2 binary) {
            return containsPath(binary.getLeft()) || containsPath(binary.getRight());
        }
        return op instanceof OpPath
                || (op instanceof OpSequence sequence
                        && sequence.getElements().stream().anyMatch(OptionalPlanner::containsPath));
    }
}
