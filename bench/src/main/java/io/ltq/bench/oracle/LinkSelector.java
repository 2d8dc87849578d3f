package io.ltq.bench.oracle;

import io.ltq.api.Reachability;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.jena.graph.Graph;
import org.apache.jena.graph.Node;
import org.apache.jena.graph.Triple;
import org.apache.jena.sparql.core.TriplePath;

/** Selects the terms to which a document links under the rules that do not depend on how it was reached. */
record LinkSelector(Reachability.Rule rule, QueryPatterns patterns, Collection<Node> seeds) {
    Stream<Node> selectLinks(Graph graph) {
        return switch (rule) {
            case PATH, QUERY, DEMAND, NONE -> Stream.empty();
            case MATCH -> streamMatches(graph).flatMap(triple -> Stream.of(triple.getSubject(), triple.getObject()));
            case SOLID ->
                Stream.concat(
                        streamMatches(graph)
                                .flatMap(triple -> Vocabulary.streamDataTerms(
                                        triple.getSubject(), triple.getPredicate(), triple.getObject())),
                        selectSolidLinks(graph));
            case ALL ->
                graph.stream()
                        .flatMap(triple -> Stream.of(triple.getSubject(), triple.getPredicate(), triple.getObject()));
        };
    }

    private Stream<Triple> streamMatches(Graph graph) {
        return patterns.getPatterns().stream().flatMap(pattern -> findMatches(graph, pattern));
    }

    /** A triple matches a property path if it can be any one step of it. */
    private static Stream<Triple> findMatches(Graph graph, TriplePath pattern) {
        if (pattern.isTriple()) {
            return graph.stream().filter(triple -> isMatch(pattern.asTriple(), triple));
        }
        PathState start = new PathState();
        start.addPath(pattern.getPath(), true, new PathState());
        return start.listAllSteps().stream().flatMap(step -> step.findTriples(graph, Node.ANY).stream());
    }

    private static boolean isMatch(Triple pattern, Triple triple) {
        Map<Node, Node> bindings = new HashMap<>();
        return unifyTerm(pattern.getPredicate(), triple.getPredicate(), bindings)
                && unifyTerm(pattern.getSubject(), triple.getSubject(), bindings)
                && unifyTerm(pattern.getObject(), triple.getObject(), bindings);
    }

    private static boolean unifyTerm(Node patternTerm, Node term, Map<Node, Node> bindings) {
        return term.equals(
                patternTerm.isVariable() ? bindings.computeIfAbsent(patternTerm, variable -> term) : patternTerm);
    }

    private Stream<Node> selectSolidLinks(Graph graph) {
        return Stream.concat(
                seeds.stream().flatMap(seed -> Vocabulary.findObjects(graph, seed, List.of(Vocabulary.STORAGE))),
                Vocabulary.findObjects(graph, Node.ANY, Vocabulary.POD_STRUCTURE));
    }
}
