package io.ltq.engine.reachability;

import static java.util.Objects.requireNonNull;

import io.ltq.api.ErrorCode;
import io.ltq.api.LtqException;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.jena.graph.Node;
import org.apache.jena.sparql.path.P_Alt;
import org.apache.jena.sparql.path.P_Inverse;
import org.apache.jena.sparql.path.P_NegPropSet;
import org.apache.jena.sparql.path.P_OneOrMore1;
import org.apache.jena.sparql.path.P_Path0;
import org.apache.jena.sparql.path.P_Seq;
import org.apache.jena.sparql.path.P_ZeroOrMore1;
import org.apache.jena.sparql.path.P_ZeroOrOne;
import org.apache.jena.sparql.path.Path;

/** Builds a {@link PathAutomaton} by Thompson's construction, followed by the removal of epsilon transitions. */
final class AutomatonBuilder {
    private static final int MAX_TRANSITIONS = 16_384;

    /** A step along one of {@code predicates} or, if {@code isNegated}, along any other predicate. */
    private record Step(List<Node> predicates, boolean isNegated, boolean isInverse, int target) {}

    /** {@code patterns} are the indexes of the triple patterns that are looked up in the document of a term in this state. */
    private record State(List<Step> steps, IntList epsilonTargets, BitSet patterns) {}

    /** The steps of the states in an epsilon closure, and whether a term in it is fetched. */
    private record Closure(Set<Step> steps, boolean isFetched) {}

    private final List<State> states = new ArrayList<>();
    private final List<PathAutomaton.Start> starts = new ArrayList<>();
    private final Map<Node, Integer> predicateIndexes =
            new LinkedHashMap<>(Map.of(Node.ANY, PathAutomaton.OTHER_PREDICATE));
    private final Map<Integer, Closure> closuresByState = new HashMap<>();
    private final IntSet fetchedStates = new IntOpenHashSet();

    int addState() {
        requireAtMost(states.size() + 1, PathAutomaton.MAX_STATES, "states");
        states.add(new State(new ArrayList<>(), new IntArrayList(), new BitSet()));
        return states.size() - 1;
    }

    /** Makes the terms in {@code state} reachable even if no step goes on from it. */
    void markFetched(int state) {
        fetchedStates.add(state);
    }

    /** Returns whether the terms in {@code state} are reachable. Requires that all steps have been added. */
    boolean isFetched(int state) {
        return getClosure(state).isFetched();
    }

    /** Declares that the triple pattern {@code patternIndex} is looked up in the documents of the terms in {@code state}. */
    void addPattern(int state, int patternIndex) {
        states.get(state).patterns().set(patternIndex);
    }

    int getStateCount() {
        return states.size();
    }

    void addStart(String seed, int state) {
        starts.add(new PathAutomaton.Start(seed, state));
    }

    /** Connects two states by one step along any predicate. */
    void addWildcardStep(boolean isInverse, int source, int target) {
        addStep(source, new Step(List.of(), true, isInverse, target));
    }

    /** Connects two states by {@code path}. It adds no transition into {@code source} or out of {@code target}. */
    void addPath(Path path, boolean isInverse, int source, int target) {
        if (path instanceof P_Path0 link) {
            addStep(source, new Step(List.of(link.getNode()), false, link.isForward() == isInverse, target));
        } else if (path instanceof P_NegPropSet negated) {
            addNegatedStep(negated.getFwdNodes(), isInverse, source, target);
            addNegatedStep(negated.getBwdNodes(), !isInverse, source, target);
        } else if (path instanceof P_Inverse inverse) {
            addPath(inverse.getSubPath(), !isInverse, source, target);
        } else if (path instanceof P_Seq sequence) {
            int middle = addState();
            addPath(isInverse ? sequence.getRight() : sequence.getLeft(), isInverse, source, middle);
            addPath(isInverse ? sequence.getLeft() : sequence.getRight(), isInverse, middle, target);
        } else if (path instanceof P_Alt alternative) {
            addPath(alternative.getLeft(), isInverse, source, target);
            addPath(alternative.getRight(), isInverse, source, target);
        } else if (path instanceof P_ZeroOrOne optional) {
            addEpsilon(source, target);
            addPath(optional.getSubPath(), isInverse, source, target);
        } else if (path instanceof P_ZeroOrMore1 repetition) {
            addEpsilon(source, target);
            addRepetition(repetition.getSubPath(), isInverse, source, target);
        } else if (path instanceof P_OneOrMore1 repetition) {
            addRepetition(repetition.getSubPath(), isInverse, source, target);
        } else {
            throw new LtqException(
                    ErrorCode.INVALID_REQUEST, "reachability.path must be a SPARQL 1.1 property path, got " + path);
        }
    }

