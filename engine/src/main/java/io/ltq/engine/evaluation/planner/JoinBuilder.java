package io.ltq.engine.evaluation.planner;

import io.ltq.engine.evaluation.join.BinaryJoinNode;
import io.ltq.engine.evaluation.join.JoinGraph;
import io.ltq.engine.evaluation.join.MultiwayJoinNode;
import io.ltq.engine.evaluation.plan.PlanNode;
import io.ltq.engine.evaluation.plan.SharedNode;
import io.ltq.engine.evaluation.scan.DocumentsNode;
import io.ltq.engine.evaluation.scan.PatternNode;
import io.ltq.engine.evaluation.scan.SubjectSemiJoinNode;
import io.ltq.engine.evaluation.state.SlotSet;
import java.util.ArrayList;
import java.util.List;
import org.apache.jena.sparql.core.TriplePath;
import org.jspecify.annotations.Nullable;

/** Collects the operands of one inner join, and chooses the join operators for them. */
final class JoinBuilder {
    private final Scope scope;
    private final List<PlanNode> inputs = new ArrayList<>();
    private final PathPlanner paths;

    JoinBuilder(PlanningContext context, Scope scope) {
        this(context, scope, null);
    }

    /** Creates a builder whose join may omit the rows that are compatible with no row of {@code requiredValues}. */
    JoinBuilder(PlanningContext context, Scope scope, @Nullable PlanNode requiredValues) {
        this.scope = scope;
        this.paths = new PathPlanner(context, scope, inputs, requiredValues);
    }

    JoinBuilder addInput(PlanNode input) {
        inputs.add(input);
        return this;
    }

    void addPath(TriplePath path) {
        paths.addPath(path, path);
    }

    /** Adds {@code path}, which is a part of the query's property path {@code source}. */
    JoinBuilder addPath(TriplePath path, TriplePath source) {
        paths.addPath(path, source);
        return this;
    }

    /** Returns the join of the operands and of the inputs that bind the scope's partition slots. */
    PlanNode buildJoin() {
        paths.addClosures();
        if (scope.outerValues() != null) {
            inputs.add(0, scope.outerValues());
        }
        SlotSet graphSlots = scope.graph().getSlots();
        if (!graphSlots.isEmpty()
                && inputs.stream()
                        .noneMatch(input -> input.getSchema().boundSlots().containsAll(graphSlots))) {
            inputs.add(new DocumentsNode(graphSlots, scope.graph().documentUrls()));
        }
        inputs.replaceAll(this::restrictToSharedSubjects);
        return joinPlans(inputs);
    }

    /** A shared subquery can be read twice without being evaluated twice, so it also selects a pattern's subjects. */
    private PlanNode restrictToSharedSubjects(PlanNode input) {
        for (PlanNode keys : inputs) {
            if (keys instanceof SharedNode
                    && input instanceof PatternNode pattern
                    && SubjectSemiJoinNode.isApplicable(keys, pattern)) {
                return new SubjectSemiJoinNode(keys, pattern);
            }
        }
        return input;
    }

    /** Joins {@code plans} with one n-way join, except for those in which a shared variable may be unbound. */
    static PlanNode joinPlans(List<PlanNode> plans) {
        SlotSet sharedSlots = JoinGraph.findSharedSlots(plans);
        List<PlanNode> fullyBound = new ArrayList<>();
        List<PlanNode> operands = new ArrayList<>();
        for (PlanNode plan : plans) {
            boolean isFullyBound =
                    plan.getSchema().boundSlots().containsAll(plan.getSlots().intersection(sharedSlots));
            (isFullyBound ? fullyBound : operands).add(plan);
        }
        if (operands.isEmpty()) {
            return MultiwayJoinNode.createJoin(fullyBound);
        }
        // One n-way join per connected component, lest those that only the other operands connect form a product.
        JoinGraph.listComponents(fullyBound).forEach(component -> operands.add(MultiwayJoinNode.createJoin(component)));
        return JoinGraph.listComponents(operands).stream()
                .flatMap(List::stream)
                .reduce(BinaryJoinNode::createJoin)
                .orElseThrow();
    }
}
