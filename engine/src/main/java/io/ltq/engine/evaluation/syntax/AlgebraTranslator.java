package io.ltq.engine.evaluation.syntax;

import java.util.ArrayDeque;
import java.util.Deque;
import org.apache.jena.query.Query;
import org.apache.jena.sparql.algebra.AlgebraGenerator;
import org.apache.jena.sparql.algebra.Op;
import org.apache.jena.sparql.algebra.op.OpExtend;
import org.apache.jena.sparql.algebra.op.OpFilter;
import org.apache.jena.sparql.algebra.op.OpJoin;
import org.apache.jena.sparql.algebra.op.OpModifier;
import org.apache.jena.sparql.core.VarExprList;
import org.apache.jena.sparql.syntax.ElementSubQuery;
import org.apache.jena.sparql.util.Context;

/**
 * Jena's translation to algebra with one correction: SPARQL joins a trailing VALUES clause before it evaluates the
 * expressions of SELECT, whereas Jena joins it afterwards, when those expressions have found its variables unbound.
 */
public final class AlgebraTranslator extends AlgebraGenerator {
    public AlgebraTranslator() {
        super(Context.emptyContext());
    }

    @Override
    protected Op compileElementSubquery(ElementSubQuery subquery) {
        return compile(subquery.getQuery());
    }

    @Override
    protected Op compileModifiers(Query query, Op pattern) {
        Op op = super.compileModifiers(query, pattern);
        return query.hasValues() ? moveValuesJoin(op, query) : op;
    }

    /** Turns join(having(extend(pattern)), values) below the modifiers into extend(join(having(pattern), values)). */
    private static Op moveValuesJoin(Op op, Query query) {
        if (op instanceof OpModifier modifier) {
            return modifier.copy(moveValuesJoin(modifier.getSubOp(), query));
        }
        VarExprList projection = query.getProject();
        if (projection.getExprs().isEmpty()) {
            return op;
        }
        OpJoin join = (OpJoin) op;
        OpFilter having = query.hasHaving() ? (OpFilter) join.getLeft() : null;
        Op pattern = having == null ? join.getLeft() : having.getSubOp();
        Deque<OpExtend> extensions = new ArrayDeque<>();
        while (extensions.size() < projection.getExprs().size()) {
            extensions.push((OpExtend) pattern);
            pattern = extensions.element().getSubOp();
        }
        Op result = OpJoin.create(having == null ? pattern : having.copy(pattern), join.getRight());
        for (OpExtend extension : extensions) {
            result = extension.copy(result);
        }
        return result;
    }
}
