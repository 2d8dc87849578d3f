package io.ltq.engine.reachability.demand;

import io.ltq.engine.evaluation.expression.ExpressionTrees;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.jena.graph.Node;
import org.apache.jena.sparql.core.Var;
import org.apache.jena.sparql.expr.Expr;
import org.apache.jena.sparql.expr.ExprFunction;
import org.apache.jena.sparql.expr.ExprVar;
import org.jspecify.annotations.Nullable;

/**
 * Maps the variables of one query or subquery to names that are unique in the whole query. A variable keeps its name
 * unless another scope or the link queries themselves have taken it.
 */
final class VariableScope {
    static final Var LINK = Var.alloc("link");
    static final Var LINK_KEY = Var.alloc("linkKey");
    static final Var LINK_SOURCE = Var.alloc("linkSource");
    static final Var LINK_GUARD = Var.alloc("linkGuard");
    static final Var LINK_THRESHOLD = Var.alloc("linkThreshold");

    private final Set<Var> takenNames;

    private final Map<Var, Var> localNames = new HashMap<>();
    private final @Nullable VariableScope parent;
    private final Collection<Var> sharedVariables;

    VariableScope() {
        this(new HashSet<>(List.of(LINK, LINK_KEY, LINK_SOURCE, LINK_GUARD, LINK_THRESHOLD)), null, List.of());
    }

    private VariableScope(Set<Var> takenNames, @Nullable VariableScope parent, Collection<Var> sharedVariables) {
        this.takenNames = takenNames;

        this.parent = parent;
        this.sharedVariables = sharedVariables;
    }

    /** Returns a scope that shares only {@code variables} with this one. */
    VariableScope createChild(Collection<Var> variables) {
        return new VariableScope(takenNames, this, Set.copyOf(variables));
    }

    Var renameVariable(Var variable) {
        if (parent != null && sharedVariables.contains(variable)) {
            return parent.renameVariable(variable);
        }
        return localNames.computeIfAbsent(
                variable, unused -> createVariable(variable.isNamedVar() ? variable.getVarName() : "node"));
    }

    Node renameNode(Node node) {
        return node.isVariable() ? renameVariable(Var.alloc(node)) : node;
    }

    /** Requires that {@code expression} has no EXISTS. Unlike Jena's transformation, this parses no constant again. */
    Expr renameExpression(Expr expression) {
        if (expression instanceof ExprFunction call) {
            return ExpressionTrees.copyCall(
                    call, call.getArgs().stream().map(this::renameExpression).toList());
        }
        return expression.isVariable() ? new ExprVar(renameVariable(expression.asVar())) : expression;
    }

    /** Returns a new variable whose name starts with {@code stem}. */
    Var createVariable(String stem) {
        Var variable = Var.alloc(stem);
        for (int number = 2; !takenNames.add(variable); number++) {
            variable = Var.alloc(stem + "_" + number);
        }
        return variable;
    }
}
