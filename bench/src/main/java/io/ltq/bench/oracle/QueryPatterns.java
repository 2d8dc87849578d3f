package io.ltq.bench.oracle;

import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import org.apache.jena.graph.Node;
import org.apache.jena.query.Query;
import org.apache.jena.sparql.algebra.Algebra;
import org.apache.jena.sparql.algebra.Op;
import org.apache.jena.sparql.algebra.OpVisitorBase;
import org.apache.jena.sparql.algebra.TransformCopy;
import org.apache.jena.sparql.algebra.Transformer;
import org.apache.jena.sparql.algebra.op.OpBGP;
import org.apache.jena.sparql.algebra.op.OpExtend;
import org.apache.jena.sparql.algebra.op.OpGraph;
import org.apache.jena.sparql.algebra.op.OpGroup;
import org.apache.jena.sparql.algebra.op.OpPath;
import org.apache.jena.sparql.algebra.op.OpProject;
import org.apache.jena.sparql.algebra.op.OpSlice;
import org.apache.jena.sparql.algebra.op.OpTable;
import org.apache.jena.sparql.algebra.walker.Walker;
import org.apache.jena.sparql.core.TriplePath;
import org.apache.jena.sparql.core.Var;
import org.apache.jena.sparql.expr.ExprVisitorBase;
import org.apache.jena.sparql.graph.NodeTransform;
import org.apache.jena.sparql.graph.NodeTransformLib;

/** The triple patterns, VALUES and assignments of every group of a query, subqueries and EXISTS included. */
public final class QueryPatterns {
    private final Set<TriplePath> patterns = new LinkedHashSet<>();
    private final Map<Node, Set<Var>> variablesByValue = new HashMap<>();
    private final Set<Var> assignedVariables = new HashSet<>();
    private final Set<Node> graphNames = new HashSet<>();
    private boolean hasSlice;

    public QueryPatterns(Query query) {
        Op algebra = Transformer.transform(new ScopeRenamer(), Algebra.compile(query));
        Walker.walk(algebra, new Collector(), new ExprVisitorBase());
    }

    Set<TriplePath> getPatterns() {
        return patterns;
    }

    Set<Node> getValuesTerms() {
        return variablesByValue.keySet();
    }

    /** Returns the variables that a VALUES clause binds to {@code value}. */
    Set<Var> getVariablesBoundTo(Node value) {
        return variablesByValue.getOrDefault(value, Set.of());
    }

    /** Returns whether the query or a subquery has LIMIT or OFFSET. */
    boolean hasSlice() {
        return hasSlice;
    }

    boolean isGraphVariable(Node node) {
        return node.isVariable() && graphNames.contains(node);
    }

    /** Returns whether every value of {@code variable} is the subject or object of a triple that was read. */
    public boolean isBoundByDocuments(Var variable) {
        return !assignedVariables.contains(variable)
                && patterns.stream().anyMatch(pattern -> hasEndpoint(pattern, variable))
                // A zero-length path can bind a constant of the query.
                && patterns.stream().noneMatch(pattern -> hasEndpoint(pattern, variable) && !pattern.isTriple());
    }

    private static boolean hasEndpoint(TriplePath pattern, Node node) {
        return pattern.getSubject().equals(node) || pattern.getObject().equals(node);
    }

    /** Gives the variables that a projection hides names of their own. */
    private static final class ScopeRenamer extends TransformCopy {
        private int projectionCount;

        @Override
        public Op transform(OpProject projection, Op input) {
            String suffix = "/" + projectionCount++;
            NodeTransform renamer = node ->
                    node instanceof Var variable && !projection.getVars().contains(variable)
                            ? Var.alloc(variable.getName() + suffix)
                            : node;
            return projection.copy(NodeTransformLib.transform(renamer, input));
        }
    }

    private final class Collector extends OpVisitorBase {
        @Override
        public void visit(OpBGP operator) {
            operator.getPattern().forEach(triple -> patterns.add(new TriplePath(triple)));
        }

        @Override
        public void visit(OpPath operator) {
            patterns.add(operator.getTriplePath());
        }

        @Override
        public void visit(OpGraph operator) {
            graphNames.add(operator.getNode());
        }

        @Override
        public void visit(OpSlice operator) {
            hasSlice = true;
        }

        @Override
        public void visit(OpTable operator) {
            assignedVariables.addAll(operator.getTable().getVars());
            operator.getTable()
                    .rows()
                    .forEachRemaining(row -> row.forEach((variable, value) -> variablesByValue
                            .computeIfAbsent(value, key -> new HashSet<>())
                            .add(variable)));
        }

        @Override
        public void visit(OpExtend operator) {
            assignedVariables.addAll(operator.getVarExprList().getVars());
        }

        @Override
        public void visit(OpGroup operator) {
            assignedVariables.addAll(operator.getGroupVars().getExprs().keySet());
        }
    }
}
