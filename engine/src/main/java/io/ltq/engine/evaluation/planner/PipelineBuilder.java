package io.ltq.engine.evaluation.planner;

import io.ltq.engine.evaluation.expression.Expression;
import io.ltq.engine.evaluation.expression.ExpressionTrees;
import io.ltq.engine.evaluation.join.Correlation;
import io.ltq.engine.evaluation.join.ExistsNode;
import io.ltq.engine.evaluation.modifier.ExtendNode;
import io.ltq.engine.evaluation.modifier.SortNode;
import io.ltq.engine.evaluation.plan.Emission;
import io.ltq.engine.evaluation.plan.FilterNode;
import io.ltq.engine.evaluation.plan.PlanNode;
import io.ltq.engine.evaluation.state.SlotSet;
import io.ltq.engine.evaluation.syntax.AlgebraTranslator;
import java.util.ArrayList;
import java.util.List;
import org.apache.jena.sparql.algebra.Op;
import org.apache.jena.sparql.core.Var;
import org.apache.jena.sparql.expr.E_Coalesce;
import org.apache.jena.sparql.expr.E_Exists;
import org.apache.jena.sparql.expr.E_LogicalAnd;
import org.apache.jena.sparql.expr.E_LogicalNot;
import org.apache.jena.sparql.expr.E_LogicalOr;
import org.apache.jena.sparql.expr.E_NotExists;
import org.apache.jena.sparql.expr.Expr;
import org.apache.jena.sparql.expr.ExprFunction;
import org.apache.jena.sparql.expr.ExprFunction2;
import org.apache.jena.sparql.expr.ExprFunctionOp;
import org.apache.jena.sparql.expr.ExprList;
import org.apache.jena.sparql.expr.ExprVar;

/** Stacks the operators that evaluate expressions on a plan, with what EXISTS and nondeterministic functions need. */
final class PipelineBuilder {
    private final PatternPlanner patterns;
    private final PlanningContext context;
    private final Scope scope;
    private PlanNode plan;

    PipelineBuilder(PatternPlanner patterns, Scope scope, PlanNode plan) {
        this.patterns = patterns;
        this.context = patterns.getContext();
        this.scope = scope;
        this.plan = plan;
    }

    PlanNode getPlan() {
        return plan;
    }

    PipelineBuilder addFilters(List<Expr> conditions) {
        List<Expr> impureConditions = new ArrayList<>();
        for (Expr condition : ExprList.splitConjunction(new ExprList(conditions))) {
            if (ExpressionTrees.isPure(condition)) {
                plan = plan.addFilter(context.compileCondition(condition));
            } else {
                impureConditions.add(condition);
            }
        }
        impureConditions.forEach(this::addImpureFilter);
        return this;
    }

    void addBinding(Var variable, Expr expression) {
        Expression compiled = prepareExpression(expression);
        plan = new ExtendNode(plan, context.getSlot(variable), compiled);
    }

    /** Makes the rows carry the value of {@code expression}, and returns its slot. */
    int addValue(Expr expression) {
        if (expression instanceof ExprVar variable) {
            return context.getSlot(variable.asVar());
        }
        Var variable = context.createVariable();
        addBinding(variable, expression);
        return context.getSlot(variable);
    }

    private void addImpureFilter(Expr condition) {
        Expression compiled = prepareExpression(condition);
        Emission emission = plan.getSchema().emission();
        if (condition instanceof E_NotExists) {
            emission = Emission.BLOCKING;
        } else if (isMonotone(condition)
                && plan.getInputs().stream().allMatch(input -> input.getSchema().emission() == Emission.STREAMING)) {
            emission = Emission.STREAMING;
        }
        plan = new FilterNode(plan, compiled, emission);
    }

    /** Extends the plan so that its rows have all that {@code expression} needs, and compiles it for those rows. */
    private Expression prepareExpression(Expr expression) {
        List<ExistsNode.Subpattern> subpatterns = new ArrayList<>();
        Expression compiled = context.compileExpression(replaceExists(expression, subpatterns));
        boolean isNondeterministic = ExpressionTrees.isNondeterministic(expression);
        if (!subpatterns.isEmpty()) {
            // COALESCE would take an unknown result for an error and go on to its next argument.
            boolean isDecidableEarly =
                    !isNondeterministic && !ExpressionTrees.containsMatch(expression, E_Coalesce.class::isInstance);
            plan = new ExistsNode(plan, subpatterns, isDecidableEarly ? compiled : null);
        }
        if (isNondeterministic && !followsBarrier(plan)) {
            // A successor could not derive such a row again, so it must not be sent before the end is logged.
            plan = SortNode.createBarrier(plan);
        }
        return compiled;
    }

    /** Returns {@code expression} with a variable for each EXISTS, whose plan is added to {@code subpatterns}. */
    private Expr replaceExists(Expr expression, List<ExistsNode.Subpattern> subpatterns) {
        if (expression instanceof ExprFunctionOp exists) {
            Var result = context.createVariable();
            subpatterns.add(planExists(exists, context.getSlot(result)));
            return exists instanceof E_NotExists ? new E_LogicalNot(new ExprVar(result)) : new ExprVar(result);
        }
        if (!(expression instanceof ExprFunction call) || !ExpressionTrees.containsExists(call)) {
            return expression;
        }
        List<Expr> arguments = new ArrayList<>();
        for (Expr argument : call.getArgs()) {
            arguments.add(replaceExists(argument, subpatterns));
        }
        return ExpressionTrees.copyCall(call, arguments);
    }

    private ExistsNode.Subpattern planExists(ExprFunctionOp exists, int resultSlot) {
        SlotSet outerSlots = context.getSlots(MentionedVariables.findInExpressions(List.of(exists)))
                .intersection(plan.getSlots())
                .union(scope.graph().getSlots());
        int idSlot = context.createSlot();
        Correlation correlation = new Correlation(idSlot, outerSlots);
        Scope inner =
                new Scope(scope.graph(), correlation.scanCombinations(plan.getSchema()), SlotSet.of(idSlot), false);
        plan = correlation.assignIds(plan);
        Op pattern = new AlgebraTranslator().compile(exists.getElement());
        PlanNode extremumPlan = new ExtremumPlanner(patterns, inner, outerSlots).planInequality(pattern);
        PlanNode solutions = extremumPlan != null ? extremumPlan : patterns.planPattern(pattern, inner);
        return new ExistsNode.Subpattern(solutions, idSlot, resultSlot);
    }

    /** Returns whether {@code condition}, once true for a row, stays true when more EXISTS patterns find solutions. */
    private static boolean isMonotone(Expr condition) {
        if (condition instanceof E_LogicalAnd || condition instanceof E_LogicalOr) {
            ExprFunction2 connective = (ExprFunction2) condition;
            return isMonotone(connective.getArg1()) && isMonotone(connective.getArg2());
        }
        return condition instanceof E_Exists || ExpressionTrees.isPure(condition);
    }

    /** Consecutive bindings share one barrier, so that BNODE(label) sees them as one solution. */
    private static boolean followsBarrier(PlanNode node) {
        return node instanceof SortNode || (node instanceof ExtendNode && followsBarrier(node.getInput()));
    }
}
