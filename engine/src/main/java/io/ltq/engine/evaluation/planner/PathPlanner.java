package io.ltq.engine.evaluation.planner;

import io.ltq.engine.evaluation.join.Correlation;
import io.ltq.engine.evaluation.join.UnionNode;
import io.ltq.engine.evaluation.plan.PlanNode;
import io.ltq.engine.evaluation.planner.PathStarts.Kind;
import io.ltq.engine.evaluation.planner.PathStarts.Start;
import io.ltq.engine.evaluation.state.SlotSet;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import org.apache.jena.graph.Node;
import org.apache.jena.graph.Triple;
import org.apache.jena.sparql.core.TriplePath;
import org.apache.jena.sparql.core.Var;
import org.apache.jena.sparql.expr.E_NotOneOf;
import org.apache.jena.sparql.expr.ExprList;
import org.apache.jena.sparql.expr.ExprVar;
import org.apache.jena.sparql.expr.NodeValue;
import org.apache.jena.sparql.path.P_Alt;
import org.apache.jena.sparql.path.P_Inverse;
import org.apache.jena.sparql.path.P_Link;
import org.apache.jena.sparql.path.P_NegPropSet;
import org.apache.jena.sparql.path.P_Seq;
import org.apache.jena.sparql.path.Path;
import org.jspecify.annotations.Nullable;

/** Translates the property paths of one join into triple patterns, unions and closures. */
final class PathPlanner {
    /** Keeps the time to order the closures linear in their number. */
    private static final int MAX_COMPARED_CLOSURES = 4;

    private final PlanningContext context;
    private final Scope scope;
    private final List<PlanNode> joinInputs;
    private final PathStarts starts;
    private final List<ClosurePlanner> closures = new ArrayList<>();

    /** Creates a planner that adds its plans to {@code joinInputs}. */
    PathPlanner(PlanningContext context, Scope scope, List<PlanNode> joinInputs, @Nullable PlanNode requiredValues) {
        this.context = context;
        this.scope = scope;
        this.joinInputs = joinInputs;
        this.starts = new PathStarts(context, scope, joinInputs, requiredValues);
    }

    /** Adds {@code pattern}, a part of the query's path {@code source}; its closures wait for {@link #addClosures}. */
    void addPath(TriplePath pattern, TriplePath source) {
        Node subject = pattern.getSubject();
        Node object = pattern.getObject();
        Path path = pattern.getPath();
        if (path instanceof P_Link link) {
            joinInputs.add(
                    context.createPattern(Triple.create(subject, link.getNode(), object), scope.graph(), source));
        } else if (path instanceof P_Inverse inverse) {
            addPath(new TriplePath(object, inverse.getSubPath(), subject), source);
        } else if (path instanceof P_Seq sequence) {
            Var middle = context.createVariable();
            addPath(new TriplePath(subject, sequence.getLeft(), middle), source);
            addPath(new TriplePath(middle, sequence.getRight(), object), source);
        } else if (path instanceof P_Alt alternative) {
            joinInputs.add(new UnionNode(
                    planBranch(new TriplePath(subject, alternative.getLeft(), object), source),
                    planBranch(new TriplePath(subject, alternative.getRight(), object), source)));
        } else if (path instanceof P_NegPropSet negated) {
            joinInputs.add(planNegatedSet(subject, negated, object, source));
        } else {
            closures.add(new ClosurePlanner(context, scope, pattern, source));
        }
    }

    /** Adds the closures. They come last, because the other inputs of the join can tell them where to start. */
    void addClosures() {
        while (!closures.isEmpty()) {
            ClosurePlanner next = closures.stream()
                    .filter(closure -> starts.estimateKind(closure.getPattern()) != Kind.UNKNOWN)
                    .limit(MAX_COMPARED_CLOSURES)
                    .min(Comparator.comparing(closure -> starts.estimateKind(closure.getPattern())))
                    .orElse(closures.get(0));
            closures.remove(next);
            addClosure(next);
        }
    }

    private void addClosure(ClosurePlanner closure) {
        TriplePath pattern = closure.getPattern();
        Start start = starts.chooseStart(pattern);
        boolean isRestrictedToGraph =
                starts.isRestrictedToGraph(pattern.getSubject()) || starts.isRestrictedToGraph(pattern.getObject());
        if (start.kind() != Kind.COMPLEX_INPUT) {
            joinInputs.add(closure.planClosure(start, isRestrictedToGraph));
            return;
        }
        // The input passes its values to the closure. They share a join, so that the closure cannot finish first.
        PlanNode input = Objects.requireNonNull(start.plan());
        SlotSet keySlots = SlotSet.of(context.getSlot((Var) start.node()))
                .union(scope.graph().getSlots().intersection(input.getSchema().boundSlots()));
        Correlation correlation = new Correlation(context.createSlot(), keySlots);
        Start values = new Start(start.kind(), start.node(), correlation.scanCombinations(input.getSchema()));
        joinInputs.set(
                joinInputs.indexOf(input),
                JoinBuilder.joinPlans(
                        List.of(correlation.assignIds(input), closure.planClosure(values, isRestrictedToGraph))));
    }

    private PlanNode planBranch(TriplePath branch, TriplePath source) {
        return new JoinBuilder(context, scope).addPath(branch, source).buildJoin();
    }

    private PlanNode planNegatedSet(Node subject, P_NegPropSet negated, Node object, TriplePath source) {
        if (negated.getBwdNodes().isEmpty()) {
            return planExclusion(subject, negated.getFwdNodes(), object, source);
        }
        PlanNode backward = planExclusion(object, negated.getBwdNodes(), subject, source);
        return negated.getFwdNodes().isEmpty()
                ? backward
                : new UnionNode(planExclusion(subject, negated.getFwdNodes(), object, source), backward);
    }

    private PlanNode planExclusion(Node from, List<Node> excludedPredicates, Node to, TriplePath source) {
        Var predicate = context.createVariable();
        ExprList excluded = new ExprList();
        excludedPredicates.forEach(node -> excluded.add(NodeValue.makeNode(node)));
        return context.createPattern(Triple.create(from, predicate, to), scope.graph(), source)
                .addFilter(context.compileExpression(new E_NotOneOf(new ExprVar(predicate), excluded)));
    }
}
