package io.ltq.engine.evaluation.planner;

import io.ltq.engine.evaluation.dataset.GraphScope;
import io.ltq.engine.evaluation.modifier.ProjectNode;
import io.ltq.engine.evaluation.plan.PlanNode;
import io.ltq.engine.evaluation.state.SlotSet;
import org.jspecify.annotations.Nullable;

/**
 * The surroundings of a graph pattern.
 *
 * <p>SPARQL evaluates the pattern of {@code GRAPH ?g} once per graph, and that of EXISTS once per outer row. Here one
 * plan does all those evaluations together: each of its rows binds the <em>partition slots</em>, which identify the
 * evaluation, and joins, groups and slices keep rows of different partitions apart.
 *
 * @param graph the active graph
 * @param outerValues inside EXISTS, the combinations of outer values with their ids
 * @param idSlots the slot of that id, or empty outside EXISTS
 * @param isOrderVisible whether an aggregate such as GROUP_CONCAT can observe the order of a subquery
 */
record Scope(GraphScope graph, @Nullable PlanNode outerValues, SlotSet idSlots, boolean isOrderVisible) {
    static Scope ofGraph(GraphScope graph) {
        return new Scope(graph, null, SlotSet.EMPTY, false);
    }

    SlotSet getPartitionSlots() {
        return idSlots.union(graph.getSlots());
    }

    Scope withGraph(GraphScope activeGraph) {
        return new Scope(activeGraph, outerValues, idSlots, isOrderVisible);
    }

    Scope withVisibleOrder() {
        return new Scope(graph, outerValues, idSlots, true);
    }

    /** Returns the scope inside a subquery, where only the projected variables refer to outer ones. */
    Scope projectTo(SlotSet projected) {
        return outerValues == null
                ? this
                : new Scope(
                        graph,
                        new ProjectNode(outerValues, projected.union(getPartitionSlots())),
                        idSlots,
                        isOrderVisible);
    }
}
