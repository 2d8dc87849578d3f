package io.ltq.engine.evaluation.planner;

import io.ltq.engine.evaluation.join.ClosureNode;
import io.ltq.engine.evaluation.modifier.DistinctNode;
import io.ltq.engine.evaluation.modifier.ExtendNode;
import io.ltq.engine.evaluation.modifier.ProjectNode;
import io.ltq.engine.evaluation.plan.PlanNode;
import io.ltq.engine.evaluation.scan.PatternNode;
import io.ltq.engine.evaluation.scan.ValuesNode;
import io.ltq.engine.evaluation.state.SlotSet;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.apache.jena.graph.Node;
import org.apache.jena.graph.Triple;
import org.apache.jena.sparql.core.TriplePath;
import org.apache.jena.sparql.core.Var;
import org.apache.jena.vocabulary.RDF;
import org.jspecify.annotations.Nullable;

/**
 * Finds the nodes from which the closures of one join start. A closure from every node is quadratic, so it starts at the
 * end that the rest of the query restricts most.
 */
final class PathStarts {
    /** The sources of start nodes, from the most to the least selective. */
    enum Kind {
        CONSTANT,
        /** The values that EXISTS substitutes. */
        OUTER_VALUES,
        INLINE_VALUES,
        /** A triple pattern with a constant end other than a class. */
        SELECTIVE_PATTERN,
        /** The solutions of the required side of the enclosing OPTIONAL. */
        REQUIRED_VALUES,
        /** The last of a chain of triple patterns that begins at one of the sources above. */
        PATTERN_CHAIN,
        PATH_ENDS,
        CLASS_INSTANCES,
        /** An input that cannot be evaluated a second time, because it may be costly or nondeterministic. */
        COMPLEX_INPUT,
        UNSELECTIVE_PATTERN,
        UNKNOWN
    }

    /** The values of {@code node}, which the rows of {@code plan} bind unless it is constant or unknown. */
    record Start(Kind kind, Node node, @Nullable PlanNode plan) {}

    /** Each pattern of a chain is evaluated a second time, and counts toward the limit on a plan's size. */
    private static final int MAX_CHAIN_LENGTH = 8;

    /** Bounds the time to plan a join with many paths and patterns. */
    private static final int MAX_VISITED_VARIABLES = 32;

    /** A closure contains the plan of its start nodes, so a chain of closures would have a plan of quadratic size. */
    private static final int MAX_REPEATED_NODE_COUNT = 16;

    private final PlanningContext context;
    private final Scope scope;
    private final List<PlanNode> joinInputs;
    private final @Nullable PlanNode requiredValues;

    PathStarts(PlanningContext context, Scope scope, List<PlanNode> joinInputs, @Nullable PlanNode requiredValues) {
        this.context = context;
        this.scope = scope;
        this.joinInputs = joinInputs;
        this.requiredValues = requiredValues;
    }

    Start chooseStart(TriplePath pattern) {
        return chooseStart(pattern, MAX_CHAIN_LENGTH);
    }

    /** Returns the kind of the start that {@link #chooseStart} would find if it searched no chains. */
    Kind estimateKind(TriplePath pattern) {
        return chooseStart(pattern, 0).kind();
    }

    private Start chooseStart(TriplePath pattern, int maxChainLength) {
        Start forward = findStart(pattern.getSubject(), new HashSet<>(), maxChainLength);
        Start backward = findStart(pattern.getObject(), new HashSet<>(), maxChainLength);
        return backward.kind().compareTo(forward.kind()) < 0 ? backward : forward;
    }

    /** Returns whether the join's inputs bind {@code end} only to terms that the empty path matches. */
    boolean isRestrictedToGraph(Node end) {
        if (!(end instanceof Var variable)) {
            return false;
        }
        // Within one sequence, whose inner variables have no name, the empty path continues from any term, as in ARQ.
        return listBindingInputs(variable).stream()
                .anyMatch(input -> findOtherEnd(input, variable) != null
                        || (input instanceof ClosureNode closure
                                && !(closure.matchesEmptyPath() && variable.isNamedVar())));
    }

