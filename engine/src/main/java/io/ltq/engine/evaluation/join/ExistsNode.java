package io.ltq.engine.evaluation.join;

import io.ltq.engine.evaluation.expression.Expression;
import io.ltq.engine.evaluation.plan.Emission;
import io.ltq.engine.evaluation.plan.Operator;
import io.ltq.engine.evaluation.plan.OperatorContext;
import io.ltq.engine.evaluation.plan.PlanNode;
import io.ltq.engine.evaluation.state.SlotSet;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Adds to each input row the results of the EXISTS patterns of one expression, for an operator above to evaluate. */
public final class ExistsNode extends PlanNode {
    /**
     * One EXISTS.
     *
     * @param pattern its solutions, each with the id of a {@link Correlation} in {@code idSlot}, as the input rows have
     * @param resultSlot receives the boolean result
     */
    public record Subpattern(PlanNode pattern, int idSlot, int resultSlot) {}

    private final List<Subpattern> subpatterns;
    private final @Nullable Expression earlyTest;

    /**
     * Creates the node.
     *
     * @param earlyTest the expression, if a value that it has while some results are unbound is its final value
     */
    public ExistsNode(PlanNode input, List<Subpattern> subpatterns, @Nullable Expression earlyTest) {
        super(
                input.getSchema()
                        .withOptionalSlots(SlotSet.of(subpatterns.stream()
                                .mapToInt(Subpattern::resultSlot)
                                .toArray()))
                        .delayTo(Emission.MIXED),
                Stream.concat(Stream.of(input), subpatterns.stream().map(Subpattern::pattern))
                        .toList());
        this.subpatterns = List.copyOf(subpatterns);
        this.earlyTest = earlyTest;
    }

    @Override
    public Operator createOperator(OperatorContext context) {
        return context.getRegistry().registerState(new ExistsJoin(getInput(), subpatterns, earlyTest, context));
    }

    @Override
    public String describeNode() {
        return "exists";
    }
}
