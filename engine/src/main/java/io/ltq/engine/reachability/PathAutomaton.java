package io.ltq.engine.reachability;

import io.ltq.engine.evaluation.syntax.Placeholders;
import java.util.BitSet;
import java.util.List;
import org.apache.jena.graph.Node;

/**
 * The compiled form of the {@code path} and {@code query} rules: a nondeterministic automaton without epsilon
 * transitions, whose input symbols are a predicate and a direction. Immutable.
 *
 * <p>Invariant: the document of a term is reachable in every state. A step that could only end in a term that is not
 * fetched has no transition.
 */
public final class PathAutomaton implements LinkRule {
    /** The index that stands for every predicate that the automaton does not name. */
    public static final int OTHER_PREDICATE = 0;

    /** The bound on the number of states. */
    public static final int MAX_STATES = 4096;

    /** The bound on predicate indexes, exclusive. */
    public static final int MAX_PREDICATES = 1024;

    /** A step to {@code targetState} on any of {@code symbols}, which must not be modified. */
    public record Transition(BitSet symbols, int targetState) {}

    /** A seed and one of the states in which the walk begins at it. */
    public record Start(String seed, int state) {}

    private final List<Node> predicates;
    private final List<List<Transition>> transitionsByState;
    private final List<Start> starts;
    private final ProfileScope profileScope;
    private final BitSet profileStates;
    private final List<BitSet> patternsByState;
    private final List<String> description;

    PathAutomaton(
            List<Node> predicates,
            List<List<Transition>> transitionsByState,
            List<Start> starts,
            ProfileScope profileScope,
            BitSet profileStates,
            List<BitSet> patternsByState,
            List<String> description) {
        this.predicates = List.copyOf(predicates);
        this.transitionsByState = List.copyOf(transitionsByState);
        this.starts = List.copyOf(starts);
        this.profileScope = profileScope;
        this.profileStates = profileStates;
        this.patternsByState = List.copyOf(patternsByState);
        this.description = List.copyOf(description);
    }

    PathAutomaton bindPlaceholders(Placeholders placeholders) {
        List<Start> boundStarts = starts.stream()
                .map(start -> new Start(placeholders.bindText(start.seed()), start.state()))
                .toList();
        return new PathAutomaton(
                predicates,
                transitionsByState,
                boundStarts,
                profileScope,
                profileStates,
                patternsByState,
                placeholders.bindTexts(description));
    }

    /** Returns the symbol of a step from subject to object or, if {@code isInverse}, from object to subject. */
    public static int toSymbol(int predicateIndex, boolean isInverse) {
        return 2 * predicateIndex + (isInverse ? 1 : 0);
    }

    public static int getPredicateIndex(int symbol) {
        return symbol / 2;
    }

    public static boolean isInverse(int symbol) {
        return symbol % 2 == 1;
    }

    /** Returns the predicates by index, with {@code Node.ANY} at {@link #OTHER_PREDICATE}. */
    public List<Node> getPredicates() {
        return predicates;
    }

    public int getStateCount() {
        return transitionsByState.size();
    }

    public List<Transition> getTransitions(int state) {
        return transitionsByState.get(state);
    }

    public List<Start> getStarts() {
        return starts;
    }

    /** Returns the indexes of the query's patterns that chains look up from {@code state} on. They must not be modified. */
    BitSet getRemainingPatterns(int state) {
        return patternsByState.get(state);
    }

    /** Returns the indexes of the query's patterns that any chain looks up. */
    public BitSet collectReachedPatterns() {
        BitSet indexes = new BitSet();
        starts.forEach(start -> indexes.or(getRemainingPatterns(start.state())));
        return indexes;
    }

    /** Returns whether a step from a term in {@code state} also looks in the term's extended profile. */
    public boolean usesExtendedProfile(int state) {
        return profileStates.get(state);
    }

    /** Returns the predicates that link a term to its extended profile; none if no state uses it. */
    public List<Node> getProfilePredicates() {
        return profileStates.isEmpty() ? List.of() : profileScope.getPredicates();
    }

    /** Returns whether the profile links in a term's extended profile are followed too. */
    public boolean hasTransitiveProfiles() {
        return profileScope == ProfileScope.TRANSITIVE;
    }

    @Override
    public List<String> describeLinks() {
        return description;
    }

    /** Returns the length of the longest walk from a seed, or {@code maxDepth} if that is less. */
    public int computeDepth(int maxDepth) {
        List<Integer> states = starts.stream().map(Start::state).distinct().toList();
        for (int depth = 0; depth < maxDepth; depth++) {
            states = states.stream()
                    .flatMap(state -> getTransitions(state).stream())
                    .map(Transition::targetState)
                    .distinct()
                    .toList();
            if (states.isEmpty()) {
                return depth;
            }
        }
        return maxDepth;
    }
}
