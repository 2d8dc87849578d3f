package io.ltq.engine.evaluation.expression;

import java.util.List;
import org.apache.jena.sparql.engine.binding.Binding;
import org.apache.jena.sparql.expr.Expr;
import org.apache.jena.sparql.expr.ExprEvalException;
import org.apache.jena.sparql.expr.ExprFunctionN;
import org.apache.jena.sparql.expr.ExprList;
import org.apache.jena.sparql.expr.NodeValue;
import org.apache.jena.sparql.function.FunctionEnv;

/** An IN whose list has a variable or a call. The first argument is the operand, and the others are the list. */
final class MembershipTest extends ExprFunctionN {
    MembershipTest(ExprList arguments) {
        super("membership-test", arguments);
    }

    /** An error in one comparison counts only if no other is true. */
    @Override
    protected NodeValue evalSpecial(Binding binding, FunctionEnv environment) {
        NodeValue operand = getArg(1).eval(binding, environment);
        ExprEvalException error = null;
        for (Expr member : getArgs().subList(1, numArgs())) {
            try {
                if (Comparisons.areEqual(operand, member.eval(binding, environment))) {
                    return NodeValue.TRUE;
                }
            } catch (ExprEvalException e) {
                error = e;
            }
        }
        if (error != null) {
            throw error;
        }
        return NodeValue.FALSE;
    }

    @Override
    public NodeValue eval(List<NodeValue> arguments) {
        throw new UnsupportedOperationException("the arguments of IN are evaluated one by one");
    }

    @Override
    public Expr copy(ExprList arguments) {
        return new MembershipTest(arguments);
    }
}
