package io.ltq.engine.evaluation.join;

import io.ltq.engine.evaluation.plan.PlanNode;
import io.ltq.engine.evaluation.state.SlotSet;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;

/** The graph in which two inputs of a join are adjacent if they share a slot. */
public final class JoinGraph {
    private JoinGraph() {}

    /** Returns the connected components. In each, every input but the first follows one that it is adjacent to. */
    public static List<List<PlanNode>> listComponents(List<PlanNode> inputs) {
        List<PlanNode> remaining = new ArrayList<>(inputs);
        List<List<PlanNode>> components = new ArrayList<>();
        while (!remaining.isEmpty()) {
            List<PlanNode> component = new ArrayList<>(List.of(remaining.remove(0)));
            for (int index = 0; index < component.size(); index++) {
                SlotSet slots = component.get(index).getSlots();
                Predicate<PlanNode> isAdjacent = input -> input.getSlots().intersects(slots);
                remaining.stream().filter(isAdjacent).forEach(component::add);
                remaining.removeIf(isAdjacent);
            }
            components.add(component);
        }
        return components;
    }

    /** Returns the slots that more than one of {@code plans} has. */
    public static SlotSet findSharedSlots(List<PlanNode> plans) {
        SlotSet seen = SlotSet.EMPTY;
        SlotSet shared = SlotSet.EMPTY;
        for (PlanNode plan : plans) {
            shared = shared.union(seen.intersection(plan.getSlots()));
            seen = seen.union(plan.getSlots());
        }
        return shared;
    }
}
