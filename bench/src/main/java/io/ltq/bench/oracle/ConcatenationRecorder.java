package io.ltq.bench.oracle;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.apache.jena.sparql.algebra.op.OpGroup;
import org.apache.jena.sparql.engine.ExecutionContext;
import org.apache.jena.sparql.engine.QueryIterator;
import org.apache.jena.sparql.engine.binding.Binding;
import org.apache.jena.sparql.expr.Expr;
import org.apache.jena.sparql.expr.ExprAggregator;
import org.apache.jena.sparql.expr.NodeValue;
import org.apache.jena.sparql.expr.aggregate.Accumulator;
import org.apache.jena.sparql.expr.aggregate.AccumulatorExpr;
import org.apache.jena.sparql.expr.aggregate.AggGroupConcat;
import org.apache.jena.sparql.expr.aggregate.AggGroupConcatDistinct;
import org.apache.jena.sparql.function.FunctionEnv;
import org.jspecify.annotations.Nullable;

/** ARQ's executor with a GROUP_CONCAT that yields the canonical term and records its operands. */
final class ConcatenationRecorder extends SubqueryExecutor {
    private final Set<Concatenation> concatenations;

    ConcatenationRecorder(ExecutionContext context, Set<Concatenation> concatenations) {
        super(context);
        this.concatenations = concatenations;
    }

    @Override
    protected QueryIterator execute(OpGroup group, QueryIterator input) {
        List<ExprAggregator> aggregates =
                group.getAggregators().stream().map(this::replaceAggregate).toList();
        return super.execute(OpGroup.create(group.getSubOp(), group.getGroupVars(), aggregates), input);
    }

    private ExprAggregator replaceAggregate(ExprAggregator aggregate) {
        if (aggregate.getAggregator() instanceof AggGroupConcat original) {
            return createAggregate(aggregate, original.getSeparator(), false);
        } else if (aggregate.getAggregator() instanceof AggGroupConcatDistinct original) {
            return createAggregate(aggregate, original.getSeparator(), true);
        }
        return aggregate;
    }

    private ExprAggregator createAggregate(
            ExprAggregator original, @Nullable String separator, boolean skipsDuplicates) {
        Expr operand = original.getAggregator().getExprList().get(0);
        return new ExprAggregator(original.getVar(), new AggGroupConcat(operand, separator) {
            @Override
            public Accumulator createAccumulator() {
                return new PartAccumulator(operand, skipsDuplicates, Objects.requireNonNullElse(separator, " "));
            }
        });
    }

    private final class PartAccumulator extends AccumulatorExpr {
        private final List<String> parts = new ArrayList<>();
        private final String separator;

        PartAccumulator(Expr operand, boolean isDistinct, String separator) {
            super(operand, isDistinct);
            this.separator = separator;
        }

        @Override
        protected void accumulate(NodeValue value, Binding binding, FunctionEnv environment) {
            parts.add(value.asString());
        }

        @Override
        protected void accumulateError(Binding binding, FunctionEnv environment) {}

        @Override
        protected NodeValue getAccValue() {
            Concatenation concatenation = new Concatenation(parts, separator);
            concatenations.add(concatenation);
            return NodeValue.makeNode(concatenation.toCanonicalTerm());
        }
    }
}