    private Start findStart(Node node, Set<Node> visited, int maxChainLength) {
        if (!(node instanceof Var variable)) {
            return new Start(Kind.CONSTANT, node, null);
        }
        if (bindsVariable(scope.outerValues(), variable)) {
            return new Start(Kind.OUTER_VALUES, node, scope.outerValues());
        }
        visited.add(variable);
        List<Start> candidates = new ArrayList<>(List.of(new Start(Kind.UNKNOWN, node, null)));
        if (bindsVariable(requiredValues, variable)) {
            candidates.add(new Start(Kind.REQUIRED_VALUES, node, requiredValues));
        }
        for (PlanNode input : listBindingInputs(variable)) {
            PlanNode chain = planChain(input, variable, visited, maxChainLength);
            candidates.add(
                    chain == null
                            ? new Start(classifyInput(input, variable), node, input)
                            : new Start(Kind.PATTERN_CHAIN, node, chain));
        }
        return Collections.min(candidates, Comparator.comparing(Start::kind));
    }

    /** Returns the semi-join of {@code input} with the values of its other end, or null if those are not restricted. */
    private @Nullable PlanNode planChain(PlanNode input, Var variable, Set<Node> visited, int maxChainLength) {
        if (maxChainLength == 0
                || visited.size() == MAX_VISITED_VARIABLES
                || !(findOtherEnd(input, variable) instanceof Var otherEnd)
                || visited.contains(otherEnd)) {
            return null;
        }
        Start previous = findStart(otherEnd, visited, maxChainLength - 1);
        if (previous.plan() == null || previous.kind().compareTo(Kind.PATTERN_CHAIN) > 0) {
            return null;
        }
        SlotSet keySlots = SlotSet.of(context.getSlot(otherEnd));
        return JoinBuilder.joinPlans(
                List.of(new DistinctNode(new ProjectNode(previous.plan(), keySlots), keySlots), input));
    }

    private Kind classifyInput(PlanNode input, Var variable) {
        if (input instanceof PatternNode node && findOtherEnd(input, variable) != null) {
            Triple triple = node.getPattern().triple();
            if (triple.getObject().isVariable()) {
                return triple.getSubject().isVariable() ? Kind.UNSELECTIVE_PATTERN : Kind.SELECTIVE_PATTERN;
            }
            return triple.getPredicate().equals(RDF.Nodes.type) ? Kind.CLASS_INSTANCES : Kind.SELECTIVE_PATTERN;
        }
        if (input instanceof ClosureNode && input.getNodeCount() <= MAX_REPEATED_NODE_COUNT) {
            return Kind.PATH_ENDS;
        }
        return isInlineData(input) ? Kind.INLINE_VALUES : Kind.COMPLEX_INPUT;
    }

    /** Returns null unless {@code input} is a triple pattern of the active graph with {@code variable} at one end. */
    private @Nullable Node findOtherEnd(PlanNode input, Var variable) {
        if (!(input instanceof PatternNode node) || !node.getPattern().graph().equals(scope.graph())) {
            return null;
        }
        Triple triple = node.getPattern().triple();
        if (variable.equals(triple.getSubject())) {
            return triple.getObject();
        }
        return variable.equals(triple.getObject()) ? triple.getSubject() : null;
    }

    private List<PlanNode> listBindingInputs(Var variable) {
        int slot = context.getSlot(variable);
        return joinInputs.stream()
                .filter(input -> input.getSchema().boundSlots().contains(slot))
                .toList();
    }

    private boolean bindsVariable(@Nullable PlanNode plan, Var variable) {
        return plan != null && plan.getSchema().boundSlots().contains(context.getSlot(variable));
    }

    private static boolean isInlineData(PlanNode plan) {
        return plan instanceof ValuesNode || (plan instanceof ExtendNode && isInlineData(plan.getInput()));
    }
}
