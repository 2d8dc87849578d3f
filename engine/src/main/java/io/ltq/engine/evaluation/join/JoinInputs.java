package io.ltq.engine.evaluation.join;

import io.ltq.engine.evaluation.plan.Emission;
import io.ltq.engine.evaluation.plan.Operator;
import io.ltq.engine.evaluation.plan.OperatorContext;
import io.ltq.engine.evaluation.plan.PlanNode;
import io.ltq.engine.evaluation.scan.PatternNode;
import io.ltq.engine.evaluation.scan.SubjectSemiJoin;
import io.ltq.engine.evaluation.scan.SubjectSemiJoinNode;
import io.ltq.engine.evaluation.scan.TableScan;
import io.ltq.engine.evaluation.state.SlotSet;
import java.util.ArrayList;
import java.util.List;

/**
 * Creates the inputs of an n-way join. A <em>leaf pattern</em> shares only its subject with the other inputs, as
 * {@code ?like :likedBy ?person} does with {@code ?post :like ?like}. It becomes a semi-join with the input that links to
 * that subject, so a document with only such triples need not be decoded until a row links to it. A semi-join with one
 * input costs time and memory linear in that input; one with a join of several inputs might not.
 */
final class JoinInputs {
    private static final int NO_KEYS = -1;

    private JoinInputs() {}

    static List<JoinInput> createInputs(List<PlanNode> nodes, OperatorContext context) {
        int[] keyPositions = new int[nodes.size()];
        // A deferring table cannot be shared, and the patterns of an auxiliary query recur in many of its joins.
        SlotSet sharedSlots = context.getDataset().sharesTables() ? SlotSet.EMPTY : JoinGraph.findSharedSlots(nodes);
        List<JoinInput> inputs = new ArrayList<>();
        for (int position = 0; position < nodes.size(); position++) {
            PlanNode node = nodes.get(position);
            keyPositions[position] = findKeyPosition(node, nodes, sharedSlots);
            Operator operator = keyPositions[position] == NO_KEYS
                    ? node.createOperator(context)
                    : new SubjectSemiJoin((PatternNode) node, context);
            inputs.add(new JoinInput(position, node, operator, context));
        }
        for (int position = 0; position < nodes.size(); position++) {
            if (keyPositions[position] != NO_KEYS) {
                ((SubjectSemiJoin) inputs.get(position).getOperator())
                        .setKeys(
                                new TableScan(inputs.get(keyPositions[position]).getTable(), context));
            }
        }
        return inputs;
    }

    /** Prefers keys that are not a plain pattern, since those have passed a filter, a semi-join or a path. */
    private static int findKeyPosition(PlanNode node, List<PlanNode> nodes, SlotSet sharedSlots) {
        if (!(node instanceof PatternNode leaf)
                || leaf.getSlots().intersection(sharedSlots).size() != 1) {
            return NO_KEYS;
        }
        int keyPosition = NO_KEYS;
        for (int position = 0; position < nodes.size(); position++) {
            PlanNode keys = nodes.get(position);
            if (keys.getSchema().emission() != Emission.STREAMING || !SubjectSemiJoinNode.isApplicable(keys, leaf)) {
                continue;
            }
            if (!(keys instanceof PatternNode pattern)) {
                return position;
            }
            if (keyPosition == NO_KEYS
                    && pattern.getPattern().getSubjectSlot()
                            != leaf.getPattern().getSubjectSlot()) {
                keyPosition = position;
            }
        }
        return keyPosition;
    }
}
