package io.ltq.engine.reachability.demand;

import static java.util.Objects.requireNonNull;

import io.ltq.engine.reachability.DocumentScope;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.apache.jena.graph.Node;
import org.apache.jena.sparql.core.TriplePath;
import org.apache.jena.sparql.core.Var;
import org.apache.jena.sparql.path.Path;
import org.apache.jena.vocabulary.RDF;
import org.jspecify.annotations.Nullable;

/**
 * Enumerates the chains of the {@code query} rule, and derives the guards of their links from the conjunctions of the
 * pattern to which each chain continues.
 *
 * <p>Invariant: a guard needs only the documents of seeds, of earlier links of its chain, and of a conjunction's outer
 * conditions. So no guard waits for a document that it holds back.
 */
final class GuardBuilder {
    private static final int MAX_DERIVED_GUARDS = 5_000;
    private static final int MAX_GUARDS = 64;

    /** The use of a pattern, or of a graph name, that leads from {@code source} to {@code target}. */
    private record Step(int pattern, Node source, Node target, boolean isInverse) {}

    private final ScopeAnalysis analysis;
    private final ConditionTable table;
    private final Set<Node> seeds;
    private final Map<Node, List<Step>> stepsBySource = new LinkedHashMap<>();
    private final Map<Step, Step> innerStepsByStep = new HashMap<>();
    /** The terms to which the patterns of a conjunction lead from a seed, subject to object. */
    private final Map<Conjunction, Set<Node>> anchorsByConjunction = new HashMap<>();

    private final Set<Node> reachedTerms;
    private final List<Guard> guards = new ArrayList<>();
    private int derivedGuardCount;

    private GuardBuilder(ScopeAnalysis analysis, Set<Node> seeds) {
        this.analysis = analysis;
        this.table = analysis.getTable();
        this.seeds = seeds;
        for (int id : analysis.getConjunctions().keySet()) {
            if (table.getCondition(id) instanceof Condition.Pattern pattern) {
                addStep(new Step(id, pattern.getSubject(), pattern.getObject(), false));
                addStep(new Step(id, pattern.getObject(), pattern.getSubject(), true));
            } else if (table.getCondition(id) instanceof Condition.GraphName graph
                    && graph.name().isVariable()) {
                addStep(new Step(id, graph.name(), graph.name(), false));
            }
        }
        reachedTerms = findReachedTerms(analysis.getSeedVariables(), step -> true);
    }

    /** Returns guards of which none covers another, or throws {@link UnguardableException}. */
    static List<Guard> buildGuards(ScopeAnalysis analysis, Set<Node> seeds) {
        GuardBuilder builder = new GuardBuilder(analysis, seeds);
        analysis.getConjunctions()
                .forEach((id, conjunctions) ->
                        conjunctions.forEach(conjunction -> builder.requireConnected(id, conjunction)));
        for (Node source : builder.stepsBySource.keySet()) {
            if (seeds.contains(source) || analysis.getSeedVariables().contains(source)) {
                builder.extendChain(new ArrayList<>(), source);
            }
        }
        UnguardableException.requireAtMost(builder.guards.size(), MAX_GUARDS, "link queries");
        return builder.guards;
    }

    private void addStep(Step step) {
        stepsBySource
                .computeIfAbsent(step.source(), unused -> new ArrayList<>())
                .add(step);
    }

    /** Returns the seeds, and the variables that the steps in {@code isUsable} connect to them or to {@code starts}. */
    private Set<Node> findReachedTerms(Set<Var> starts, Predicate<Step> isUsable) {
        Set<Node> terms =
                stepsBySource.keySet().stream().filter(seeds::contains).collect(Collectors.toSet());
        terms.addAll(starts);
        Deque<Node> stack = new ArrayDeque<>(terms);
        while (!stack.isEmpty()) {
            for (Step step : stepsBySource.getOrDefault(stack.pop(), List.of())) {
                if (isUsable.test(step) && step.target().isVariable() && terms.add(step.target())) {
                    stack.push(step.target());
                }
            }
        }
        return terms;
    }

