package io.ltq.engine.evaluation.planner;

import io.ltq.api.ErrorCode;
import io.ltq.api.LtqException;
import io.ltq.engine.evaluation.dataset.GraphScope;
import io.ltq.engine.evaluation.join.BinaryJoinNode;
import io.ltq.engine.evaluation.join.UnionNode;
import io.ltq.engine.evaluation.plan.Emission;
import io.ltq.engine.evaluation.plan.PlanNode;
import io.ltq.engine.evaluation.plan.SharedNode;
import io.ltq.engine.evaluation.scan.DocumentsNode;
import io.ltq.engine.evaluation.scan.ValuesNode;
import io.ltq.engine.evaluation.state.SlotSet;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import org.apache.jena.graph.Node;
import org.apache.jena.graph.Triple;
import org.apache.jena.sparql.algebra.Op;
import org.apache.jena.sparql.algebra.OpVars;
import org.apache.jena.sparql.algebra.op.OpBGP;
import org.apache.jena.sparql.algebra.op.OpDistinct;
import org.apache.jena.sparql.algebra.op.OpExtend;
import org.apache.jena.sparql.algebra.op.OpFilter;
import org.apache.jena.sparql.algebra.op.OpGraph;
import org.apache.jena.sparql.algebra.op.OpGroup;
import org.apache.jena.sparql.algebra.op.OpJoin;
import org.apache.jena.sparql.algebra.op.OpLeftJoin;
import org.apache.jena.sparql.algebra.op.OpMinus;
import org.apache.jena.sparql.algebra.op.OpModifier;
import org.apache.jena.sparql.algebra.op.OpNull;
import org.apache.jena.sparql.algebra.op.OpPath;
import org.apache.jena.sparql.algebra.op.OpSequence;
import org.apache.jena.sparql.algebra.op.OpTable;
import org.apache.jena.sparql.algebra.op.OpUnion;
import org.apache.jena.sparql.core.TriplePath;
import org.apache.jena.sparql.core.Var;
import org.jspecify.annotations.Nullable;

/** Plans graph patterns. Every row of a returned plan binds the partition slots of its {@link Scope}. */
final class PatternPlanner {
    private record Subquery(Op op, Scope scope) {}

    private final PlanningContext context;
    private final Map<Subquery, PlanNode> sharedSubqueries = new HashMap<>();

    PatternPlanner(PlanningContext context) {
        this.context = context;
    }

    PlanningContext getContext() {
        return context;
    }

    PlanNode planPattern(Op op, Scope scope) {
        return planPattern(op, scope, null);
    }

    /** Returns a plan that may omit the rows that are compatible with no row of {@code requiredValues}. */
    PlanNode planPattern(Op op, Scope scope, @Nullable PlanNode requiredValues) {
        if (op instanceof OpFilter filter) {
            return startPipeline(filter.getSubOp(), scope)
                    .addFilters(filter.getExprs().getList())
                    .getPlan();
        }
        if (op instanceof OpExtend extend) {
            PipelineBuilder pipeline = startPipeline(extend.getSubOp(), scope);
            extend.getVarExprList().forEachExpr(pipeline::addBinding);
            return pipeline.getPlan();
        }
        if (op instanceof OpUnion union) {
            return new UnionNode(
                    planPattern(union.getLeft(), scope, requiredValues),
                    planPattern(union.getRight(), scope, requiredValues));
        }
        if (op instanceof OpLeftJoin optional) {
            return new OptionalPlanner(this, scope).planOptional(optional, requiredValues);
        }
        if (op instanceof OpMinus minus) {
            return planMinus(minus, scope);
        }
        if (op instanceof OpGroup group) {
            return new GroupPlanner(startPipeline(group.getSubOp(), scope.withVisibleOrder()), context)
                    .planGroup(group, scope);
        }
        JoinBuilder join = new JoinBuilder(context, scope, requiredValues);
        if (!addJoinOperands(op, scope, join)) {
            throw new LtqException(
                    ErrorCode.UNSUPPORTED_QUERY,
                    op.getName().toUpperCase(Locale.ROOT)
                            + " is not supported: a query reads only the documents that its reachability rule reaches");
        }
        return join.buildJoin();
    }

