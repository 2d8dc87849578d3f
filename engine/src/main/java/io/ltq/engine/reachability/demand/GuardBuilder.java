package io.ltq.engine.reachability.demand;

import static java.util.Objects.requireNonNull;

import io.ltq.engine.reachability.DocumentScope;
import io.ltq.engine.reachability.PathDirections;
import io.ltq.engine.reachability.demand.ChainSet.Step;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.jena.graph.Node;
import org.apache.jena.sparql.core.TriplePath;
import org.apache.jena.sparql.core.Var;
import org.apache.jena.sparql.path.Path;
import org.apache.jena.vocabulary.RDF;
import org.jspecify.annotations.Nullable;

/**
 * Derives the guards of the links of each chain from the conjunctions of the
 * pattern to which it continues.
 *
 * <p>Invariant: a guard needs only the documents of seeds, of earlier links of its chain, and of a conjunction's outer
 * conditions. So no guard waits for a document that it holds back.
 */
final class GuardBuilder {
    private static final int MAX_DERIVED_GUARDS = 5_000;
    private static final int MAX_GUARDS = 64;

    private final ScopeAnalysis analysis;
    private final ConditionTable table;
    private final Set<Node> seeds;
    private final ChainSet chains;
    private final Map<Step, Step> innerStepsByStep = new HashMap<>();
    private final List<Guard> guards = new ArrayList<>();
    private int derivedGuardCount;

    private GuardBuilder(ScopeAnalysis analysis, Set<Node> seeds) {
        this.analysis = analysis;
        this.table = analysis.getTable();
        this.seeds = seeds;
        this.chains = new ChainSet(analysis, seeds);
    }

    /** Returns guards of which none covers another, or throws {@link UnguardableException}. */
    static List<Guard> buildGuards(ScopeAnalysis analysis, Set<Node> seeds) {
        GuardBuilder builder = new GuardBuilder(analysis, seeds);
        analysis.getConjunctions()
                .forEach((id, conjunctions) ->
                        conjunctions.forEach(conjunction -> builder.requireCovered(id, conjunction)));
        for (List<Step> chain : builder.chains.getChains()) {
            requireNonNull(analysis.getConjunctions()
                            .get(ChainSet.getLastStep(chain).pattern()))
                    .forEach(conjunction -> builder.addGuards(chain, conjunction));
        }
        UnguardableException.requireAtMost(builder.guards.size(), MAX_GUARDS, "link queries");
        return builder.guards;
    }

    /**
     * Unless a chain within the solutions themselves leads to the subjects of a pattern's triples, it can match in any
     * document that {@code query} reads, so none may be held back.
     */
    private void requireCovered(int id, Conjunction conjunction) {
        ChainSet.Coverage coverage = chains.getCoverage(conjunction);
        Condition condition = table.getCondition(id);
        if (condition instanceof Condition.Pattern pattern) {
            Node graph = pattern.graph();
            if (graph != null && (!graph.isVariable() || coverage.terms().contains(graph))) {
                return;
            }
            if (!coverage.patterns().get(id)) {
                throw new UnguardableException("a triple pattern is not connected to a seed in its own scope");
            }
            if (!coverage.forwardPatterns().get(id) || PathDirections.hasInverseStep(pattern.triple())) {
                throw new UnguardableException("a triple pattern is reached only from its object");
            }
        } else if (condition instanceof Condition.GraphName graph
                && (graph.name().isVariable()
                        ? graph.matchesEmptyGraph() && !coverage.patterns().get(id)
                        : !isSeedDocument(graph.name()))) {
            throw new UnguardableException("a graph name is not connected to a seed");
        }
    }

    private boolean isSeedDocument(Node name) {
        return seeds.stream().anyMatch(seed -> name.getURI().equals(DocumentScope.findDocumentUrl(seed.getURI())));
    }

    /** Adds a guard for every link that {@code chain} needs to match its last pattern within {@code conjunction}. */
    private void addGuards(List<Step> chain, Conjunction conjunction) {
        UnguardableException.requireAtMost(derivedGuardCount += chain.size(), MAX_DERIVED_GUARDS, "steps of analysis");
        if (leavesNegation(chain, conjunction)) {
            return;
        }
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

    /** What only a negated pattern supplies is what the query excludes, such as a blocked user, whose pod must get no request. */
    private boolean leavesNegation(List<Step> chain, Conjunction conjunction) {
        BitSet conditions = conjunction.collectConditions();
        return chain.stream().anyMatch(step -> analysis.isNegated(step.pattern()) && !conditions.get(step.pattern()));
    }

    /** The {@code query} rule joins patterns by variable name alone, so a chain may lead in from another scope. */
    private Conjunction selectUsableConditions(List<Step> chain, Conjunction conjunction) {
        ChainSet.Coverage coverage = chains.getCoverage(conjunction);
        if (coverage.chains().contains(chain)) {
            return conjunction;
        }
        // Such a chain may be the one that finds the triples of the outer conditions. If the solutions reach its end
        // only backwards, they may need all of its documents, whatever its other variables are bound to.
        return coverage.forwardTerms().contains(ChainSet.getLastStep(chain).source())
                ? Conjunction.EMPTY.withLocal(conjunction.collectConditions())
                : Conjunction.EMPTY;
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
        Step lastStep = ChainSet.getLastStep(chain);
        return new Guard((Var) lastStep.target(), conditions, findListing(lastStep, candidates, variables));
    }

    /** Returns whether the matches of {@code pattern} are in the documents that precede the last link of {@code chain}. */
    private boolean isKnownEarlier(Condition.Pattern pattern, List<Step> chain) {
        Node subject = pattern.getSubject();
        Node graph = pattern.graph();
        return PathShapes.isForwardStep(pattern.triple())
                && (seeds.contains(subject)
                        || chain.stream().anyMatch(step -> step.source().equals(subject)))
                && (graph == null || !graph.isVariable() || !chains.isReached(graph));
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
