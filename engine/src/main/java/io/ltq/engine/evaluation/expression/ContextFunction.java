package io.ltq.engine.evaluation.expression;

import java.util.List;
import org.apache.jena.sparql.expr.Expr;
import org.apache.jena.sparql.expr.ExprFunctionN;
import org.apache.jena.sparql.expr.ExprList;
import org.apache.jena.sparql.expr.NodeValue;
import org.apache.jena.sparql.function.FunctionEnv;

/** A call of a function that is implemented here rather than by Jena, because it needs the evaluation's context. */
final class ContextFunction extends ExprFunctionN {
    @FunctionalInterface
    interface Implementation {
        NodeValue computeValue(List<NodeValue> arguments, ExpressionContext context);
    }

    private final Implementation implementation;

    ContextFunction(ExprList arguments, Implementation implementation) {
        super("context-function", arguments);
        this.implementation = implementation;
    }

    @Override
    public NodeValue eval(List<NodeValue> arguments, FunctionEnv environment) {
        return implementation.computeValue(arguments, (ExpressionContext) environment);
    }

    @Override
    public NodeValue eval(List<NodeValue> arguments) {
        throw new UnsupportedOperationException("this function cannot be evaluated without an ExpressionContext");
    }

    @Override
    public Expr copy(ExprList arguments) {
        return new ContextFunction(arguments, implementation);
    }
}
