package io.ltq.engine.reachability.demand;

import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.jena.graph.Node;
import org.jspecify.annotations.Nullable;

/**
 * Links that a guard is certain to demand, judging by the document of their subject alone: those with one of
 * {@code predicates}, provided that the subject has each of {@code requiredPredicates}. A pod's owner can test that, and
 * so request them without a round trip to the executor.
 */
public record CertainLinks(Set<Node> predicates, Set<Node> requiredPredicates) {
    /** Returns the links from any value of {@code subject} that satisfies {@code knownConditions}, or null for none. */
    static @Nullable CertainLinks findLinks(
            Node subject, BitSet knownConditions, List<Guard> guards, ConditionTable table) {
        CertainLinks links = new CertainLinks(new LinkedHashSet<>(), new LinkedHashSet<>());
        for (Guard guard : guards) {
            Map<Node, Node> predicatesByObject = findRemainingProperties(guard, subject, knownConditions, table);
            Node linkPredicate = predicatesByObject.get(guard.link());
            if (linkPredicate != null && guard.listing() == null) {
                links.predicates.add(linkPredicate);
                links.requiredPredicates.addAll(predicatesByObject.values());
            }
        }
        return links.predicates.isEmpty() ? null : links;
    }

    /** Returns no entry unless each unknown condition of {@code guard} only asks that {@code subject} have a property. */
    private static Map<Node, Node> findRemainingProperties(
            Guard guard, Node subject, BitSet knownConditions, ConditionTable table) {
        Map<Node, Node> predicatesByObject = new LinkedHashMap<>();
        BitSet ids = guard.conditions();
        for (int id = ids.nextSetBit(0); id >= 0; id = ids.nextSetBit(id + 1)) {
            if (knownConditions.get(id)) {
                continue;
            }
            if (!(table.getCondition(id) instanceof Condition.Pattern pattern)
                    || !pattern.getSubject().equals(subject)
                    || !pattern.triple().isTriple()
                    || !pattern.triple().getPredicate().isURI()
                    || countConditionsWith(pattern.getObject(), ids, table) != 1) {
                return Map.of();
            }
            predicatesByObject.put(pattern.getObject(), pattern.triple().getPredicate());
        }
        return predicatesByObject;
    }

    private static long countConditionsWith(Node variable, BitSet ids, ConditionTable table) {
        return ids.stream()
                .filter(id -> table.getVariables(id).contains(variable))
                .count();
    }
}
