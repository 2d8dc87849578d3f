package io.ltq.engine.evaluation.expression;

import io.ltq.api.LtqException;
import io.ltq.engine.evaluation.state.StepBudget;
import org.apache.jena.sparql.engine.binding.Binding;
import org.apache.jena.sparql.expr.Expr;
import org.apache.jena.sparql.expr.ExprEvalException;
import org.apache.jena.sparql.expr.ExprFunction1;
import org.apache.jena.sparql.expr.NodeValue;
import org.apache.jena.sparql.function.FunctionEnv;

/** Wraps a function call: charges for it, checks the size of its result, and makes its failures expression errors. */
final class MeteredCall extends ExprFunction1 {
    /** Variables are charged when they are decoded, and calls when they return. */
    private final long constantCharacterCount;

    MeteredCall(Expr call) {
        super(call, "metered");
        constantCharacterCount = call.getFunction().getArgs().stream()
                .filter(Expr::isConstant)
                .mapToLong(constant -> constant.getConstant().asString().length())
                .sum();
    }

    @Override
    protected NodeValue evalSpecial(Binding binding, FunctionEnv environment) {
        StepBudget budget = ((ExpressionContext) environment).getBudget();
        budget.chargeSteps(1 + expr.getFunction().numArgs());
        budget.chargeCharacters(constantCharacterCount);
        try {
            NodeValue result = expr.eval(binding, environment);
            if (result.isString() || result.isLangString()) {
                budget.chargeCharacters(result.asNode().getLiteralLexicalForm().length());
            } else if (result.isIRI()) {
                budget.chargeCharacters(result.asNode().getURI().length());
            }
            return eval(result);
        } catch (LtqException | ExprEvalException e) {
            throw e;
        } catch (RuntimeException e) {
            // Jena and the JDK report some invalid arguments, such as a year that overflows, with other exception
            // types.
            throw new ExprEvalException("invalid function argument", e);
        }
    }

    @Override
    public NodeValue eval(NodeValue result) {
        ValueLimits.checkDigitCount(result);
        return result;
    }

    @Override
    public Expr copy(Expr call) {
        return new MeteredCall(call);
    }
}
