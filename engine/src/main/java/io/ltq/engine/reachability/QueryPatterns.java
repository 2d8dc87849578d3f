package io.ltq.engine.reachability;

import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.jena.graph.Node;
import org.apache.jena.query.Query;
import org.apache.jena.sparql.core.TriplePath;
import org.apache.jena.sparql.core.Var;
import org.apache.jena.sparql.engine.binding.Binding;
import org.apache.jena.sparql.expr.Expr;
import org.apache.jena.sparql.expr.ExprAggregator;
import org.apache.jena.sparql.expr.ExprFunction;
import org.apache.jena.sparql.expr.ExprFunctionOp;
import org.apache.jena.sparql.expr.ExprList;
import org.apache.jena.sparql.syntax.ElementBind;
import org.apache.jena.sparql.syntax.ElementData;
import org.apache.jena.sparql.syntax.ElementFilter;
import org.apache.jena.sparql.syntax.ElementNamedGraph;
import org.apache.jena.sparql.syntax.ElementPathBlock;
import org.apache.jena.sparql.syntax.ElementSubQuery;
import org.apache.jena.sparql.syntax.ElementTriplesBlock;
import org.apache.jena.sparql.syntax.ElementVisitorBase;
import org.apache.jena.sparql.syntax.ElementWalker;

/** The distinct triple patterns and the VALUES terms of all groups of a query, subqueries and EXISTS included. */
final class QueryPatterns extends ElementVisitorBase {
    private final Set<TriplePath> patterns = new LinkedHashSet<>();
    private final Map<Node, Set<Var>> variablesByValue = new LinkedHashMap<>();
    private final Map<Node, Set<TriplePath>> patternsByGraphName = new HashMap<>();

    QueryPatterns(Query query) {
        visitQuery(query);
    }

    List<TriplePath> getPatterns() {
        return List.copyOf(patterns);
    }

    /** Returns the variables that VALUES binds to {@code value}. */
    Set<Var> findVariables(Node value) {
        return variablesByValue.getOrDefault(value, Set.of());
    }

    /** Returns whether {@code term} follows GRAPH. */
    boolean isGraphName(Node term) {
        return patternsByGraphName.containsKey(term);
    }

    /** Returns the patterns in the groups that follow GRAPH and {@code term}. */
    Set<TriplePath> getGraphPatterns(Node term) {
        return patternsByGraphName.getOrDefault(term, Set.of());
    }

    /** Returns the terms in subject or object position or in VALUES; classes only if requested. */
    Set<Node> listTerms(boolean includesClasses) {
        Set<Node> terms = new LinkedHashSet<>();
        for (TriplePath pattern : patterns) {
            terms.add(pattern.getSubject());
            if (includesClasses
                    || !pattern.isTriple()
                    || !Vocabulary.CLASS_PREDICATES.contains(pattern.getPredicate())) {
                terms.add(pattern.getObject());
            }
        }
        terms.addAll(variablesByValue.keySet());
        return terms;
    }

    @Override
    public void visit(ElementPathBlock block) {
        block.patternElts().forEachRemaining(patterns::add);
    }

    @Override
    public void visit(ElementTriplesBlock block) {
        block.patternElts().forEachRemaining(triple -> patterns.add(new TriplePath(triple)));
    }

    @Override
    public void visit(ElementNamedGraph graph) {
        Set<TriplePath> graphPatterns =
                patternsByGraphName.computeIfAbsent(graph.getGraphNameNode(), unused -> new HashSet<>());
        ElementWalker.walk(graph.getElement(), new ElementVisitorBase() {
            @Override
            public void visit(ElementPathBlock block) {
                block.patternElts().forEachRemaining(graphPatterns::add);
            }
        });
    }

    @Override
    public void visit(ElementFilter filter) {
        visitExpression(filter.getExpr());
    }

    @Override
    public void visit(ElementBind bind) {
        visitExpression(bind.getExpr());
    }

    @Override
    public void visit(ElementData data) {
        addValues(data.getRows());
    }

    @Override
    public void visit(ElementSubQuery subquery) {
        visitQuery(subquery.getQuery());
    }

    private void visitQuery(Query query) {
        if (query.getQueryPattern() != null) {
            ElementWalker.walk(query.getQueryPattern(), this);
        }
        query.getProject().forEachExpr((variable, expression) -> visitExpression(expression));
        query.getGroupBy().forEachExpr((variable, expression) -> visitExpression(expression));
        query.getHavingExprs().forEach(this::visitExpression);
        if (query.hasOrderBy()) {
            query.getOrderBy().forEach(condition -> visitExpression(condition.getExpression()));
        }
        if (query.hasValues()) {
            addValues(query.getValuesData());
        }
    }

    private void visitExpression(Expr expression) {
        if (expression instanceof ExprFunctionOp exists) {
            ElementWalker.walk(exists.getElement(), this);
        } else if (expression instanceof ExprFunction function) {
            function.getArgs().forEach(this::visitExpression);
        } else if (expression instanceof ExprAggregator aggregate) {
            ExprList arguments = aggregate.getAggregator().getExprList();
            if (arguments != null) {
                arguments.forEach(this::visitExpression);
            }
        }
    }

    private void addValues(List<Binding> rows) {
        for (Binding row : rows) {
            row.forEach((variable, value) -> variablesByValue
                    .computeIfAbsent(value, unused -> new LinkedHashSet<>())
                    .add(variable));
        }
    }
}