    /**
     * Unless a chain within the solutions themselves leads to a pattern, it can match in any document that {@code query}
     * reads, so none may be held back.
     */
    private void requireConnected(int id, Conjunction conjunction) {
        Set<Node> terms = findConnectedTerms(conjunction, step -> true);
        Condition condition = table.getCondition(id);
        if (condition instanceof Condition.Pattern pattern) {
            Node graph = pattern.graph();
            if (!terms.contains(pattern.getSubject())
                    && !terms.contains(pattern.getObject())
                    && (graph == null || (graph.isVariable() && !terms.contains(graph)))) {
                throw new UnguardableException("a triple pattern is not connected to a seed in its own scope");
            }
        } else if (condition instanceof Condition.GraphName graph
                && (graph.name().isVariable()
                        ? graph.matchesEmptyGraph() && !terms.contains(graph.name())
                        : !isSeedDocument(graph.name()))) {
            throw new UnguardableException("a graph name is not connected to a seed");
        }
    }

    private boolean isSeedDocument(Node name) {
        return seeds.stream().anyMatch(seed -> name.getURI().equals(DocumentScope.findDocumentUrl(seed.getURI())));
    }

    private void extendChain(List<Step> chain, Node end) {
        for (Step step : stepsBySource.getOrDefault(end, List.of())) {
            if (chain.stream().noneMatch(earlier -> earlier.pattern() == step.pattern())) {
                chain.add(step);
                requireNonNull(analysis.getConjunctions().get(step.pattern()))
                        .forEach(conjunction -> addGuards(chain, conjunction));
                if (step.target().isVariable()
                        && chain.stream().noneMatch(earlier -> earlier.source().equals(step.target()))) {
                    extendChain(chain, step.target());
                }
                chain.remove(chain.size() - 1);
            }
        }
    }

    /** Adds a guard for every link that {@code chain} needs to match its last pattern within {@code conjunction}. */
    private void addGuards(List<Step> chain, Conjunction conjunction) {
        UnguardableException.requireAtMost(derivedGuardCount += chain.size(), MAX_DERIVED_GUARDS, "steps of analysis");
        Conjunction usable = selectUsableConditions(chain, conjunction);
        for (int index = 0; index < chain.size(); index++) {
            Step step = chain.get(index);
            if (table.getCondition(step.pattern()) instanceof Condition.Pattern pattern
                    && PathShapes.hasInnerNodes(pattern.triple())) {
                List<Step> innerChain = new ArrayList<>(chain.subList(0, index));
                innerChain.add(innerStepsByStep.computeIfAbsent(step, unused -> createInnerStep(step, pattern)));
                addGuard(createGuard(innerChain, usable));
            }
            if (index < chain.size() - 1) {
                addGuard(createGuard(chain.subList(0, index + 1), usable));
            }
        }
    }

    /** The {@code query} rule joins patterns by variable name alone, so a chain may lead in from another scope. */
    private Conjunction selectUsableConditions(List<Step> chain, Conjunction conjunction) {
        BitSet conditions = conjunction.collectConditions();
        Set<Node> anchors = anchorsByConjunction.computeIfAbsent(
                conjunction, unused -> findConnectedTerms(conjunction, step -> !step.isInverse()));
        if (anchors.contains(chain.get(0).source())
                && chain.stream().allMatch(step -> conditions.get(step.pattern()))) {
            return conjunction;
        }
        // Such a chain may be the one that finds the triples of the outer conditions. And if the solutions reach its
        // end
        // only backwards, they may need every document of this chain, whatever its other variables are bound to.
        return anchors.contains(chain.get(chain.size() - 1).source())
                ? Conjunction.EMPTY.withLocal(conditions)
                : Conjunction.EMPTY;
    }

    /** Returns the terms that the steps in {@code isUsable} reach from a seed through {@code conjunction} alone. */
    private Set<Node> findConnectedTerms(Conjunction conjunction, Predicate<Step> isUsable) {
        BitSet conditions = conjunction.collectConditions();
        Set<Var> starts = table.collectVariables(
                ConditionTable.selectIds(conditions, id -> table.getCondition(id) instanceof Condition.Values));
        starts.retainAll(analysis.getSeedVariables());
        return findReachedTerms(starts, isUsable.and(step -> conditions.get(step.pattern())));
    }

