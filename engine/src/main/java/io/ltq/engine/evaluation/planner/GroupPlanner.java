package io.ltq.engine.evaluation.planner;

import io.ltq.api.ErrorCode;
import io.ltq.api.LtqException;
import io.ltq.engine.evaluation.modifier.Aggregate;
import io.ltq.engine.evaluation.modifier.ExtendNode;
import io.ltq.engine.evaluation.modifier.GroupNode;
import io.ltq.engine.evaluation.plan.PlanNode;
import io.ltq.engine.evaluation.state.SlotSet;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.apache.jena.sparql.algebra.OpVars;
import org.apache.jena.sparql.algebra.op.OpGroup;
import org.apache.jena.sparql.core.Var;
import org.apache.jena.sparql.core.VarExprList;
import org.apache.jena.sparql.expr.ExprAggregator;
import org.apache.jena.sparql.expr.ExprList;
import org.apache.jena.sparql.expr.ExprVar;
import org.apache.jena.sparql.expr.aggregate.AggAvgDistinct;
import org.apache.jena.sparql.expr.aggregate.AggCountDistinct;
import org.apache.jena.sparql.expr.aggregate.AggCountVarDistinct;
import org.apache.jena.sparql.expr.aggregate.AggCustom;
import org.apache.jena.sparql.expr.aggregate.AggGroupConcat;
import org.apache.jena.sparql.expr.aggregate.AggGroupConcatDistinct;
import org.apache.jena.sparql.expr.aggregate.AggSumDistinct;
import org.apache.jena.sparql.expr.aggregate.Aggregator;
import org.jspecify.annotations.Nullable;

/** Plans one GROUP BY: its keys and the arguments of its aggregates become slots of the input rows. */
final class GroupPlanner {
    private final PipelineBuilder input;
    private final PlanningContext context;
    /** The variables that make up a solution for {@code COUNT(DISTINCT *)}. */
    private final SlotSet solutionSlots;

    GroupPlanner(PipelineBuilder input, PlanningContext context) {
        this.input = input;
        this.context = context;
        this.solutionSlots = input.getPlan().getSlots().intersection(context.getNamedSlots());
    }

    PlanNode planGroup(OpGroup op, Scope scope) {
        VarExprList keys = op.getGroupVars();
        // A key may have the name of a variable of the pattern, which keeps its value until the rows are grouped.
        Set<Var> patternVariables = OpVars.visibleVars(op.getSubOp());
        Map<Var, Var> temporariesByKey = new LinkedHashMap<>();
        keys.forEachExpr((key, expression) -> {
            if (patternVariables.contains(key)) {
                temporariesByKey.put(key, context.createVariable());
            }
            input.addBinding(temporariesByKey.getOrDefault(key, key), expression);
        });
        List<Aggregate> aggregates = new ArrayList<>();
        for (ExprAggregator aggregate : op.getAggregators()) {
            aggregates.add(planAggregate(aggregate.getAggregator(), context.getSlot(aggregate.getVar())));
        }
        SlotSet keySlots = context.getSlots(keys.getVars().stream()
                        .map(key -> temporariesByKey.getOrDefault(key, key))
                        .toList())
                .union(scope.getPartitionSlots());
        PlanNode requiredKeys = keys.isEmpty() ? new JoinBuilder(context, scope).buildJoin() : null;
        PlanNode plan = new GroupNode(input.getPlan(), keySlots, aggregates, requiredKeys);
        for (Map.Entry<Var, Var> entry : temporariesByKey.entrySet()) {
            plan = new ExtendNode(
                    plan, context.getSlot(entry.getKey()), context.compileExpression(new ExprVar(entry.getValue())));
        }
        return plan;
    }

    private Aggregate planAggregate(Aggregator aggregator, int resultSlot) {
        if (aggregator instanceof AggCustom custom) {
            throw new LtqException(ErrorCode.UNSUPPORTED_QUERY, "aggregate <" + custom.getIRI() + "> is not supported");
        }
        ExprList arguments = aggregator.getExprList();
        boolean hasArgument = arguments != null && !arguments.isEmpty();
        int argumentSlot = hasArgument ? input.addValue(arguments.get(0)) : Aggregate.NO_ARGUMENT;
        SlotSet readSlots = hasArgument ? SlotSet.of(argumentSlot) : solutionSlots;
        return new Aggregate(
                Aggregate.Kind.valueOf(aggregator.getName().toUpperCase(Locale.ROOT)),
                argumentSlot,
                dependsOnDistinct(aggregator) ? readSlots : null,
                Objects.requireNonNullElse(getSeparator(aggregator), " "),
                resultSlot);
    }

    /** DISTINCT makes no difference to MIN, MAX and SAMPLE. */
    private static boolean dependsOnDistinct(Aggregator aggregator) {
        return aggregator instanceof AggCountDistinct
                || aggregator instanceof AggCountVarDistinct
                || aggregator instanceof AggSumDistinct
                || aggregator instanceof AggAvgDistinct
                || aggregator instanceof AggGroupConcatDistinct;
    }

    private static @Nullable String getSeparator(Aggregator aggregator) {
        if (aggregator instanceof AggGroupConcat concatenation) {
            return concatenation.getSeparator();
        }
        return aggregator instanceof AggGroupConcatDistinct concatenation ? concatenation.getSeparator() : null;
    }
}
