package io.ltq.engine.evaluation.planner;

import io.ltq.api.ErrorCode;
import io.ltq.api.LtqException;
import io.ltq.engine.evaluation.dataset.GraphScope;
import io.ltq.engine.evaluation.dataset.TriplePattern;
import io.ltq.engine.evaluation.expression.Equality;
import io.ltq.engine.evaluation.expression.Expression;
import io.ltq.engine.evaluation.plan.PlanNode;
import io.ltq.engine.evaluation.scan.PatternNode;
import io.ltq.engine.evaluation.state.SlotSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import org.apache.jena.graph.Node;
import org.apache.jena.graph.Triple;
import org.apache.jena.query.Query;
import org.apache.jena.shared.PrefixMapping;
import org.apache.jena.sparql.ARQConstants;
import org.apache.jena.sparql.core.TriplePath;
import org.apache.jena.sparql.core.Var;
import org.apache.jena.sparql.expr.E_Equals;
import org.apache.jena.sparql.expr.E_SameTerm;
import org.apache.jena.sparql.expr.Expr;
import org.jspecify.annotations.Nullable;

/** What the planners of one query share: its dataset clauses, its prefixes and the slots of its variables. */
final class PlanningContext {
    private static final int MAX_SLOT_COUNT = 1_000;

    private final Map<Var, Integer> slots = new HashMap<>();
    private final PrefixMapping prefixes;
    private final GraphScope defaultGraph;
    private final @Nullable Set<String> namedGraphUrls;
    private final boolean isAuxiliary;
    private int patternCount;

    PlanningContext(Query query, boolean isAuxiliary) {
        this.isAuxiliary = isAuxiliary;
        boolean isRestricted = query.hasDatasetDescription();
        this.prefixes = query.getPrefixMapping();
        this.defaultGraph = new GraphScope(GraphScope.MERGED, isRestricted ? Set.copyOf(query.getGraphURIs()) : null);
        this.namedGraphUrls = isRestricted ? Set.copyOf(query.getNamedGraphURIs()) : null;
    }

    int getSlot(Var variable) {
        int slot = slots.computeIfAbsent(variable, key -> getSlotCount());
        if (slot > MAX_SLOT_COUNT) {
            throw new LtqException(
                    ErrorCode.REQUEST_TOO_LARGE,
                    "the query has more than " + MAX_SLOT_COUNT + " variables, blank nodes and path steps");
        }
        return slot;
    }

    int[] listSlots(Collection<Var> variables) {
        return variables.stream().mapToInt(this::getSlot).toArray();
    }

    SlotSet getSlots(Collection<Var> variables) {
        return SlotSet.of(listSlots(variables));
    }

    /** Returns the slots of the variables seen so far that have a name in the query text. */
    SlotSet getNamedSlots() {
        return getSlots(slots.keySet().stream()
                .filter(variable -> variable.isNamedVar())
                .toList());
    }

    /** Returns the length of a row, including the slot of its support. */
    int getSlotCount() {
        return slots.size() + 1;
    }

    /** Returns a new variable that no query text can name. */
    Var createVariable() {
        Var variable = Var.alloc(ARQConstants.allocVarAnonMarker + "v" + getSlotCount());
        slots.put(variable, getSlotCount());
        return variable;
    }

    int createSlot() {
        return getSlot(createVariable());
    }

    Expression compileExpression(Expr expression) {
        return new Expression(expression, this::getSlot, null);
    }

    /** Compiles a deterministic filter, with its {@link Equality} if it equates two terms that depend on variables. */
    Expression compileCondition(Expr condition) {
        if (condition instanceof E_Equals || condition instanceof E_SameTerm) {
            Expression first = compileExpression(condition.getFunction().getArg(1));
            Expression second = compileExpression(condition.getFunction().getArg(2));
            if (!first.getSlots().isEmpty() && !second.getSlots().isEmpty()) {
                return new Expression(condition, this::getSlot, new Equality(first, second, createSlot()));
            }
        }
        return compileExpression(condition);
    }

    PatternNode createPattern(Triple triple, GraphScope graph, @Nullable TriplePath source) {
        PlanNode.checkNodeCount(++patternCount);
        return new PatternNode(TriplePattern.of(triple, this::getSlot, graph, source), prefixes);
    }

    /** Returns whether the query steers traversal, so that its operators run only between whole documents. */
    boolean isAuxiliary() {
        return isAuxiliary;
    }

    GraphScope getDefaultGraph() {
        return defaultGraph;
    }

    /** Returns the scope of {@code GRAPH name}, where {@code name} is a variable or an IRI. */
    GraphScope getNamedGraph(Node name) {
        if (name instanceof Var variable) {
            return new GraphScope(getSlot(variable), namedGraphUrls);
        }
        boolean exists = name.isURI() && (namedGraphUrls == null || namedGraphUrls.contains(name.getURI()));
        return new GraphScope(GraphScope.MERGED, exists ? Set.of(name.getURI()) : Set.of());
    }
}
