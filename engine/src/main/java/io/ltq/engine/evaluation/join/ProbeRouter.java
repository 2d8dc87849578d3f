package io.ltq.engine.evaluation.join;

import io.ltq.engine.evaluation.expression.Expression;
import io.ltq.engine.evaluation.plan.OperatorContext;
import io.ltq.engine.evaluation.state.SlotSet;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The probe orders of one n-way join, as a graph over sets of covered inputs. Only the sets that rows reach exist. */
final class ProbeRouter {
    /** Bounds the lookups per step and the size of the graph in a join of very many inputs. */
    private static final int MAX_CANDIDATES = 8;

    private static final int BYTES_PER_PROBE = 200;

    private final List<JoinInput> inputs;
    private final List<Expression> conditions;
    private final OperatorContext context;
    private final SlotSet allSlots;
    private final Probe[] entries;
    private final Map<BitSet, ProbeChoice> choices = new HashMap<>();

    ProbeRouter(List<JoinInput> inputs, List<Expression> conditions, OperatorContext context) {
        this.inputs = inputs;
        this.conditions = conditions;
        this.context = context;
        this.allSlots = inputs.stream().map(input -> input.getNode().getSlots()).reduce(SlotSet.EMPTY, SlotSet::union);
        this.entries = inputs.stream()
                .map(input -> createProbe(input, new BitSet(), SlotSet.EMPTY))
                .toArray(Probe[]::new);
    }

    /** Returns the first step for a row consumed from {@code input}; it needs no lookup. */
    Probe getEntry(JoinInput input) {
        return entries[input.getPosition()];
    }

    ProbeChoice getChoiceAfter(Probe probe) {
        ProbeChoice choice = probe.getNextChoice();
        if (choice == null) {
            choice = choices.computeIfAbsent(probe.getCoveredInputs(), covered -> createChoice(probe));
            probe.setNextChoice(choice);
        }
        return choice;
    }

    /** Lists, for each input, the order now preferred for its rows, with each probe's matches and lookups. */
    String describeProbeOrders() {
        StringBuilder text = new StringBuilder(inputs.size() + "-way join, probe orders (matches/lookups):\n");
        for (Probe entry : entries) {
            JoinInput input = entry.getInput();
            text.append("  #")
                    .append(input.getPosition() + 1)
                    .append(' ')
                    .append(input.getNode().describeNode());
            text.append(": ").append(input.getConsumedRowCount()).append(" rows");
            for (ProbeChoice choice = entry.getNextChoice(); choice != null; ) {
                Probe probe = choice.getPreferredProbe();
                text.append(" -> #").append(probe.getInput().getPosition() + 1);
                text.append(" (")
                        .append(probe.getMatchCount())
                        .append('/')
                        .append(probe.getLookupCount())
                        .append(')');
                choice = probe.getNextChoice();
            }
            text.append('\n');
        }
        return text.toString();
    }

    private ProbeChoice createChoice(Probe previous) {
        context.getBudget().chargeSteps(inputs.size() * MAX_CANDIDATES);
        BitSet covered = previous.getCoveredInputs();
        SlotSet boundSlots = previous.getBoundSlots();
        // Each element holds a rank above an input's position.
        long[] order = new long[inputs.size() - covered.cardinality()];
        for (int index = 0, position = -1; index < order.length; index++) {
            position = covered.nextClearBit(position + 1);
            order[index] =
                    ((long) rankWithoutData(inputs.get(position).getNode().getSlots(), boundSlots) << Integer.SIZE)
                            | position;
        }
        Arrays.sort(order);
        Probe[] candidates = new Probe[Math.min(order.length, MAX_CANDIDATES)];
        for (int index = 0; index < candidates.length; index++) {
            candidates[index] = createProbe(inputs.get((int) order[index]), covered, boundSlots);
        }
        return new ProbeChoice(candidates, context.getProbeOrder());
    }

    /** The zero-knowledge order: cross products last, and otherwise the fewest new variables first. */
    private int rankWithoutData(SlotSet inputSlots, SlotSet boundSlots) {
        return inputSlots.difference(boundSlots).size() + (inputSlots.intersects(boundSlots) ? 0 : allSlots.size());
    }

    private Probe createProbe(JoinInput input, BitSet coveredBefore, SlotSet boundBefore) {
        context.getRegistry().addRetainedBytes(BYTES_PER_PROBE);
        BitSet covered = (BitSet) coveredBefore.clone();
        covered.set(input.getPosition());
        SlotSet inputSlots = input.getNode().getSlots();
        List<Expression> completed =
                conditions.isEmpty() ? conditions : listCompletedConditions(boundBefore, inputSlots);
        return new Probe(input, boundBefore, covered, completed, context);
    }

    private List<Expression> listCompletedConditions(SlotSet boundBefore, SlotSet inputSlots) {
        SlotSet missingBefore = allSlots.difference(boundBefore);
        SlotSet missingAfter = missingBefore.difference(inputSlots);
        return conditions.stream()
                .filter(condition -> condition.getSlots().intersects(missingBefore)
                        && !condition.getSlots().intersects(missingAfter))
                .toList();
    }
}
