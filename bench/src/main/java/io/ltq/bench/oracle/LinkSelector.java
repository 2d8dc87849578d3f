package io.ltq.bench.oracle;

import io.ltq.api.Reachability;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.jena.graph.Graph;
import org.apache.jena.graph.Node;
import org.apache.jena.graph.NodeFactory;
import org.apache.jena.graph.Triple;
import org.apache.jena.sparql.core.TriplePath;

/** Selects the terms to which a document links under the rules that do not depend on how it was reached. */
record LinkSelector(Reachability.Rule rule, QueryPatterns patterns, Collection<Node> seeds) {
    private static final String SOLID = "http://www.w3.org/ns/solid/terms#";
    private static final List<String> SEED_PREDICATES = List.of("http://www.w3.org/ns/pim/space#storage");
    private static final List<String> STRUCTURE_PREDICATES = List.of(
            "http://www.w3.org/ns/ldp#contains",
            "http://www.w3.org/2000/01/rdf-schema#seeAlso",
            SOLID + "publicTypeIndex",
            SOLID + "privateTypeIndex",
            SOLID + "instance",
            SOLID + "instanceContainer");

    Stream<Node> selectLinks(Graph graph) {
        return switch (rule) {
            case PATH, QUERY, NONE -> Stream.empty();
            case MATCH -> selectMatchLinks(graph);
            case SOLID -> Stream.concat(selectMatchLinks(graph), selectSolidLinks(graph));
            case ALL ->
                graph.stream()
                        .flatMap(triple -> Stream.of(triple.getSubject(), triple.getPredicate(), triple.getObject()));
        };
    }

    private Stream<Node> selectMatchLinks(Graph graph) {
        return patterns.getPatterns().stream()
                .flatMap(pattern -> findMatches(graph, pattern))
                .flatMap(triple -> Stream.of(triple.getSubject(), triple.getObject()));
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
                        findTriples(graph, SEED_PREDICATES).filter(triple -> seeds.contains(triple.getSubject())),
                        findTriples(graph, STRUCTURE_PREDICATES))
                .map(Triple::getObject);
    }

    private static Stream<Triple> findTriples(Graph graph, List<String> predicates) {
        return predicates.stream()
                .flatMap(predicate -> graph.stream(Node.ANY, NodeFactory.createURI(predicate), Node.ANY));
    }
}
