package io.ltq.engine.evaluation.join;

import io.ltq.engine.evaluation.expression.Expression;
import io.ltq.engine.evaluation.plan.Emission;
import io.ltq.engine.evaluation.plan.Operator;
import io.ltq.engine.evaluation.plan.OperatorContext;
import io.ltq.engine.evaluation.plan.PlanNode;
import io.ltq.engine.evaluation.plan.Schema;
import io.ltq.engine.evaluation.state.SlotSet;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** A join of two inputs whose shared variables may be unbound: an inner join, OPTIONAL or MINUS. */
public final class BinaryJoinNode extends PlanNode {
    enum Kind {
        /** Returns the matching pairs. */
        JOIN,
        /** Returns the matching pairs and the left rows without a match. */
        OPTIONAL,
        /** Returns the left rows without a match. */
        MINUS
    }

    private final Kind kind;
    private final List<Expression> conditions;
    private final SlotSet overlapSlots;

    private BinaryJoinNode(
            Kind kind, PlanNode left, PlanNode right, List<Expression> conditions, SlotSet overlapSlots) {
        super(deriveSchema(kind, left.getSchema(), right.getSchema()), List.of(left, right));
        this.kind = kind;
        this.conditions = conditions;
        this.overlapSlots = overlapSlots;
    }

    public static PlanNode createJoin(PlanNode left, PlanNode right) {
        return new BinaryJoinNode(Kind.JOIN, left, right, List.of(), SlotSet.EMPTY);
    }

    public static PlanNode createOptional(PlanNode left, PlanNode right, List<Expression> conditions) {
        boolean hasKey =
                left.getSchema().boundSlots().intersects(right.getSchema().boundSlots());
        PlanNode equiJoin = hasKey ? null : createEquiJoin(Kind.OPTIONAL, left, right, conditions);
        return equiJoin != null ? equiJoin : new BinaryJoinNode(Kind.OPTIONAL, left, right, conditions, SlotSet.EMPTY);
    }

    /** Creates a join that hashes by one of {@code conditions}, or returns null if none equates the two inputs. */
    static @Nullable PlanNode createEquiJoin(Kind kind, PlanNode left, PlanNode right, List<Expression> conditions) {
        for (Expression condition : conditions) {
            HashKeyNode.KeyedInputs inputs = HashKeyNode.addKeys(left, right, condition);
            if (inputs != null) {
                return new BinaryJoinNode(kind, inputs.left(), inputs.right(), conditions, SlotSet.EMPTY);
            }
        }
        return null;
    }

    /** Creates a MINUS, in which two compatible rows match only if both bind one of {@code overlapSlots}. */
    public static PlanNode createMinus(PlanNode left, PlanNode right, SlotSet overlapSlots) {
        return new BinaryJoinNode(Kind.MINUS, left, right, List.of(), overlapSlots);
    }

    @Override
    public PlanNode addFilter(Expression condition) {
        PlanNode left = getInput();
        PlanNode right = getRightInput();
        if (kind == Kind.MINUS || left.getSchema().determinesSlots(condition.getSlots(), right.getSchema())) {
            return new BinaryJoinNode(kind, left.addFilter(condition), right, conditions, overlapSlots);
        }
        if (kind == Kind.JOIN && right.getSchema().determinesSlots(condition.getSlots(), left.getSchema())) {
            return new BinaryJoinNode(kind, left, right.addFilter(condition), conditions, overlapSlots);
        }
        return super.addFilter(condition);
    }

    @Override
    public Operator createOperator(OperatorContext context) {
        return context.getRegistry().registerState(new BinaryJoin(this, context));
    }

    @Override
    public String describeNode() {
        return kind.name().toLowerCase(Locale.ROOT) + (conditions.isEmpty() ? "" : " where " + conditions);
    }

    Kind getKind() {
        return kind;
    }

    PlanNode getRightInput() {
        return getInputs().get(1);
    }

    List<Expression> getConditions() {
        return conditions;
    }

    SlotSet getOverlapSlots() {
        return overlapSlots;
    }

    private static Schema deriveSchema(Kind kind, Schema left, Schema right) {
        return switch (kind) {
            case JOIN -> left.joinWith(right);
            case OPTIONAL ->
                left.withOptionalSlots(right.slots()).delayTo(right.emission()).delayTo(Emission.MIXED);
            case MINUS -> left.delayTo(Emission.BLOCKING);
        };
    }
}
