package io.ltq.engine.evaluation.join;

import io.ltq.engine.evaluation.dataset.GraphScope;
import io.ltq.engine.evaluation.plan.Emission;
import io.ltq.engine.evaluation.plan.Operator;
import io.ltq.engine.evaluation.plan.OperatorContext;
import io.ltq.engine.evaluation.plan.PlanNode;
import io.ltq.engine.evaluation.plan.Schema;
import io.ltq.engine.evaluation.state.SlotSet;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** The distinct pairs of nodes that a property path with {@code ?}, {@code *} or {@code +} connects. */
public final class ClosureNode extends PlanNode {
    public enum Repetition {
        ZERO_OR_ONE,
        ZERO_OR_MORE,
        ONE_OR_MORE
    }

    /** The slots that hold the two ends of an edge or a path. */
    public record Endpoints(int fromSlot, int toSlot) {}

    /** The solutions of the repeated path, which are the edges to follow within each graph of {@code graph}. */
    public record Edges(PlanNode plan, Endpoints endpoints, GraphScope graph) {}

    private final Repetition repetition;
    private final Edges edges;
    private final @Nullable PlanNode starts;
    private final Endpoints endpoints;

    /**
     * Creates the node.
     *
     * @param starts rows with a start node in {@code endpoints.fromSlot()}, or null to start from every edge
     */
    public ClosureNode(Repetition repetition, Edges edges, @Nullable PlanNode starts, Endpoints endpoints) {
        super(
                Schema.ofBound(SlotSet.of(endpoints.fromSlot(), endpoints.toSlot())
                                .union(edges.graph().getSlots()))
                        .delayTo(
                                starts == null
                                        ? Emission.STREAMING
                                        : starts.getSchema().emission()),
                starts == null ? List.of(edges.plan()) : List.of(edges.plan(), starts));
        this.repetition = repetition;
        this.edges = edges;
        this.starts = starts;
        this.endpoints = endpoints;
    }

    public boolean matchesEmptyPath() {
        return repetition != Repetition.ONE_OR_MORE;
    }

    @Override
    public Operator createOperator(OperatorContext context) {
        return context.getRegistry().registerState(new PathClosure(repetition, edges, starts, endpoints, context));
    }

    @Override
    public String describeNode() {
        return "path closure, " + repetition.name().toLowerCase(Locale.ROOT).replace('_', ' ');
    }
}
