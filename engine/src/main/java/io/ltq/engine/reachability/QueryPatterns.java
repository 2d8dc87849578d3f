package io.ltq.engine.reachability;

import io.ltq.engine.evaluation.syntax.LocalVariables;
import io.ltq.engine.evaluation.syntax.Placeholders;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.apache.jena.graph.Node;
import org.apache.jena.graph.Triple;
import org.apache.jena.query.Query;
import org.apache.jena.sparql.core.TriplePath;
import org.apache.jena.sparql.core.Var;
import org.apache.jena.sparql.engine.binding.Binding;
import org.apache.jena.sparql.expr.Expr;
import org.apache.jena.sparql.expr.ExprAggregator;
import org.apache.jena.sparql.expr.ExprFunction;
import org.apache.jena.sparql.expr.ExprFunctionOp;
import org.apache.jena.sparql.expr.ExprList;
import org.apache.jena.sparql.syntax.Element;
import org.apache.jena.sparql.syntax.ElementBind;
import org.apache.jena.sparql.syntax.ElementData;
import org.apache.jena.sparql.syntax.ElementFilter;
import org.apache.jena.sparql.syntax.ElementNamedGraph;
import org.apache.jena.sparql.syntax.ElementPathBlock;
import org.apache.jena.sparql.syntax.ElementSubQuery;
import org.apache.jena.sparql.syntax.ElementTriplesBlock;
import org.apache.jena.sparql.syntax.ElementVisitorBase;
import org.apache.jena.sparql.syntax.ElementWalker;

/**
 * The distinct triple patterns, VALUES terms and graph names of all groups of a query, subqueries and EXISTS included.
 * A variable that a subquery does not project has a {@linkplain LocalVariables local name}. It does not change after
 * construction.
 */
public final class QueryPatterns extends ElementVisitorBase {
    private final Set<TriplePath> patterns = new LinkedHashSet<>();
    private final Map<Node, Set<Var>> variablesByValue = new LinkedHashMap<>();
    private final Map<Node, Set<TriplePath>> patternsByGraphName = new LinkedHashMap<>();
    private final Set<Node> assignedVariables = new HashSet<>();
    private final Set<Node> linkedTerms = new HashSet<>();

    /** The patterns of each GRAPH clause around the element being visited. */
    private final Deque<Set<TriplePath>> openGraphs = new ArrayDeque<>();

    /** Maps the terms of the query or subquery being visited to those of the whole query. */
    private UnaryOperator<Node> scope = UnaryOperator.identity();

    private int subqueryCount;

    QueryPatterns(Query query) {
        visitQuery(query);
    }

    /** Copies the patterns of a query shape, which has no GRAPH clause, for the IRIs of one query. */
    QueryPatterns(QueryPatterns shape, Placeholders placeholders) {
        shape.patterns.forEach(pattern -> patterns.add(placeholders.bindPattern(pattern)));
        shape.variablesByValue.forEach(
                (value, variables) -> variablesByValue.put(placeholders.bindNode(value), variables));
        shape.linkedTerms.forEach(term -> linkedTerms.add(placeholders.bindNode(term)));
        assignedVariables.addAll(shape.assignedVariables);
    }

    public List<TriplePath> getPatterns() {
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

    public Stream<Node> streamGraphNames() {
        return patternsByGraphName.keySet().stream();
    }

    /** Returns whether {@code term} follows AS. */
    public boolean isAssigned(Node term) {
        return assignedVariables.contains(term);
    }

    /** Returns whether {@code term} is a variable in subject or object position or of VALUES. */
    public boolean isLinked(Node term) {
        return term.isVariable() && linkedTerms.contains(term);
    }

    /** Returns the patterns in the groups that follow GRAPH and {@code term}. */
    public Set<TriplePath> getGraphPatterns(Node term) {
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
        block.patternElts().forEachRemaining(this::addPattern);
    }

    @Override
    public void visit(ElementTriplesBlock block) {
        block.patternElts().forEachRemaining(triple -> addPattern(new TriplePath(triple)));
    }

    @Override
    public void visit(ElementNamedGraph graph) {
        openGraphs.pop();
    }

    @Override
    public void visit(ElementFilter filter) {
        visitExpression(filter.getExpr());
    }

    @Override
    public void visit(ElementBind bind) {
        visitAssignment(bind.getVar(), bind.getExpr());
    }

    @Override
    public void visit(ElementData data) {
        addValues(data.getRows());
    }

    @Override
    public void visit(ElementSubQuery subquery) {
        UnaryOperator<Node> outerScope = scope;
        Set<Node> projectedVariables = Set.copyOf(subquery.getQuery().getProjectVars());
        int subqueryIndex = subqueryCount++;
        scope = term -> projectedVariables.contains(term)
                ? outerScope.apply(term)
                : LocalVariables.toLocalTerm(term, subqueryIndex);
        visitQuery(subquery.getQuery());
        scope = outerScope;
    }

    private void visitQuery(Query query) {
        if (query.getQueryPattern() != null) {
            visitElement(query.getQueryPattern());
        }
        query.getProject().forEachExpr(this::visitAssignment);
        query.getGroupBy().forEachExpr(this::visitAssignment);
        query.getHavingExprs().forEach(this::visitExpression);
        if (query.hasOrderBy()) {
            query.getOrderBy().forEach(condition -> visitExpression(condition.getExpression()));
        }
        if (query.hasValues()) {
            addValues(query.getValuesData());
        }
    }

    /** The walker visits a GRAPH clause after its group, so a second visitor opens it. */
    private void visitElement(Element element) {
        ElementVisitorBase graphOpener = new ElementVisitorBase() {
            @Override
            public void visit(ElementNamedGraph graph) {
                openGraphs.push(patternsByGraphName.computeIfAbsent(
                        scope.apply(graph.getGraphNameNode()), unused -> new HashSet<>()));
            }
        };
        ElementWalker.walk(element, this, graphOpener, null);
    }

    private void addPattern(TriplePath written) {
        Node subject = scope.apply(written.getSubject());
        Node object = scope.apply(written.getObject());
        TriplePath pattern = written.isTriple()
                ? new TriplePath(Triple.create(subject, scope.apply(written.getPredicate()), object))
                : new TriplePath(subject, written.getPath(), object);
        patterns.add(pattern);
        linkedTerms.add(pattern.getSubject());
        linkedTerms.add(pattern.getObject());
        openGraphs.forEach(graphPatterns -> graphPatterns.add(pattern));
    }

    private void visitAssignment(Var variable, Expr expression) {
        assignedVariables.add(scope.apply(variable));
        visitExpression(expression);
    }

    private void visitExpression(Expr expression) {
        if (expression instanceof ExprFunctionOp exists) {
            visitElement(exists.getElement());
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
            row.vars().forEachRemaining(variable -> linkedTerms.add(scope.apply(variable)));
            row.forEach((variable, value) -> variablesByValue
                    .computeIfAbsent(value, unused -> new LinkedHashSet<>())
                    .add(Var.alloc(scope.apply(variable))));
        }
    }
}
