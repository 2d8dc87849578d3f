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
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.jena.graph.Triple;

/**
 * Creates the inputs of an n-way join, and reduces some by semi-joins, so that most rows that join with nothing are never
 * indexed or probed.
 *
 * <p>A <em>value filter</em> has a constant subject, and its object is that of other patterns, as in {@code <me> :city
 * ?city . ?post :mentions ?city}. Unlike a link, it says nothing about which documents were read, so it tends to reject many
 * of their rows. Each of those patterns is joined with it first.
 *
 * <p>A <em>leaf pattern</em> shares only its subject with the other inputs, as
 * {@code ?like :likedBy ?person} does with {@code ?post :like ?like}. It becomes a semi-join with the input that links to
 * that subject, so a document with only such triples need not be decoded until a row links to it. A semi-join with one
 * input costs time and memory linear in that input; one with a join of several inputs might not.
 */
final class JoinInputs {
    private static final int NO_KEYS = -1;

    /** The inputs that can supply a leaf's keys, in ascending order of preference. */
    private enum KeySource {
        UNSUITABLE,
        /** A pattern whose object is the leaf's subject. */
        LINK,
        /** Any input but a pattern. It may have a filter or a semi-join. */
        OPERATOR,
        /** A pattern with a value filter or a constant object. */
        VALUE_TEST
    }

    private JoinInputs() {}

    static List<JoinInput> createInputs(List<PlanNode> operands, OperatorContext context) {
        List<PlanNode> nodes = operands.size() > 2 ? applyValueFilters(operands) : operands;
        int[] keyPositions = new int[nodes.size()];
        // A deferring table cannot be shared, and the patterns of an auxiliary query recur in many of its joins.
        SlotSet sharedSlots = context.getDataset().sharesTables() ? SlotSet.EMPTY : JoinGraph.findSharedSlots(nodes);
        List<JoinInput> inputs = new ArrayList<>();
        for (int position = 0; position < nodes.size(); position++) {
            PlanNode node = nodes.get(position);
            keyPositions[position] = findKeyPosition(node, nodes, operands, sharedSlots);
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

    private static List<PlanNode> applyValueFilters(List<PlanNode> operands) {
        Map<SlotSet, PatternNode> filtersBySlots = new HashMap<>();
        for (PlanNode operand : operands) {
            if (operand instanceof PatternNode pattern && isValueFilter(pattern)) {
                filtersBySlots.putIfAbsent(pattern.getSlots(), pattern);
            }
        }
        List<PlanNode> nodes = new ArrayList<>(operands);
        for (int position = 0; position < nodes.size() && !filtersBySlots.isEmpty(); position++) {
            if (nodes.get(position) instanceof PatternNode pattern
                    && pattern.getPattern().triple().getSubject().isVariable()
                    && pattern.getPattern().triple().getObject().isVariable()) {
                PatternNode filter =
                        filtersBySlots.get(SlotSet.of(pattern.getPattern().getObjectSlot()));
                if (filter != null) {
                    nodes.set(position, MultiwayJoinNode.createJoin(List.of(pattern, filter.copyWithoutSource())));
                }
            }
        }
        return nodes;
    }

    private static boolean isValueFilter(PatternNode node) {
        Triple triple = node.getPattern().triple();
        return triple.getSubject().isConcrete()
                && triple.getObject().isVariable()
                && node.getSlots().size() == 1;
    }

    private static int findKeyPosition(
            PlanNode node, List<PlanNode> nodes, List<PlanNode> operands, SlotSet sharedSlots) {
        if (!(node instanceof PatternNode leaf)
                || leaf.getSlots().intersection(sharedSlots).size() != 1) {
            return NO_KEYS;
        }
        int keyPosition = NO_KEYS;
        KeySource bestSource = KeySource.UNSUITABLE;
        for (int position = 0; position < nodes.size(); position++) {
            KeySource source = classifyKeys(nodes.get(position), operands.get(position), leaf);
            if (source.compareTo(bestSource) > 0) {
                keyPosition = position;
                bestSource = source;
            }
        }
        return keyPosition;
    }

    /** {@code operand} is {@code keys} without any value filter. No two leaves can become each other's keys. */
    private static KeySource classifyKeys(PlanNode keys, PlanNode operand, PatternNode leaf) {
        if (keys.getSchema().emission() != Emission.STREAMING || !SubjectSemiJoinNode.isApplicable(keys, leaf)) {
            return KeySource.UNSUITABLE;
        }
        if (!(keys instanceof PatternNode pattern)) {
            return keys.equals(operand) ? KeySource.OPERATOR : KeySource.VALUE_TEST;
        }
        if (hasConstantObject(pattern) && !hasConstantObject(leaf)) {
            return KeySource.VALUE_TEST;
        }
        return pattern.getPattern().getSubjectSlot() == leaf.getPattern().getSubjectSlot()
                ? KeySource.UNSUITABLE
                : KeySource.LINK;
    }

    private static boolean hasConstantObject(PatternNode node) {
        return node.getPattern().triple().getObject().isConcrete();
    }
}