    private Step createInnerStep(Step step, Condition.Pattern pattern) {
        Var node = analysis.createVariable("innerNode");
        Path path = PathShapes.createInnerPath(pattern.triple().getPath());
        TriplePath inner = step.isInverse()
                ? new TriplePath(node, path, step.source())
                : new TriplePath(step.source(), path, node);
        return new Step(
                table.internCondition(new Condition.Pattern(inner, null)), step.source(), node, step.isInverse());
    }

    private Guard createGuard(List<Step> chain, Conjunction conjunction) {
        BitSet candidates = conjunction.collectConditions();
        BitSet conditions = ConditionTable.selectIds(
                candidates,
                id -> table.getCondition(id) instanceof Condition.Pattern pattern
                        && (conjunction.outer().get(id) || isKnownEarlier(pattern, chain)));
        chain.forEach(step -> conditions.set(step.pattern()));
        Set<Var> patternVariables = table.collectVariables(conditions);
        conditions.or(ConditionTable.selectIds(
                candidates,
                id -> table.getCondition(id) instanceof Condition.Values
                        && !Collections.disjoint(table.getVariables(id), patternVariables)));
        Set<Var> variables = table.collectVariables(conditions);
        conditions.or(ConditionTable.selectIds(
                candidates, id -> table.isFilter(id) && variables.containsAll(table.getVariables(id))));
        Step lastStep = chain.get(chain.size() - 1);
        return new Guard((Var) lastStep.target(), conditions, findListing(lastStep, candidates, variables));
    }

    /** Returns whether the matches of {@code pattern} are in the documents that precede the last link of {@code chain}. */
    private boolean isKnownEarlier(Condition.Pattern pattern, List<Step> chain) {
        Node subject = pattern.getSubject();
        Node graph = pattern.graph();
        return PathShapes.isForwardStep(pattern.triple())
                && (seeds.contains(subject)
                        || chain.stream().anyMatch(step -> step.source().equals(subject)))
                && (graph == null || !graph.isVariable() || !reachedTerms.contains(graph));
    }

    /** Returns the filtered properties of the target of {@code step}, with their filters, or null if it has none. */
    private Guard.@Nullable Listing findListing(Step step, BitSet candidates, Set<Var> guardVariables) {
        if (!PathShapes.isForwardStep(((Condition.Pattern) table.getCondition(step.pattern())).triple())) {
            return null;
        }
        Map<Var, Integer> patternsByValue = new HashMap<>();
        candidates.stream().forEach(id -> {
            if (table.getCondition(id) instanceof Condition.Pattern pattern
                    && pattern.getSubject().equals(step.target())
                    && isListable(pattern.triple().getPredicate())
                    && pattern.getObject() instanceof Var value
                    && !guardVariables.contains(value)) {
                patternsByValue.putIfAbsent(value, id);
            }
        });
        BitSet conditions = new BitSet();
        candidates.stream().filter(table::isFilter).forEach(id -> {
            List<Var> values = table.getVariables(id).stream()
                    .filter(variable -> !guardVariables.contains(variable))
                    .toList();
            if (!values.isEmpty() && patternsByValue.keySet().containsAll(values)) {
                conditions.set(id);
                values.forEach(value -> conditions.set(requireNonNull(patternsByValue.get(value))));
            }
        });
        return conditions.isEmpty() ? null : new Guard.Listing(step.pattern(), conditions);
    }

    /** A container states some types of its members, such as {@code ldp:Resource}, but never all. */
    private static boolean isListable(@Nullable Node predicate) {
        return predicate != null && predicate.isURI() && !predicate.equals(RDF.Nodes.type);
    }

    private void addGuard(Guard guard) {
        if (guards.stream().noneMatch(earlier -> earlier.coversGuard(guard))) {
            guards.removeIf(guard::coversGuard);
            guards.add(guard);
        }
    }
}
