package io.ltq.engine.evaluation.planner;

import io.ltq.engine.evaluation.join.ClosureNode;
import io.ltq.engine.evaluation.join.ClosureNode.Edges;
import io.ltq.engine.evaluation.join.ClosureNode.Endpoints;
import io.ltq.engine.evaluation.join.ClosureNode.Repetition;
import io.ltq.engine.evaluation.join.UnionNode;
import io.ltq.engine.evaluation.modifier.ExtendNode;
import io.ltq.engine.evaluation.plan.PlanNode;
import io.ltq.engine.evaluation.scan.PatternNode;
import io.ltq.engine.evaluation.scan.ValuesNode;
import java.util.Comparator;
import java.util.List;
import org.apache.jena.graph.Node;
import org.apache.jena.graph.Triple;
import org.apache.jena.sparql.core.TriplePath;
import org.apache.jena.sparql.core.Var;
import org.apache.jena.sparql.expr.E_SameTerm;
import org.apache.jena.sparql.expr.ExprLib;
import org.apache.jena.sparql.expr.ExprVar;
import org.apache.jena.sparql.path.P_Alt;
import org.apache.jena.sparql.path.P_Path1;
import org.apache.jena.sparql.path.P_Seq;
import org.apache.jena.sparql.path.P_ZeroOrMore1;
import org.apache.jena.sparql.path.P_ZeroOrOne;
import org.apache.jena.sparql.path.Path;
import org.jspecify.annotations.Nullable;

/**
 * Plans one path with {@code ?}, {@code *} or {@code +}. A closure from every node is quadratic, so it starts, at either
 * end, from a constant or from the terms that another input of the same join binds, whenever there is one.
 */
final class ClosurePlanner {
    /** The sources of start nodes, from the most to the least selective. */
    private enum StartKind {
        CONSTANT,
        OUTER_VALUES,
        INLINE_VALUES,
        SELECTIVE_PATTERN,
        GRAPH_NODES,
        /** The ends of another path, whose empty form can yield a constant that is in no triple. */
        PATH_ENDS,
        UNKNOWN
    }

    private record Start(
            StartKind kind, Node node, @Nullable PlanNode plan) {}

    private final PlanningContext context;
    private final Scope scope;
    private final TriplePath pattern;
    private final TriplePath source;
    private final Path repeatedPath;
    private final Repetition repetition;

    ClosurePlanner(PlanningContext context, Scope scope, TriplePath pattern, TriplePath source) {
        this.context = context;
        this.scope = scope;
        this.pattern = pattern;
        this.source = source;
        this.repeatedPath = ((P_Path1) pattern.getPath()).getSubPath();
        if (pattern.getPath() instanceof P_ZeroOrOne) {
            this.repetition = Repetition.ZERO_OR_ONE;
        } else {
            this.repetition = matchesEmptyPath(pattern.getPath()) ? Repetition.ZERO_OR_MORE : Repetition.ONE_OR_MORE;
        }
    }

    boolean hasKnownStart(List<PlanNode> joinInputs) {
        return chooseStart(joinInputs).kind() != StartKind.UNKNOWN;
    }

    PlanNode planClosure(List<PlanNode> joinInputs) {
        Start start = chooseStart(joinInputs);
        boolean isForward = start.node().equals(pattern.getSubject());
        Node end = isForward ? pattern.getObject() : pattern.getSubject();
        Var from = start.node() instanceof Var variable ? variable : context.createVariable();
        Var to = end instanceof Var variable && !variable.equals(from) ? variable : context.createVariable();
        PlanNode closure = new ClosureNode(
                repetition,
                planEdges(isForward),
                planStarts(start, from),
                new Endpoints(context.getSlot(from), context.getSlot(to)));
        return to.equals(end)
                ? closure
                : closure.addFilter(
                        context.compileExpression(new E_SameTerm(new ExprVar(to), ExprLib.nodeToExpr(end))));
    }

    private Start chooseStart(List<PlanNode> joinInputs) {
        Start forward = findStart(pattern.getSubject(), joinInputs);
        Start backward = findStart(pattern.getObject(), joinInputs);
        return backward.kind().compareTo(forward.kind()) < 0 ? backward : forward;
    }

