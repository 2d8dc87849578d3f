package io.ltq.engine.evaluation.join;

import io.ltq.engine.evaluation.expression.Expression;
import io.ltq.engine.evaluation.plan.Operator;
import io.ltq.engine.evaluation.plan.OperatorContext;
import io.ltq.engine.evaluation.plan.PlanNode;
import io.ltq.engine.evaluation.plan.Schema;
import io.ltq.engine.evaluation.scan.PatternNode;
import io.ltq.engine.evaluation.scan.SubjectSemiJoinNode;
import io.ltq.engine.evaluation.scan.ValuesNode;
import io.ltq.engine.evaluation.state.SlotSet;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** An inner join of any number of inputs, each of which always binds the slots that it shares with another. */
public final class MultiwayJoinNode extends PlanNode {
    private final List<Expression> conditions;

    private MultiwayJoinNode(List<PlanNode> inputs, List<Expression> conditions) {
        super(inputs.stream().map(PlanNode::getSchema).reduce(Schema::joinWith).orElseThrow(), inputs);
        this.conditions = conditions;
    }

    /** Returns the join of {@code inputs}, of which there may be fewer than two. */
    public static PlanNode createJoin(List<PlanNode> inputs) {
        return switch (inputs.size()) {
            case 0 -> ValuesNode.UNIT;
            case 1 -> inputs.get(0);
            default -> new MultiwayJoinNode(inputs, List.of());
        };
    }

    @Override
    public PlanNode addFilter(Expression condition) {
        SlotSet readSlots = condition.getSlots().intersection(getSlots());
        List<PlanNode> inputs = new ArrayList<>(getInputs());
        for (int index = 0; index < inputs.size(); index++) {
            if (inputs.get(index).getSlots().containsAll(readSlots)) {
                inputs.set(index, inputs.get(index).addFilter(condition));
                return new MultiwayJoinNode(inputs, conditions);
            }
        }
        PlanNode equiJoin = condition.getEquality() == null ? null : replaceProduct(condition);
        return equiJoin != null
                ? equiJoin
                : new MultiwayJoinNode(
                        inputs,
                        Stream.concat(conditions.stream(), Stream.of(condition)).toList());
    }

    /** Returns null unless {@code condition} equates two parts of this join that would otherwise form a product. */
    private @Nullable PlanNode replaceProduct(Expression condition) {
        List<PlanNode> sides = new ArrayList<>();
        List<PlanNode> inputs = new ArrayList<>();
        for (List<PlanNode> component : JoinGraph.listComponents(getInputs())) {
            if (component.stream().anyMatch(input -> input.getSlots().intersects(condition.getSlots()))) {
                sides.add(createJoin(component));
            } else {
                inputs.addAll(component);
            }
        }
        PlanNode equiJoin = sides.size() == 2
                ? BinaryJoinNode.createEquiJoin(
                        BinaryJoinNode.Kind.JOIN, sides.get(0), sides.get(1), List.of(condition))
                : null;
        if (equiJoin == null) {
            return null;
        }
        inputs.add(equiJoin);
        PlanNode plan = createJoin(inputs);
        for (Expression earlierCondition : conditions) {
            plan = plan.addFilter(earlierCondition);
        }
        return plan;
    }

    /** The semi-join is a join of its own, so that its result is stored and the other inputs' probes of it fail early. */
    @Override
    public PlanNode addSemiJoin(PlanNode keys) {
        List<PlanNode> inputs = new ArrayList<>(getInputs());
        for (int index = 0; index < inputs.size(); index++) {
            if (inputs.get(index).getSchema().boundSlots().containsAll(keys.getSlots())) {
                inputs.set(index, createSemiJoin(keys, inputs.get(index)));
                return new MultiwayJoinNode(inputs, conditions);
            }
        }
        return this;
    }

    private static PlanNode createSemiJoin(PlanNode keys, PlanNode input) {
        return input instanceof PatternNode pattern && SubjectSemiJoinNode.isApplicable(keys, pattern)
                ? new SubjectSemiJoinNode(keys, pattern)
                : new MultiwayJoinNode(List.of(keys, input), List.of());
    }

    @Override
    public Operator createOperator(OperatorContext context) {
        List<JoinInput> inputs = JoinInputs.createInputs(getInputs(), context);
        ProbeRouter router = new ProbeRouter(inputs, conditions, context);
        context.addReport(router::describeProbeOrders);
        return context.getRegistry().registerState(new MultiwayJoin(inputs, router, context));
    }

    @Override
    public String describeNode() {
        return getInputs().size() + "-way join" + (conditions.isEmpty() ? "" : " where " + conditions);
    }
}
