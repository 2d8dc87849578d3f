package io.ltq.engine.evaluation.expression;

import static io.ltq.engine.evaluation.expression.UtcDateTimes.NO_TIME;

import io.ltq.engine.rdf.TermDictionary;
import io.ltq.engine.rdf.TermEncoding;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.function.ToLongFunction;
import org.apache.jena.sparql.engine.binding.Binding;
import org.apache.jena.sparql.expr.Expr;
import org.apache.jena.sparql.expr.ExprFunction;
import org.apache.jena.sparql.expr.ExprFunction1;
import org.apache.jena.sparql.expr.NodeValue;
import org.apache.jena.sparql.function.FunctionEnv;
import org.apache.jena.sparql.sse.Tags;
import org.jspecify.annotations.Nullable;

/**
 * Wraps an inequality of variables and constants, and decides it without values where both are {@link UtcDateTimes}. A feed
 * applies such a filter to every post that it lists.
 */
final class UtcComparison extends ExprFunction1 {
    /** As many as {@link MeteredCall} charges for two operands. */
    private static final int STEP_COUNT = 3;

    private final ToLongFunction<ExpressionContext> first;
    private final ToLongFunction<ExpressionContext> second;
    private final IntPredicate orderTest;

    private UtcComparison(
            Expr compiled,
            ToLongFunction<ExpressionContext> first,
            ToLongFunction<ExpressionContext> second,
            IntPredicate orderTest) {
        super(compiled, "utcComparison");
        this.first = first;
        this.second = second;
        this.orderTest = orderTest;
    }

    /** Returns an equivalent of {@code compiled}, which is {@code call} with the compiled {@code arguments}. */
    static Expr wrapIfApplicable(ExprFunction call, List<Expr> arguments, Expr compiled) {
        IntPredicate orderTest = switch (call.getFunctionSymbol().getSymbol()) {
            case Tags.tagLT -> order -> order < 0;
            case Tags.tagLE -> order -> order <= 0;
            case Tags.tagGT -> order -> order > 0;
            case Tags.tagGE -> order -> order >= 0;
            default -> null;
        };
        if (orderTest == null) {
            return compiled;
        }
        ToLongFunction<ExpressionContext> first = compileOperand(arguments.get(0));
        ToLongFunction<ExpressionContext> second = compileOperand(arguments.get(1));
        return first == null || second == null ? compiled : new UtcComparison(compiled, first, second, orderTest);
    }

    @Override
    protected NodeValue evalSpecial(Binding binding, FunctionEnv environment) {
        ExpressionContext context = (ExpressionContext) environment;
        long firstMillis = first.applyAsLong(context);
        long secondMillis = second.applyAsLong(context);
        if (firstMillis == NO_TIME || secondMillis == NO_TIME) {
            return expr.eval(binding, environment);
        }
        context.getBudget().chargeSteps(STEP_COUNT);
        return NodeValue.booleanReturn(orderTest.test(Long.compare(firstMillis, secondMillis)));
    }

    @Override
    public NodeValue eval(NodeValue result) {
        return result;
    }

    @Override
    public Expr copy(Expr compiled) {
        return new UtcComparison(compiled, first, second, orderTest);
    }

    /** Returns null unless {@code operand} is a variable or a constant time in UTC. */
    private static @Nullable ToLongFunction<ExpressionContext> compileOperand(Expr operand) {
        if (operand instanceof SlotVariable variable) {
            return context -> {
                int term = context.getCurrentTerm(variable.getSlot());
                return term == TermDictionary.NONE
                        ? NO_TIME
                        : UtcDateTimes.findEpochMillis(context.getDictionary(), term);
            };
        }
        if (!(operand instanceof TemporalValue constant)) {
            return null;
        }
        byte[] bytes = TermEncoding.encodeNode(constant.asNode());
        long epochMillis = UtcDateTimes.findEpochMillis(bytes, 0, bytes.length);
        return epochMillis == NO_TIME ? null : context -> epochMillis;
    }
}
