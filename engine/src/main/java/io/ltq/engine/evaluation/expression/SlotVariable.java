package io.ltq.engine.evaluation.expression;

import io.ltq.engine.rdf.TermDictionary;
import org.apache.jena.sparql.core.Var;
import org.apache.jena.sparql.expr.Expr;
import org.apache.jena.sparql.expr.ExprFunction0;
import org.apache.jena.sparql.expr.NodeValue;
import org.apache.jena.sparql.expr.VariableNotBoundException;
import org.apache.jena.sparql.function.FunctionEnv;

/**
 * A variable that reads its value from the current row of the context, so that no Jena binding is built per row. It is
 * not an {@code ExprVar}, because some of Jena's functions look those up in the binding instead of evaluating them.
 */
final class SlotVariable extends ExprFunction0 {
    private final Var variable;
    private final int slot;

    SlotVariable(Var variable, int slot) {
        super(variable.toString());
        this.variable = variable;
        this.slot = slot;
    }

    int getSlot() {
        return slot;
    }

    @Override
    public NodeValue eval(FunctionEnv environment) {
        ExpressionContext context = (ExpressionContext) environment;
        int term = context.getCurrentTerm(slot);
        if (term == TermDictionary.NONE) {
            throw new VariableNotBoundException(variable.getVarName());
        }
        return context.decodeValue(term);
    }

    @Override
    public Expr copy() {
        return this;
    }
}
