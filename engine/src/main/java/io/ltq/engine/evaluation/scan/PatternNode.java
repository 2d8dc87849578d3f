package io.ltq.engine.evaluation.scan;

import io.ltq.engine.evaluation.dataset.TriplePattern;
import io.ltq.engine.evaluation.plan.Operator;
import io.ltq.engine.evaluation.plan.OperatorContext;
import io.ltq.engine.evaluation.plan.PlanNode;
import io.ltq.engine.evaluation.plan.Schema;
import io.ltq.engine.evaluation.syntax.PatternFormatter;
import java.util.List;
import org.apache.jena.shared.PrefixMapping;
import org.apache.jena.sparql.core.TriplePath;

/** The solutions of one triple pattern. */
public final class PatternNode extends PlanNode {
    private final TriplePattern pattern;
    private final PrefixMapping prefixes;

    public PatternNode(TriplePattern pattern, PrefixMapping prefixes) {
        super(Schema.ofBound(pattern.getSlots()), List.of());
        this.pattern = pattern;
        this.prefixes = prefixes;
    }

    public TriplePattern getPattern() {
        return pattern;
    }

    /** Returns a copy that the report of unmatched patterns omits. */
    public PatternNode copyWithoutSource() {
        return new PatternNode(
                new TriplePattern(pattern.triple(), pattern.slotOfPosition(), pattern.graph(), null), prefixes);
    }

    @Override
    public Operator createOperator(OperatorContext context) {
        return new TableScan(context.getDataset().createPatternTable(pattern), context);
    }

    @Override
    public String describeNode() {
        return PatternFormatter.formatPattern(new TriplePath(pattern.triple()), prefixes);
    }
}
