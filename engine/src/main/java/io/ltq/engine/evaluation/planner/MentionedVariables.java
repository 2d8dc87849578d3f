package io.ltq.engine.evaluation.planner;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.apache.jena.sparql.algebra.Op;
import org.apache.jena.sparql.algebra.OpVars;
import org.apache.jena.sparql.algebra.op.Op0;
import org.apache.jena.sparql.algebra.op.Op1;
import org.apache.jena.sparql.algebra.op.Op2;
import org.apache.jena.sparql.algebra.op.OpExtend;
import org.apache.jena.sparql.algebra.op.OpFilter;
import org.apache.jena.sparql.algebra.op.OpGraph;
import org.apache.jena.sparql.algebra.op.OpLeftJoin;
import org.apache.jena.sparql.algebra.op.OpN;
import org.apache.jena.sparql.algebra.op.OpOrder;
import org.apache.jena.sparql.algebra.op.OpProject;
import org.apache.jena.sparql.core.Var;
import org.apache.jena.sparql.expr.Expr;
import org.apache.jena.sparql.expr.ExprFunction;
import org.apache.jena.sparql.expr.ExprFunctionOp;
import org.apache.jena.sparql.expr.ExprVar;

/** Finds every variable of a pattern or expression: unlike Jena's {@code OpVars}, also in BIND and nested EXISTS. */
final class MentionedVariables {
    private final Set<Var> variables = new LinkedHashSet<>();

    private MentionedVariables() {}

    static Set<Var> findInExpressions(List<Expr> expressions) {
        MentionedVariables finder = new MentionedVariables();
        expressions.forEach(finder::visitExpression);
        return finder.variables;
    }

    private void visitExpression(Expr expression) {
        if (expression instanceof ExprVar variable) {
            variables.add(variable.asVar());
        } else if (expression instanceof ExprFunctionOp exists) {
            visitPattern(exists.getGraphPattern());
        } else if (expression instanceof ExprFunction call) {
            call.getArgs().forEach(this::visitExpression);
        }
    }

    private void visitPattern(Op op) {
        if (op instanceof OpProject project) {
            variables.addAll(project.getVars());
            return;
        }
        addOwnVariables(op);
        if (op instanceof Op1 unary) {
            visitPattern(unary.getSubOp());
        } else if (op instanceof Op2 binary) {
            visitPattern(binary.getLeft());
            visitPattern(binary.getRight());
        } else if (op instanceof OpN variadic) {
            variadic.getElements().forEach(this::visitPattern);
        }
    }

    private void addOwnVariables(Op op) {
        if (op instanceof Op0) {
            variables.addAll(OpVars.visibleVars(op));
        } else if (op instanceof OpGraph graph && graph.getNode() instanceof Var name) {
            variables.add(name);
        } else if (op instanceof OpFilter filter) {
            filter.getExprs().forEach(this::visitExpression);
        } else if (op instanceof OpLeftJoin optional && optional.getExprs() != null) {
            optional.getExprs().forEach(this::visitExpression);
        } else if (op instanceof OpOrder order) {
            order.getConditions().forEach(condition -> visitExpression(condition.getExpression()));
        } else if (op instanceof OpExtend extend) {
            variables.addAll(extend.getVarExprList().getVars());
            extend.getVarExprList().forEachExpr((variable, expression) -> visitExpression(expression));
        }
    }
}
