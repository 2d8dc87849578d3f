package io.ltq.bench.oracle;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.apache.jena.graph.Graph;
import org.apache.jena.graph.Node;
import org.apache.jena.graph.Triple;
import org.apache.jena.sparql.path.P_Alt;
import org.apache.jena.sparql.path.P_Inverse;
import org.apache.jena.sparql.path.P_NegPropSet;
import org.apache.jena.sparql.path.P_OneOrMore1;
import org.apache.jena.sparql.path.P_Path0;
import org.apache.jena.sparql.path.P_Seq;
import org.apache.jena.sparql.path.P_ZeroOrMore1;
import org.apache.jena.sparql.path.P_ZeroOrOne;
import org.apache.jena.sparql.path.Path;

/** A state of a nondeterministic automaton over triples, built from property paths by Thompson's construction. */
final class PathState {
    /** A transition over a triple whose predicate matches {@code predicate} and is not in {@code excluded}. */
    record Step(Node predicate, List<Node> excluded, boolean isForward, PathState target) {
        /** Returns the triples of {@code graph} over which this step leaves {@code term}. */
        List<Triple> findTriples(Graph graph, Node term) {
            return (isForward ? graph.find(term, predicate, Node.ANY) : graph.find(Node.ANY, predicate, term))
                    .filterDrop(triple -> excluded.contains(triple.getPredicate()))
                    .toList();
        }
    }

    private final List<Step> steps = new ArrayList<>();
    private final List<PathState> epsilonTargets = new ArrayList<>();
    private boolean isGraphName;

    /** Declares that the terms in this state are values of a variable after GRAPH. */
    void markAsGraphName() {
        isGraphName = true;
    }

    /** Returns whether this state's epsilon closure has a state that was marked by {@link #markAsGraphName}. */
    boolean reachesGraphName() {
        return collectStates(false).stream().anyMatch(state -> state.isGraphName);
    }

    /** Returns the steps that leave this state's epsilon closure. */
    List<Step> listNextSteps() {
        return listSteps(collectStates(false));
    }

    /** Returns the steps at any distance from this state. */
    List<Step> listAllSteps() {
        return listSteps(collectStates(true));
    }

    private static List<Step> listSteps(Set<PathState> states) {
        return states.stream().flatMap(state -> state.steps.stream()).toList();
    }

    private Set<PathState> collectStates(boolean followsSteps) {
        Set<PathState> states = new LinkedHashSet<>();
        Deque<PathState> pendingStates = new ArrayDeque<>(List.of(this));
        while (!pendingStates.isEmpty()) {
            PathState state = pendingStates.remove();
            if (states.add(state)) {
                pendingStates.addAll(state.epsilonTargets);
                if (followsSteps) {
                    state.steps.forEach(step -> pendingStates.add(step.target()));
                }
            }
        }
        return states;
    }

    void addStep(Node predicate, List<Node> excluded, boolean isForward, PathState target) {
        steps.add(new Step(predicate, excluded, isForward, target));
    }

    /** Connects this state to {@code target} by {@code path}, or by its inverse unless {@code isForward}. */
    void addPath(Path path, boolean isForward, PathState target) {
        if (path instanceof P_Path0 link) {
            addStep(link.getNode(), List.of(), isForward == link.isForward(), target);
        } else if (path instanceof P_Inverse inverse) {
            addPath(inverse.getSubPath(), !isForward, target);
        } else if (path instanceof P_Seq sequence) {
            PathState middle = new PathState();
            addPath(isForward ? sequence.getLeft() : sequence.getRight(), isForward, middle);
            middle.addPath(isForward ? sequence.getRight() : sequence.getLeft(), isForward, target);
        } else if (path instanceof P_Alt alternative) {
            addPath(alternative.getLeft(), isForward, target);
            addPath(alternative.getRight(), isForward, target);
        } else if (path instanceof P_ZeroOrOne optional) {
            epsilonTargets.add(target);
            addPath(optional.getSubPath(), isForward, target);
        } else if (path instanceof P_ZeroOrMore1 repetition) {
            epsilonTargets.add(target);
            addRepetition(repetition.getSubPath(), isForward, target);
        } else if (path instanceof P_OneOrMore1 repetition) {
            addRepetition(repetition.getSubPath(), isForward, target);
        } else if (path instanceof P_NegPropSet negation) {
            addNegation(negation.getFwdNodes(), isForward, target);
            addNegation(negation.getBwdNodes(), !isForward, target);
        } else {
            throw new IllegalArgumentException("path is not a SPARQL 1.1 property path: " + path);
        }
    }

    private void addRepetition(Path path, boolean isForward, PathState target) {
        PathState entry = new PathState();
        PathState exit = new PathState();
        epsilonTargets.add(entry);
        entry.addPath(path, isForward, exit);
        exit.epsilonTargets.addAll(List.of(entry, target));
    }

    private void addNegation(List<Node> excluded, boolean isForward, PathState target) {
        if (!excluded.isEmpty()) {
            addStep(Node.ANY, excluded, isForward, target);
        }
    }
}
