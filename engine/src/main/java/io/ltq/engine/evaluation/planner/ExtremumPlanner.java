package io.ltq.engine.evaluation.planner;

import io.ltq.engine.evaluation.expression.ExpressionTrees;
import io.ltq.engine.evaluation.join.ExtremumNode;
import io.ltq.engine.evaluation.plan.PlanNode;
import io.ltq.engine.evaluation.state.SlotSet;
import java.util.List;
import java.util.Set;
import org.apache.jena.graph.Node;
import org.apache.jena.graph.Triple;
import org.apache.jena.sparql.algebra.Op;
import org.apache.jena.sparql.algebra.OpVars;
import org.apache.jena.sparql.algebra.op.OpBGP;
import org.apache.jena.sparql.algebra.op.OpFilter;
import org.apache.jena.sparql.core.Var;
import org.apache.jena.sparql.expr.E_GreaterThan;
import org.apache.jena.sparql.expr.E_GreaterThanOrEqual;
import org.apache.jena.sparql.expr.E_LessThan;
import org.apache.jena.sparql.expr.E_LessThanOrEqual;
import org.apache.jena.sparql.expr.Expr;
import org.jspecify.annotations.Nullable;

/**
 * Plans an EXISTS such as <code>{ ?other :author ?author ; :date ?otherDate FILTER(?otherDate &gt; ?date) }</code> as a
 * comparison of each outer row with the extremum of its group; see journal/query-shapes.md.
 */
final class ExtremumPlanner {
    private final PatternPlanner patterns;
    private final PlanningContext context;
    private final Scope scope;
    private final SlotSet outerSlots;

    /** Creates a planner for the {@code scope} inside an EXISTS, whose outer values have {@code outerSlots}. */
    ExtremumPlanner(PatternPlanner patterns, Scope scope, SlotSet outerSlots) {
        this.patterns = patterns;
        this.context = patterns.getContext();
        this.scope = scope;
        this.outerSlots = outerSlots;
    }

    /** Returns null unless {@code op} is triple patterns and one inequality between their variable and outer values. */
    @Nullable
    PlanNode planInequality(Op op) {
        if (!(op instanceof OpFilter filter
                && filter.getExprs().size() == 1
                && filter.getSubOp() instanceof OpBGP triples)) {
            return null;
        }
        Expr condition = filter.getExprs().get(0);
        boolean isGreater = condition instanceof E_GreaterThan || condition instanceof E_GreaterThanOrEqual;
        boolean isLess = condition instanceof E_LessThan || condition instanceof E_LessThanOrEqual;
        if (!(isGreater || isLess) || !ExpressionTrees.isPure(condition)) {
            return null;
        }
        List<Expr> operands = condition.getFunction().getArgs();
        for (int index = 0; index < 2; index++) {
            Expr operand = operands.get(index);
            if (operand.isVariable()
                    && isOnlyFreeObject(operand.asVar(), triples)
                    && operands.get(1 - index).getVarsMentioned().stream().noneMatch(this::isFreeVariable)) {
                return new JoinBuilder(context, scope)
                        .addInput(planExtremum(triples, operand.asVar(), isGreater == (index == 0)))
                        .buildJoin()
                        .addFilter(context.compileCondition(condition));
            }
        }
        return null;
    }

    /**
     * Returns whether {@code triples} have one subject, and no free variable but it and {@code variable}. Other patterns
     * can have far more solutions than triples, and the extremum reads them all, whereas the general plan stops early.
     */
    private boolean isOnlyFreeObject(Var variable, OpBGP triples) {
        List<Node> subjects = triples.getPattern().getList().stream()
                .map(Triple::getSubject)
                .distinct()
                .toList();
        Set<Var> freeVariables = OpVars.visibleVars(triples);
        freeVariables.removeIf(candidate -> subjects.contains(candidate) || !isFreeVariable(candidate));
        return subjects.size() == 1 && freeVariables.equals(Set.of(variable));
    }

    private boolean isFreeVariable(Var variable) {
        return !outerSlots.contains(context.getSlot(variable));
    }

    private PlanNode planExtremum(OpBGP triples, Var variable, boolean isMaximum) {
        PlanNode input = patterns.planPattern(triples, Scope.ofGraph(scope.graph()));
        SlotSet groupSlots = input.getSlots().intersection(outerSlots);
        return new ExtremumNode(
                input,
                new ExtremumNode.Extremum(groupSlots, context.getSlot(variable), isMaximum, context.createSlot()));
    }
}
