package io.ltq.engine.evaluation.expression;

import io.ltq.engine.rdf.TermDictionary;
import org.apache.jena.sparql.core.Var;
import org.apache.jena.sparql.engine.binding.Binding;
import org.apache.jena.sparql.expr.ExprVar;
import org.apache.jena.sparql.expr.NodeValue;
import org.apache.jena.sparql.expr.VariableNotBoundException;
import org.apache.jena.sparql.function.FunctionEnv;

/** A variable that reads its value from the current row of the context, so that no Jena binding is built per row. */
final class SlotVariable extends ExprVar {
    private final int slot;

    SlotVariable(Var variable, int slot) {
        super(variable);
        this.slot = slot;
    }

    int getSlot() {
        return slot;
    }

    @Override
    public NodeValue eval(Binding binding, FunctionEnv environment) {
        ExpressionContext context = (ExpressionContext) environment;
        int term = context.getCurrentTerm(slot);
        if (term == TermDictionary.NONE) {
            throw new VariableNotBoundException(getVarName());
        }
        return context.decodeValue(term);
    }
}
