package io.ltq.engine.reachability.demand;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.apache.jena.graph.Node;
import org.apache.jena.sparql.core.Var;

/**
 * The chains of the {@code query} rule over the patterns of a {@link ScopeAnalysis}. Each ends with the pattern or graph
 * name to which it continues, which may also close a cycle.
 */
final class ChainSet {
    private static final int MAX_CHAINS = 1_000;
    private static final int MAX_CONJUNCTIONS = 256;

    /** The use of a pattern, or of a graph name, that leads from {@code source} to {@code target}. */
    record Step(int pattern, Node source, Node target, boolean isInverse) {}

    /**
     * What the chains within one conjunction reach.
     *
     * @param forwardPatterns the patterns that they reach without a step from object to subject
     * @param forwardTerms the terms that they reach in that way
     */
    record Coverage(
            Set<List<Step>> chains, BitSet patterns, BitSet forwardPatterns, Set<Node> terms, Set<Node> forwardTerms) {}

    private final ConditionTable table;
    private final Map<Node, List<Step>> stepsBySource = new LinkedHashMap<>();
    private final List<List<Step>> chains = new ArrayList<>();
    private final Set<Node> reachedTerms = new HashSet<>();
    private final Map<Conjunction, Coverage> coveragesByConjunction = new HashMap<>();

    ChainSet(ScopeAnalysis analysis, Set<Node> seeds) {

        this.table = analysis.getTable();
        for (int id : analysis.getConjunctions().keySet()) {
            if (table.getCondition(id) instanceof Condition.Pattern pattern) {
                addStep(new Step(id, pattern.getSubject(), pattern.getObject(), false));
                addStep(new Step(id, pattern.getObject(), pattern.getSubject(), true));
            } else if (table.getCondition(id) instanceof Condition.GraphName graph
                    && graph.name().isVariable()) {
                addStep(new Step(id, graph.name(), graph.name(), false));
            }
        }
        for (Node source : stepsBySource.keySet()) {
            if (seeds.contains(source) || analysis.getSeedVariables().contains(source)) {
                extendChain(List.of(), source);
            }
        }
    }

    static Step getLastStep(List<Step> chain) {
        return chain.get(chain.size() - 1);
    }

    List<List<Step>> getChains() {
        return chains;
    }

    boolean isReached(Node term) {
        return reachedTerms.contains(term);
    }

    Coverage getCoverage(Conjunction conjunction) {
        UnguardableException.requireAtMost(coveragesByConjunction.size(), MAX_CONJUNCTIONS, "scopes");
        return coveragesByConjunction.computeIfAbsent(conjunction, this::computeCoverage);
    }

    private void addStep(Step step) {
        stepsBySource
                .computeIfAbsent(step.source(), unused -> new ArrayList<>())
                .add(step);
    }

    private void extendChain(List<Step> chain, Node end) {
        reachedTerms.add(end);
        for (Step step : stepsBySource.getOrDefault(end, List.of())) {
            List<Step> extended = Stream.concat(chain.stream(), Stream.of(step)).toList();
            if (chain.stream().noneMatch(earlier -> earlier.pattern() == step.pattern())) {
                chains.add(extended);
                UnguardableException.requireAtMost(chains.size(), MAX_CHAINS, "chains");
                if (step.target().isVariable()
                        && extended.stream()
                                .noneMatch(earlier -> earlier.source().equals(step.target()))) {
                    extendChain(extended, step.target());
                }
            }
        }
    }

    private Coverage computeCoverage(Conjunction conjunction) {
        BitSet conditions = conjunction.collectConditions();
        Set<Var> valuesVariables = table.collectVariables(
                ConditionTable.selectIds(conditions, id -> table.getCondition(id) instanceof Condition.Values));
        Coverage coverage = new Coverage(
                Collections.newSetFromMap(new IdentityHashMap<>()),
                new BitSet(),
                new BitSet(),
                new HashSet<>(),
                new HashSet<>());
        for (List<Step> chain : chains) {
            Node start = chain.get(0).source();
            if ((!start.isVariable() || valuesVariables.contains(start))
                    && chain.stream().allMatch(step -> conditions.get(step.pattern()))) {
                Step lastStep = getLastStep(chain);
                coverage.chains().add(chain);
                coverage.patterns().set(lastStep.pattern());
                coverage.terms().add(lastStep.target());
                coverage.forwardTerms().add(start);
                if (chain.stream().noneMatch(Step::isInverse)) {
                    coverage.forwardPatterns().set(lastStep.pattern());
                    coverage.forwardTerms().add(lastStep.target());
                }
            }
        }
        return coverage;
    }
}
