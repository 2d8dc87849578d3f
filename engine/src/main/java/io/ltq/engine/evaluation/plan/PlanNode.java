package io.ltq.engine.evaluation.plan;

import io.ltq.api.ErrorCode;
import io.ltq.api.LtqException;
import io.ltq.engine.evaluation.expression.Expression;
import io.ltq.engine.evaluation.state.SlotSet;
import java.util.List;
import org.apache.commons.lang3.StringUtils;

/** One immutable node of a query plan, and the factory of its operator. */
public abstract class PlanNode {
    private static final int MAX_NODE_COUNT = 2_000;
    private static final int MAX_DESCRIPTION_LENGTH = 65_536;

    private final Schema schema;
    private final List<PlanNode> inputs;
    private final int nodeCount;

    protected PlanNode(Schema schema, List<PlanNode> inputs) {
        this.schema = schema;
        this.inputs = List.copyOf(inputs);
        this.nodeCount = 1 + inputs.stream().mapToInt(input -> input.nodeCount).sum();
        checkNodeCount(nodeCount);
    }

    /** Refuses a plan of {@code nodeCount} nodes if that is too many. */
    public static void checkNodeCount(int nodeCount) {
        if (nodeCount > MAX_NODE_COUNT) {
            throw new LtqException(
                    ErrorCode.REQUEST_TOO_LARGE,
                    "the query's plan has more than " + MAX_NODE_COUNT + " triple patterns and operators");
        }
    }

    public abstract Operator createOperator(OperatorContext context);

    /** Describes this node, without its inputs, in one line. */
    public abstract String describeNode();

    /** Returns a plan for the rows of this one that satisfy the deterministic {@code condition}, tested early. */
    public PlanNode addFilter(Expression condition) {
        return new FilterNode(this, condition);
    }

    /**
     * Returns a plan that may omit the rows that join with none of {@code keys}, or this one if that would save no work.
     * The rows of {@code keys} stream, are distinct and bind all of its slots.
     */
    public PlanNode addSemiJoin(PlanNode keys) {
        return this;
    }

    /** Returns the number of nodes in this tree. */
    public final int getNodeCount() {
        return nodeCount;
    }

    public final Schema getSchema() {
        return schema;
    }

    public final SlotSet getSlots() {
        return schema.slots();
    }

    public final List<PlanNode> getInputs() {
        return inputs;
    }

    /** Returns the first input. */
    public final PlanNode getInput() {
        return inputs.get(0);
    }

    /** Describes this node and, indented below it, its inputs. A very long description is cut. */
    public final String describeTree() {
        StringBuilder text = new StringBuilder();
        appendTree(text, 0);
        return StringUtils.abbreviate(text.toString(), MAX_DESCRIPTION_LENGTH);
    }

    private void appendTree(StringBuilder text, int depth) {
        if (text.length() > MAX_DESCRIPTION_LENGTH) {
            return;
        }
        text.append("  ".repeat(depth)).append(describeNode());
        text.append(inputs.isEmpty() ? "\n" : " [" + schema.emission().getLabel() + "]\n");
        for (PlanNode input : inputs) {
            input.appendTree(text, depth + 1);
        }
    }
}
