package io.ltq.engine.evaluation.scan;

import io.ltq.engine.evaluation.dataset.GraphScope;
import io.ltq.engine.evaluation.dataset.PatternTable;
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
    private final TriplePattern pattern;

    /** Requires {@link #isApplicable}, and that {@code keys} streams. */
    public SubjectSemiJoinNode(PlanNode keys, PatternNode input) {
        super(input.getSchema(), List.of(keys, input));
        pattern = input.getPattern();
    }

    /** Returns whether {@code keys} always binds the subject of {@code input}, which has one predicate in one graph. */
    public static boolean isApplicable(PlanNode keys, PatternNode input) {
        TriplePattern pattern = input.getPattern();
        return pattern.triple().getSubject().isVariable()
                && keys.getSchema().boundSlots().contains(getSubjectSlot(pattern))
                && pattern.triple().getPredicate().isConcrete()
                && pattern.graph().slot() == GraphScope.MERGED;
    }

    @Override
    public Operator createOperator(OperatorContext context) {
        Operator keys = getInput().createOperator(context);
        PatternTable table = context.getDataset().createDeferringTable(pattern);
        int subjectSlot = getSubjectSlot(pattern);
        return new TableScan(table.getTable(), context) {
            @Override
            public boolean skipRow() {
                while (!super.skipRow()) {
                    if (budget.isExhausted() || context.getPhase() == OperatorContext.Phase.PREVIEW) {
                        return false;
                    }
                    if (table.hasTriplesToReplay()) {
                        budget.chargeSteps(1);
                        table.replayTriple(row);
                    } else if (keys.advanceRow()) {
                        table.admitSubject(keys.getRow()[subjectSlot]);
                    } else {
                        return false;
                    }
                }
                return true;
            }
        };
    }

    @Override
    public String describeNode() {
        return "semi-join on the subject";
    }

    private static int getSubjectSlot(TriplePattern pattern) {
        return pattern.slotOfPosition()[0];
    }
}