    private Start findStart(Node node, List<PlanNode> joinInputs) {
        if (!(node instanceof Var variable)) {
            return new Start(StartKind.CONSTANT, node, null);
        }
        int slot = context.getSlot(variable);
        PlanNode outerValues = scope.outerValues();
        if (outerValues != null && outerValues.getSchema().boundSlots().contains(slot)) {
            return new Start(StartKind.OUTER_VALUES, node, outerValues);
        }
        return joinInputs.stream()
                .filter(input -> input.getSchema().boundSlots().contains(slot))
                .map(input -> new Start(classifyInput(input, variable), node, input))
                .min(Comparator.comparing(Start::kind))
                .orElse(new Start(StartKind.UNKNOWN, node, null));
    }

    /** A source of start nodes is evaluated a second time, so it must be deterministic and should be cheap. */
    private StartKind classifyInput(PlanNode input, Var variable) {
        if (input instanceof PatternNode node) {
            Triple triple = node.getPattern().triple();
            if (!node.getPattern().graph().equals(scope.graph())
                    || !(variable.equals(triple.getSubject()) || variable.equals(triple.getObject()))) {
                return StartKind.UNKNOWN;
            }
            boolean hasConstantEnd =
                    triple.getSubject().isConcrete() || triple.getObject().isConcrete();
            return hasConstantEnd ? StartKind.SELECTIVE_PATTERN : StartKind.GRAPH_NODES;
        }
        if (input instanceof ClosureNode closure) {
            // Within one sequence the empty path continues from any term, as it does in ARQ.
            return closure.matchesEmptyPath() && variable.isNamedVar() ? StartKind.PATH_ENDS : StartKind.GRAPH_NODES;
        }
        return isInlineData(input) ? StartKind.INLINE_VALUES : StartKind.UNKNOWN;
    }

    private @Nullable PlanNode planStarts(Start start, Var from) {
        if (start.kind() == StartKind.UNKNOWN) {
            return repetition == Repetition.ONE_OR_MORE ? null : planGraphNodes(from);
        }
        JoinBuilder starts = new JoinBuilder(context, Scope.ofGraph(scope.graph()));
        starts.addInput(
                start.plan() == null
                        ? ValuesNode.ofColumn(context.getSlot(from), List.of(start.node()))
                        : start.plan());
        boolean mayBeOutsideGraph = start.kind() == StartKind.INLINE_VALUES || start.kind() == StartKind.PATH_ENDS;
        if (mayBeOutsideGraph && repetition != Repetition.ONE_OR_MORE) {
            // Between two variables, the empty path matches only the nodes of the graph.
            starts.addInput(planGraphNodes(from));
        }
        return starts.buildJoin();
    }

    private PlanNode planGraphNodes(Var node) {
        Var predicate = context.createVariable();
        Var other = context.createVariable();
        return new UnionNode(
                context.createPattern(Triple.create(node, predicate, other), scope.graph(), null),
                context.createPattern(Triple.create(other, predicate, node), scope.graph(), null));
    }

    private Edges planEdges(boolean isForward) {
        Var from = context.createVariable();
        Var to = context.createVariable();
        TriplePath edge = isForward ? new TriplePath(from, repeatedPath, to) : new TriplePath(to, repeatedPath, from);
        PlanNode plan = new JoinBuilder(context, Scope.ofGraph(scope.graph()))
                .addPath(edge, source)
                .buildJoin();
        return new Edges(plan, new Endpoints(context.getSlot(from), context.getSlot(to)), scope.graph());
    }

    private static boolean isInlineData(PlanNode plan) {
        return plan instanceof ValuesNode || (plan instanceof ExtendNode && isInlineData(plan.getInput()));
    }

    private static boolean matchesEmptyPath(Path path) {
        if (path instanceof P_Seq sequence) {
            return matchesEmptyPath(sequence.getLeft()) && matchesEmptyPath(sequence.getRight());
        }
        if (path instanceof P_Alt alternative) {
            return matchesEmptyPath(alternative.getLeft()) || matchesEmptyPath(alternative.getRight());
        }
        return path instanceof P_ZeroOrOne
                || path instanceof P_ZeroOrMore1
                || (path instanceof P_Path1 unary && matchesEmptyPath(unary.getSubPath()));
    }
}
