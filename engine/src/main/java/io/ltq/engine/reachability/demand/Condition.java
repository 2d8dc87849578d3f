package io.ltq.engine.reachability.demand;

import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.jena.graph.Node;
import org.apache.jena.sparql.core.TriplePath;
import org.apache.jena.sparql.core.Var;
import org.apache.jena.sparql.expr.Expr;
import org.jspecify.annotations.Nullable;

/** One conjunct of a guard. Conditions are compared by value, and their variables by name. */
sealed interface Condition {
    Set<Var> listVariables();

    /**
     * A triple pattern, or a property path that is neither a sequence nor an inverse.
     *
     * @param graph the name after the nearest enclosing GRAPH. A guard omits it, which only weakens the guard
     */
    record Pattern(TriplePath triple, @Nullable Node graph) implements Condition {
        Node getSubject() {
            return triple.getSubject();
        }

        Node getObject() {
            return triple.getObject();
        }

        @Override
        public Set<Var> listVariables() {
            return Stream.of(getSubject(), triple.getPredicate(), getObject())
                    .filter(Var.class::isInstance)
                    .map(Var.class::cast)
                    .collect(Collectors.toSet());
        }
    }

    /** A deterministic filter without EXISTS. */
    record Filter(Expr expression) implements Condition {
        @Override
        public Set<Var> listVariables() {
            return expression.getVarsMentioned();
        }
    }

    /** The columns of a VALUES block that have no UNDEF. */
    record Values(List<Var> variables, List<List<Node>> rows) implements Condition {
        @Override
        public Set<Var> listVariables() {
            return Set.copyOf(variables);
        }
    }

    /** The filter that top-k implies: {@code key} does not sort strictly after the threshold. */
    record Threshold(Var key) implements Condition {
        @Override
        public Set<Var> listVariables() {
            return Set.of(key);
        }
    }

    /**
     * The use of a term as a graph. A chain can continue to it, but no guard contains it.
     *
     * @param matchesEmptyGraph whether every document read is a solution, whatever its triples
     */
    record GraphName(Node name, boolean matchesEmptyGraph) implements Condition {
        @Override
        public Set<Var> listVariables() {
            return name instanceof Var variable ? Set.of(variable) : Set.of();
        }
    }
}
