package io.ltq.engine.evaluation.dataset;

import io.ltq.engine.evaluation.state.SlotSet;
import java.util.List;
import java.util.function.ToIntFunction;
import java.util.stream.IntStream;
import org.apache.jena.graph.Node;
import org.apache.jena.graph.Triple;
import org.apache.jena.sparql.core.TriplePath;
import org.apache.jena.sparql.core.Var;
import org.jspecify.annotations.Nullable;

/**
 * A triple pattern in a graph scope.
 *
 * @param slotOfPosition for subject, predicate and object: the variable's slot, or {@link #CONSTANT}
 * @param source the pattern or property path of the query text that this one stands for, if any
 */
public record TriplePattern(
        Triple triple,
        int[] slotOfPosition,
        GraphScope graph,
        @Nullable TriplePath source) {
    static final int CONSTANT = -1;

    public static TriplePattern of(
            Triple triple, ToIntFunction<Var> slotOfVariable, GraphScope graph, @Nullable TriplePath source) {
        int[] slots = listNodes(triple).stream()
                .mapToInt(node -> node instanceof Var variable ? slotOfVariable.applyAsInt(variable) : CONSTANT)
                .toArray();
        return new TriplePattern(triple, slots, graph, source);
    }

    /** Returns the subject, predicate and object. */
    public static List<Node> listNodes(Triple triple) {
        return List.of(triple.getSubject(), triple.getPredicate(), triple.getObject());
    }

    /** Returns {@link #CONSTANT} unless the subject is a variable. */
    public int getSubjectSlot() {
        return slotOfPosition[0];
    }

    /** Returns {@link #CONSTANT} unless the object is a variable. */
    public int getObjectSlot() {
        return slotOfPosition[2];
    }

    public SlotSet getSlots() {
        return SlotSet.of(IntStream.of(slotOfPosition)
                        .filter(slot -> slot != CONSTANT)
                        .toArray())
                .union(graph.getSlots());
    }
}
