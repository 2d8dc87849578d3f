package io.ltq.engine.evaluation.expression;

import java.util.List;
import java.util.function.Predicate;
import org.apache.jena.sparql.expr.Expr;
import org.apache.jena.sparql.expr.ExprFunction;
import org.apache.jena.sparql.expr.ExprFunction1;
import org.apache.jena.sparql.expr.ExprFunction2;
import org.apache.jena.sparql.expr.ExprFunction3;
import org.apache.jena.sparql.expr.ExprFunctionN;
import org.apache.jena.sparql.expr.ExprFunctionOp;
import org.apache.jena.sparql.expr.ExprList;
import org.apache.jena.sparql.expr.Unstable;

/** Searches and copies Jena expression trees. Unlike Jena's walkers, it does not enter the pattern of an EXISTS. */
public final class ExpressionTrees {
    private ExpressionTrees() {}

    /** Returns whether {@code expression} or any of its subexpressions satisfies {@code predicate}. */
    public static boolean containsMatch(Expr expression, Predicate<Expr> predicate) {
        if (expression instanceof ExprFunction call) {
            for (Expr argument : call.getArgs()) {
                if (containsMatch(argument, predicate)) {
                    return true;
                }
            }
        }
        return predicate.test(expression);
    }

    public static boolean containsExists(Expr expression) {
        return containsMatch(expression, ExprFunctionOp.class::isInstance);
    }

    /** Returns whether {@code expression} calls RAND, UUID, STRUUID or BNODE. */
    public static boolean isNondeterministic(Expr expression) {
        return containsMatch(expression, Unstable.class::isInstance);
    }

    /** Returns whether the value of {@code expression} depends on its variables alone. */
    public static boolean isPure(Expr expression) {
        return !containsExists(expression) && !isNondeterministic(expression);
    }

    /** Returns a call of the same function as {@code call} with other arguments. */
    public static Expr copyCall(ExprFunction call, List<Expr> arguments) {
        if (call instanceof ExprFunction1 unary) {
            return unary.copy(arguments.get(0));
        }
        if (call instanceof ExprFunction2 binary) {
            return binary.copy(arguments.get(0), arguments.get(1));
        }
        if (call instanceof ExprFunction3 ternary) {
            return ternary.copy(arguments.get(0), arguments.get(1), arguments.get(2));
        }
        return call instanceof ExprFunctionN variadic ? variadic.copy(new ExprList(arguments)) : call;
    }
}
