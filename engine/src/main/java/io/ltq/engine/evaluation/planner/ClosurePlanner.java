package io.ltq.engine.evaluation.planner;

import io.ltq.engine.evaluation.join.ClosureNode;
import io.ltq.engine.evaluation.join.ClosureNode.Edges;
import io.ltq.engine.evaluation.join.ClosureNode.Endpoints;
import io.ltq.engine.evaluation.join.ClosureNode.Repetition;
import io.ltq.engine.evaluation.join.UnionNode;
import io.ltq.engine.evaluation.plan.PlanNode;
import io.ltq.engine.evaluation.planner.PathStarts.Kind;
import io.ltq.engine.evaluation.planner.PathStarts.Start;
import io.ltq.engine.evaluation.scan.ValuesNode;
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

/** Plans one path with {@code ?}, {@code *} or {@code +}. */
final class ClosurePlanner {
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

    TriplePath getPattern() {
        return pattern;
    }

    /** Plans the closure. {@code isRestrictedToGraph} says that the join rejects an end that is no node of the graph. */
    PlanNode planClosure(Start start, boolean isRestrictedToGraph) {
        boolean isForward = start.node().equals(pattern.getSubject());
        Node end = isForward ? pattern.getObject() : pattern.getSubject();
        Var from = start.node() instanceof Var variable ? variable : context.createVariable();
        Var to = end instanceof Var variable && !variable.equals(from) ? variable : context.createVariable();
        PlanNode closure = new ClosureNode(
                repetition,
                planEdges(isForward),
                planStarts(start, from, isRestrictedToGraph),
                new Endpoints(context.getSlot(from), context.getSlot(to)));
        return to.equals(end)
                ? closure
                : closure.addFilter(
                        context.compileExpression(new E_SameTerm(new ExprVar(to), ExprLib.nodeToExpr(end))));
    }

    private @Nullable PlanNode planStarts(Start start, Var from, boolean isRestrictedToGraph) {
        if (start.kind() == Kind.UNKNOWN) {
            return repetition == Repetition.ONE_OR_MORE ? null : planGraphNodes(from);
        }
        JoinBuilder starts = new JoinBuilder(context, Scope.ofGraph(scope.graph()));
        starts.addInput(
                start.plan() == null
                        ? ValuesNode.ofColumn(context.getSlot(from), List.of(start.node()))
                        : start.plan());
        boolean startsAtConstants = start.kind() == Kind.CONSTANT || start.kind() == Kind.OUTER_VALUES;
        if (!startsAtConstants && !isRestrictedToGraph && repetition != Repetition.ONE_OR_MORE) {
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