    /**
     * Builds the automaton from the states that a start reaches, merging those that have the same steps.
     */
    PathAutomaton buildAutomaton(ProfileScope profileScope, List<String> description) {
        addPredicates(profileScope.getPredicates());
        StateNumbering numbering = new StateNumbering();
        List<PathAutomaton.Start> builtStarts = starts.stream()
                .map(start -> new PathAutomaton.Start(start.seed(), numbering.numberState(start.state())))
                .toList();
        List<List<PathAutomaton.Transition>> transitionsByState = new ArrayList<>();
        int transitionCount = 0;
        while (transitionsByState.size() < numbering.stepsByNumber.size()) {
            Set<PathAutomaton.Transition> transitions = new LinkedHashSet<>();
            for (Step step : numbering.stepsByNumber.get(transitionsByState.size())) {
                if (isFetched(step.target())) {
                    requireAtMost(++transitionCount, MAX_TRANSITIONS, "transitions");
                    transitions.add(
                            new PathAutomaton.Transition(toSymbols(step), numbering.numberState(step.target())));
                }
            }
            transitionsByState.add(List.copyOf(transitions));
        }
        BitSet profileStates = new BitSet();
        for (int state = 0; profileScope != ProfileScope.NONE && state < transitionsByState.size(); state++) {
            profileStates.set(state, !numbering.stepsByNumber.get(state).isEmpty());
        }
        return new PathAutomaton(
                List.copyOf(predicateIndexes.keySet()),
                transitionsByState,
                builtStarts,
                profileScope,
                profileStates,
                numbering.patternsByNumber,
                description);
    }

    /** Assigns the numbers of the built automaton's states. */
    private final class StateNumbering {
        final List<Set<Step>> stepsByNumber = new ArrayList<>();
        final Map<Set<Step>, Integer> numbersBySteps = new HashMap<>();

        final List<BitSet> patternsByNumber = new ArrayList<>();
        final BitSet numberedStates = new BitSet();

        int numberState(int state) {
            int number = numbersBySteps.computeIfAbsent(getClosure(state).steps(), steps -> {
                stepsByNumber.add(steps);
                patternsByNumber.add(new BitSet());
                return stepsByNumber.size() - 1;
            });
            if (!numberedStates.get(state)) {
                numberedStates.set(state);
                collectPatterns(state, patternsByNumber.get(number));
            }
            return number;
        }
    }

    /** Adds the patterns of {@code start} and of every state that it leads to. */
    private void collectPatterns(int start, BitSet patterns) {
        BitSet visitedStates = new BitSet();
        IntArrayList stack = IntArrayList.of(start);
        while (!stack.isEmpty()) {
            int index = stack.popInt();
            if (!visitedStates.get(index)) {
                visitedStates.set(index);
                State state = states.get(index);
                patterns.or(state.patterns());
                state.steps().forEach(step -> stack.push(step.target()));
                stack.addAll(state.epsilonTargets());
            }
        }
    }

    private void addRepetition(Path path, boolean isInverse, int source, int target) {
        int loopStart = addState();
        int loopEnd = addState();
        addEpsilon(source, loopStart);
        addPath(path, isInverse, loopStart, loopEnd);
        addEpsilon(loopEnd, loopStart);
        addEpsilon(loopEnd, target);
    }

    private void addNegatedStep(List<Node> excludedPredicates, boolean isInverse, int source, int target) {
        if (!excludedPredicates.isEmpty()) {
            addStep(source, new Step(excludedPredicates, true, isInverse, target));
        }
    }

    private void addStep(int source, Step step) {
        addPredicates(step.predicates());
        states.get(source).steps().add(step);
    }

    private void addPredicates(List<Node> predicates) {
        predicates.forEach(predicate -> predicateIndexes.putIfAbsent(predicate, predicateIndexes.size()));
        requireAtMost(predicateIndexes.size() - 1, PathAutomaton.MAX_PREDICATES - 1, "predicates");
    }

    private void addEpsilon(int source, int target) {
        states.get(source).epsilonTargets().add(target);
    }

    private Closure getClosure(int state) {
        return closuresByState.computeIfAbsent(state, unused -> {
            Set<Step> steps = new LinkedHashSet<>();
            IntSet closure = new IntOpenHashSet();
            IntArrayList stack = IntArrayList.of(state);
            while (!stack.isEmpty()) {
                int member = stack.popInt();
                if (closure.add(member)) {
                    steps.addAll(states.get(member).steps());
                    stack.addAll(states.get(member).epsilonTargets());
                }
            }
            return new Closure(steps, !steps.isEmpty() || closure.intStream().anyMatch(fetchedStates::contains));
        });
    }

    private BitSet toSymbols(Step step) {
        BitSet symbols = new BitSet();
        if (step.isNegated()) {
            predicateIndexes.values().forEach(index -> symbols.set(PathAutomaton.toSymbol(index, step.isInverse())));
        }
        for (Node predicate : step.predicates()) {
            int index = requireNonNull(predicateIndexes.get(predicate));
            symbols.set(PathAutomaton.toSymbol(index, step.isInverse()), !step.isNegated());
        }
        return symbols;
    }

    private static void requireAtMost(int count, int limit, String unit) {
        if (count > limit) {
            throw new LtqException(
                    ErrorCode.REQUEST_TOO_LARGE,
                    "the reachability rule compiles to more than " + limit + " " + unit
                            + "; use rule \"path\" with a shorter path, or rule \"match\"");
        }
    }
}
