package io.ltq.engine.evaluation.scan;

import io.ltq.engine.evaluation.dataset.GraphScope;
import io.ltq.engine.evaluation.dataset.TriplePattern;
import io.ltq.engine.evaluation.plan.Operator;
import io.ltq.engine.evaluation.plan.OperatorContext;
import io.ltq.engine.evaluation.plan.PlanNode;
import java.util.List;

/**
 * The solutions of a triple pattern whose subject is a value of another plan, the keys. The other triples enter no table,
 * so the likes of a post that matches nothing cost neither a row nor a probe. The keys stream, so there are no new rows
 * during a preview and the state needs no checkpoint.
 */
public final class SubjectSemiJoinNode extends PlanNode {
    private final PatternNode input;

    /** Requires {@link #isApplicable}, and that {@code keys} streams. */
    public SubjectSemiJoinNode(PlanNode keys, PatternNode input) {
        super(input.getSchema(), List.of(keys, input));
        this.input = input;
    }

    /** Returns whether {@code keys} always binds the subject of {@code input}, which has one predicate in one graph. */
    public static boolean isApplicable(PlanNode keys, PatternNode input) {
        TriplePattern pattern = input.getPattern();
        return pattern.triple().getSubject().isVariable()
                && keys.getSchema().boundSlots().contains(pattern.getSubjectSlot())
                && pattern.triple().getPredicate().isConcrete()
                && pattern.graph().slot() == GraphScope.MERGED;
    }

    @Override
    public Operator createOperator(OperatorContext context) {
        Operator keys = getInput().createOperator(context);
        SubjectSemiJoin scan = new SubjectSemiJoin(input, context);
        scan.setKeys(keys);
        return scan;
    }

    @Override
    public String describeNode() {
        return "semi-join on the subject";
    }
}