    PipelineBuilder startPipeline(Op op, Scope scope) {
        return new PipelineBuilder(this, scope, planPattern(op, scope));
    }

    /** Flattens {@code op} into {@code join}. Returns false, having added nothing, if it is neither a join nor a leaf. */
    private boolean addJoinOperands(Op op, Scope scope, JoinBuilder join) {
        if (op instanceof OpJoin pair) {
            addOperands(List.of(pair.getLeft(), pair.getRight()), scope, join);
        } else if (op instanceof OpSequence sequence) {
            addOperands(sequence.getElements(), scope, join);
        } else if (op instanceof OpBGP patterns) {
            addTriples(patterns, scope.graph(), join);
        } else if (op instanceof OpPath path) {
            join.addPath(path.getTriplePath());
        } else if (op instanceof OpGraph graph) {
            addGraph(graph, scope, join);
        } else if (op instanceof OpTable values) {
            addValues(values, join);
        } else if (op instanceof OpModifier) {
            join.addInput(planSubquery(op, scope));
        } else {
            // DESCRIBE without a WHERE clause has no pattern.
            return op instanceof OpNull;
        }
        return true;
    }

    /** Guards repeat the conditions that lead to their links, so an auxiliary query evaluates equal subqueries once. */
    private PlanNode planSubquery(Op op, Scope scope) {
        PlanNode plan = new SelectPlanner(this, op, scope).planSubquery();
        boolean isShareable = context.isAuxiliary()
                && op instanceof OpDistinct
                && scope.outerValues() == null
                && plan.getSchema().emission() == Emission.STREAMING;
        return isShareable
                ? sharedSubqueries.computeIfAbsent(new Subquery(op, scope), unused -> new SharedNode(plan))
                : plan;
    }

    private void addOperands(List<Op> operands, Scope scope, JoinBuilder join) {
        for (Op operand : operands) {
            if (!addJoinOperands(operand, scope, join)) {
                join.addInput(planPattern(operand, scope));
            }
        }
    }

    private void addTriples(OpBGP patterns, GraphScope graph, JoinBuilder join) {
        for (Triple triple : patterns.getPattern()) {
            join.addInput(context.createPattern(triple, graph, new TriplePath(triple)));
        }
    }

    private void addGraph(OpGraph op, Scope scope, JoinBuilder join) {
        GraphScope graph = context.getNamedGraph(op.getNode());
        if (op.getSubOp() instanceof OpBGP patterns && !patterns.getPattern().isEmpty()) {
            addTriples(patterns, graph, join);
            return;
        }
        // The graph variable is not bound inside its own pattern, so a hidden one names the active graph there.
        GraphScope activeGraph = op.getNode().isVariable() ? context.getNamedGraph(context.createVariable()) : graph;
        join.addInput(planPattern(op.getSubOp(), scope.withGraph(activeGraph)));
        join.addInput(new DocumentsNode(graph.getSlots().union(activeGraph.getSlots()), graph.documentUrls()));
    }

    private void addValues(OpTable values, JoinBuilder join) {
        if (values.isJoinIdentity()) {
            return;
        }
        List<Var> variables = values.getTable().getVars();
        List<List<Node>> rows = new ArrayList<>();
        values.getTable()
                .rows()
                .forEachRemaining(binding -> rows.add(variables.stream()
                        .map(variable -> Objects.requireNonNullElse(binding.get(variable), Node.ANY))
                        .toList()));
        join.addInput(new ValuesNode(context.listSlots(variables), rows));
    }

    private PlanNode planMinus(OpMinus op, Scope scope) {
        PlanNode left = planPattern(op.getLeft(), scope);
        PlanNode right = planPattern(op.getRight(), scope);
        // Both sides also carry partition slots and outer values, which must not count as shared variables.
        SlotSet overlapSlots = context.getSlots(OpVars.visibleVars(op.getLeft()))
                .intersection(context.getSlots(OpVars.visibleVars(op.getRight())));
        return overlapSlots.isEmpty() ? left : BinaryJoinNode.createMinus(left, right, overlapSlots);
    }
}
