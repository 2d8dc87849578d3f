package io.ltq.engine.evaluation.expression;

import static io.ltq.engine.rdf.TermDictionary.NONE;

import io.ltq.engine.evaluation.state.SlotSet;
import io.ltq.engine.evaluation.syntax.Placeholders;
import java.util.ArrayList;
import java.util.List;
import java.util.function.ToIntFunction;
import org.apache.commons.lang3.StringUtils;
import org.apache.jena.graph.Node;
import org.apache.jena.sparql.core.Var;
import org.apache.jena.sparql.engine.binding.Binding;
import org.apache.jena.sparql.engine.binding.BindingFactory;
import org.apache.jena.sparql.expr.Expr;
import org.apache.jena.sparql.expr.ExprEvalException;
import org.apache.jena.sparql.expr.ExprFunction;
import org.apache.jena.sparql.expr.ExprVar;
import org.apache.jena.sparql.expr.NodeValue;
import org.apache.jena.sparql.util.ExprUtils;
import org.jspecify.annotations.Nullable;

/** A SPARQL expression without EXISTS, compiled for rows of term ids. It may be shared between threads. */
public final class Expression {
    private static final int MAX_DESCRIPTION_LENGTH = 1_000;
    private static final Binding UNUSED_BINDING = BindingFactory.empty();

    private final Expr source;
    private final Expr executable;
    private final SlotSet slots;
    private final @Nullable Equality equality;
    private volatile @Nullable String description;

    /**
     * Compiles {@code source}.
     *
     * @param equality the operands of {@code source}, if a join may use it as a key
     * @throws LtqException if it calls an unsupported function
     */
    public Expression(Expr source, ToIntFunction<Var> slotOfVariable, @Nullable Equality equality) {
        this.source = source;
        this.equality = equality;
        this.executable = compileTree(source, slotOfVariable);
        this.slots = SlotSet.of(
                source.getVarsMentioned().stream().mapToInt(slotOfVariable).toArray());
    }

    /** Returns the slots that this expression reads. */
    public SlotSet getSlots() {
        return slots;
    }

    public @Nullable Equality getEquality() {
        return equality;
    }

    /** Returns whether this expression is known to have a value for every row that binds {@code boundSlots}. */
    public boolean isAlwaysDefined(SlotSet boundSlots) {
        return source.isConstant() || (source.isVariable() && boundSlots.containsAll(slots));
    }

    /** Returns the term id of the result, or {@code NONE} for an expression error. */
    public int evaluateTerm(int[] row, ExpressionContext context) {
        if (executable instanceof SlotVariable variable) {
            return row[variable.getSlot()];
        }
        NodeValue value = evaluateValue(row, context);
        return value == null ? NONE : context.internValue(value);
    }

    /** Returns the result, or null for an expression error. */
    public @Nullable NodeValue evaluateValue(int[] row, ExpressionContext context) {
        context.setCurrentRow(row);
        try {
            return executable.eval(UNUSED_BINDING, context);
        } catch (ExprEvalException e) {
            return null;
        }
    }

    /** Returns the effective boolean value of the result, and false for an expression error. */
    public boolean testRow(int[] row, ExpressionContext context) {
        NodeValue value = evaluateValue(row, context);
        try {
            return value != null && Literals.toBoolean(value);
        } catch (ExprEvalException e) {
            return false;
        }
    }

    /** Returns whether {@code row} satisfies all {@code conditions}. */
    public static boolean testAll(List<Expression> conditions, int[] row, ExpressionContext context) {
        for (int index = 0; index < conditions.size(); index++) {
            if (!conditions.get(index).testRow(row, context)) {
                return false;
            }
        }
        return true;
    }

    /** Abbreviates and caches the text, because a plan may have one long filter in hundreds of nodes. */
    @Override
    public String toString() {
        String text = description;
        if (text == null) {
            text = StringUtils.abbreviate(ExprUtils.fmtSPARQL(source), MAX_DESCRIPTION_LENGTH);
            description = text;
        }
        return text;
    }

    private static Expr compileTree(Expr expression, ToIntFunction<Var> slotOfVariable) {
        if (expression instanceof ExprVar variable) {
            return new SlotVariable(variable.asVar(), slotOfVariable.applyAsInt(variable.asVar()));
        }
        if (!(expression instanceof ExprFunction call)) {
            Node constant = expression.getConstant().asNode();
            if (Placeholders.isPlaceholder(constant)) {
                throw new Placeholders.UnboundException();
            }
            return Literals.toValue(constant);
        }
        List<Expr> arguments = new ArrayList<>();
        for (Expr argument : call.getArgs()) {
            arguments.add(compileTree(argument, slotOfVariable));
        }
        return UtcComparison.wrapIfApplicable(
                call, arguments, new MeteredCall(FunctionLibrary.createCall(call, arguments)));
    }
}
