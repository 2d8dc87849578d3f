package io.ltq.engine.evaluation.planner;

import io.ltq.api.ErrorCode;
import io.ltq.api.LtqException;
import io.ltq.engine.evaluation.dataset.GraphScope;
import io.ltq.engine.evaluation.expression.Expression;
import io.ltq.engine.evaluation.expression.ExpressionTrees;
import io.ltq.engine.evaluation.join.BinaryJoinNode;
import io.ltq.engine.evaluation.join.Correlation;
import io.ltq.engine.evaluation.join.UnionNode;
import io.ltq.engine.evaluation.modifier.ProjectNode;
import io.ltq.engine.evaluation.plan.Emission;
import io.ltq.engine.evaluation.plan.PlanNode;
import io.ltq.engine.evaluation.scan.DocumentsNode;
import io.ltq.engine.evaluation.scan.ValuesNode;
import io.ltq.engine.evaluation.state.SlotSet;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import org.apache.jena.graph.Node;
import org.apache.jena.graph.Triple;
import org.apache.jena.sparql.algebra.Op;
import org.apache.jena.sparql.algebra.OpVars;
import org.apache.jena.sparql.algebra.op.OpBGP;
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
import org.apache.jena.sparql.expr.Expr;
import org.apache.jena.sparql.expr.ExprList;

/** Plans graph patterns. Every row of a returned plan binds the partition slots of its {@link Scope}. */
final class PatternPlanner {
    private final PlanningContext context;

    PatternPlanner(PlanningContext context) {
        this.context = context;
    }

    PlanningContext getContext() {
        return context;
    }

    PlanNode planPattern(Op op, Scope scope) {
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
            return new UnionNode(planPattern(union.getLeft(), scope), planPattern(union.getRight(), scope));
        }
        if (op instanceof OpLeftJoin optional) {
            return planOptional(optional, scope);
        }
        if (op instanceof OpMinus minus) {
            return planMinus(minus, scope);
        }
        if (op instanceof OpGroup group) {
            return new GroupPlanner(startPipeline(group.getSubOp(), scope.withVisibleOrder()), context)
                    .planGroup(group, scope);
        }
        JoinBuilder join = new JoinBuilder(context, scope);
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
            join.addInput(new SelectPlanner(this, op, scope).planSubquery());
        } else {
            // DESCRIBE without a WHERE clause has no pattern.
            return op instanceof OpNull;
        }
        return true;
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

    private PlanNode planOptional(OpLeftJoin op, Scope scope) {
        PlanNode left = planPattern(op.getLeft(), scope);
        PipelineBuilder right = startPipeline(op.getRight(), scope);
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
                    joinConditions.stream().map(context::compileExpression).toList());
        }
        return planCorrelatedOptional(left, filteredRight, joinConditions, scope);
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
    private PlanNode planCorrelatedOptional(PlanNode left, PlanNode right, List<Expr> conditions, Scope scope) {
        SlotSet readSlots = context.getSlots(MentionedVariables.findInExpressions(conditions))
                .union(right.getSlots());
        Correlation correlation =
                new Correlation(context.createSlot(), left.getSlots().intersection(readSlots));
        PlanNode pairs = JoinBuilder.joinPlans(List.of(correlation.scanCombinations(left.getSchema()), right));
        PlanNode matches =
                new PipelineBuilder(this, scope, pairs).addFilters(conditions).getPlan();
        return BinaryJoinNode.createOptional(correlation.assignIds(left), matches, List.of());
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
