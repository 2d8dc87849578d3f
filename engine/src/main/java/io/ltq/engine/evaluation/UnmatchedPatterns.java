package io.ltq.engine.evaluation;

import io.ltq.engine.evaluation.dataset.PatternTable;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.jena.graph.Node;
import org.apache.jena.sparql.core.TriplePath;
import org.apache.jena.sparql.path.P_Alt;
import org.apache.jena.sparql.path.P_Inverse;
import org.apache.jena.sparql.path.P_OneOrMore1;
import org.apache.jena.sparql.path.P_Path0;
import org.apache.jena.sparql.path.P_Path1;
import org.apache.jena.sparql.path.P_Seq;
import org.apache.jena.sparql.path.Path;

/** Finds the patterns of the query's text that no triple matched, and the paths of which a necessary step had none. */
final class UnmatchedPatterns {
    private UnmatchedPatterns() {}

    static List<TriplePath> findPatterns(List<PatternTable> tables) {
        Map<TriplePath, Set<Node>> matchedPredicatesBySource = new LinkedHashMap<>();
        for (PatternTable table : tables) {
            TriplePath source = table.getPattern().source();
            if (source != null) {
                Set<Node> predicates = matchedPredicatesBySource.computeIfAbsent(source, unused -> new HashSet<>());
                if (table.hasMatch()) {
                    predicates.add(table.getPattern().triple().getPredicate());
                }
            }
        }
        return matchedPredicatesBySource.entrySet().stream()
                .filter(entry -> entry.getValue().isEmpty()
                        || (!entry.getKey().isTriple()
                                && lacksStep(entry.getKey().getPath(), entry.getValue())))
                .map(Map.Entry::getKey)
                .toList();
    }

    private static boolean lacksStep(Path path, Set<Node> matchedPredicates) {
        if (path instanceof P_Path0 link) {
            return !matchedPredicates.contains(link.getNode());
        }
        if (path instanceof P_Seq sequence) {
            return lacksStep(sequence.getLeft(), matchedPredicates)
                    || lacksStep(sequence.getRight(), matchedPredicates);
        }
        if (path instanceof P_Alt alternative) {
            return lacksStep(alternative.getLeft(), matchedPredicates)
                    && lacksStep(alternative.getRight(), matchedPredicates);
        }
        return (path instanceof P_Inverse || path instanceof P_OneOrMore1)
                && lacksStep(((P_Path1) path).getSubPath(), matchedPredicates);
    }
}
