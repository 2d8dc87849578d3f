package io.ltq.engine.simulation;

import io.ltq.api.ManifestEntry;
import io.ltq.api.QueryEvent;
import io.ltq.api.Reachability;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.apache.jena.graph.Graph;
import org.apache.jena.graph.Node;
import org.apache.jena.graph.NodeFactory;
import org.apache.jena.graph.Triple;
import org.apache.jena.query.Query;
import org.apache.jena.sparql.algebra.Algebra;
import org.apache.jena.sparql.algebra.OpVisitorBase;
import org.apache.jena.sparql.algebra.op.OpBGP;
import org.apache.jena.sparql.algebra.op.OpPath;
import org.apache.jena.sparql.algebra.walker.Walker;
import org.apache.jena.sparql.core.TriplePath;
import org.apache.jena.sparql.expr.ExprVisitorBase;
import org.apache.jena.sparql.path.P_Alt;
import org.apache.jena.sparql.path.P_Inverse;
import org.apache.jena.sparql.path.P_Link;
import org.apache.jena.sparql.path.P_NegPropSet;
import org.apache.jena.sparql.path.P_OneOrMore1;
import org.apache.jena.sparql.path.P_Path1;
import org.apache.jena.sparql.path.P_Path2;
import org.apache.jena.sparql.path.P_Seq;
import org.apache.jena.sparql.path.P_ZeroOrOne;
import org.apache.jena.sparql.path.Path;
import org.apache.jena.sparql.path.PathParser;

/** Computes a rule's closure over the documents of a manifest from the rule's definition, without an automaton. */
final class NaiveClosure {
    /** A term and the URL of the document in which it was found; null for a seed. */
    private record Position(Node term, String supplierUrl) {}

    private final List<Node> seeds;
    private final Reachability rule;
    private final Query query;
    private final Map<String, ManifestEntry> entries;
    private final Map<String, Graph> graphs;
    private final Set<TriplePath> patterns = new LinkedHashSet<>();
    private final Set<String> reachedUrls = new HashSet<>();

    NaiveClosure(
            QueryEvent.Accepted accepted, Query query, Map<String, ManifestEntry> entries, Map<String, Graph> graphs) {
        seeds = accepted.seeds().stream().map(NodeFactory::createURI).toList();
        rule = accepted.reachability();
        this.query = query;
        this.entries = entries;
        this.graphs = graphs;
        Walker.walk(
                Algebra.compile(query),
                new OpVisitorBase() {
                    @Override
                    public void visit(OpBGP operator) {
                        operator.getPattern().forEach(triple -> patterns.add(new TriplePath(triple)));
                    }

                    @Override
                    public void visit(OpPath operator) {
                        patterns.add(operator.getTriplePath());
                    }
                },
                new ExprVisitorBase());
    }

    static String removeFragment(String iri) {
        return iri.split("#", 2)[0];
    }

    Set<String> computeUrls() {
        seeds.forEach(this::reachDocument);
        for (Node seed : seeds) {
            Set<Position> start = Set.of(new Position(seed, null));
            if (rule.rule() == Reachability.Rule.PATH) {
                walkPath(PathParser.parse(rule.path(), query.getPrologue()), false, start)
                        .forEach(position -> reachDocument(position.term()));
            } else if (rule.rule() == Reachability.Rule.QUERY) {
                walkChains(seed, start, Set.of());
            }
        }
        graphs.values().forEach(graph -> graph.find().forEach(this::applyPatternRule));
        return reachedUrls;
    }

    private void applyPatternRule(Triple triple) {
        if (rule.rule() == Reachability.Rule.ALL) {
            reachDocument(triple.getPredicate());
        }
        if (rule.rule() == Reachability.Rule.ALL
                || (rule.rule() == Reachability.Rule.MATCH
                        && patterns.stream().anyMatch(pattern -> matchesPattern(pattern, triple)))) {
            reachDocument(triple.getSubject());
            reachDocument(triple.getObject());
        }
    }

    private static boolean matchesPattern(TriplePath pattern, Triple triple) {
        if (!pattern.isTriple()) {
            return usesPredicate(pattern.getPath(), triple.getPredicate());
        }
        Map<Node, Node> bindings = new HashMap<>();
        return unifyTerm(pattern.getSubject(), triple.getSubject(), bindings)
                && unifyTerm(pattern.getPredicate(), triple.getPredicate(), bindings)
                && unifyTerm(pattern.getObject(), triple.getObject(), bindings);
    }

    private static boolean unifyTerm(Node patternTerm, Node term, Map<Node, Node> bindings) {
        return term.equals(
                patternTerm.isVariable() ? bindings.computeIfAbsent(patternTerm, unused -> term) : patternTerm);
    }

    private static boolean usesPredicate(Path path, Node predicate) {
        if (path instanceof P_Path1 unary) {
            return usesPredicate(unary.getSubPath(), predicate);
        }
        if (path instanceof P_Path2 binary) {
            return usesPredicate(binary.getLeft(), predicate) || usesPredicate(binary.getRight(), predicate);
        }
        return path instanceof P_NegPropSet negated
                ? !negated.getFwdNodes().contains(predicate)
                : ((P_Link) path).getNode().equals(predicate);
    }

    /** Enumerates every chain that goes on from {@code end}; {@code used} holds its patterns and variables. */
    private void walkChains(Node end, Set<Position> positions, Set<Object> used) {
        for (TriplePath pattern : patterns) {
            for (boolean isInverse : List.of(false, true)) {
                Node source = isInverse ? pattern.getObject() : pattern.getSubject();
                Node target = isInverse ? pattern.getSubject() : pattern.getObject();
                if (!source.equals(end) || used.contains(pattern) || used.contains(target)) {
                    continue;
                }
                Set<Position> targets =
                        pattern.isTriple() && pattern.getPredicate().isVariable()
                                ? walkStep(predicate -> true, isInverse, positions)
                                : walkPath(pattern.getPath(), isInverse, positions);
                if (target.isVariable()) {
                    walkChains(target, targets, mergeSets(used, Set.of(pattern, target)));
                }
            }
        }
    }

    private Set<Position> walkPath(Path path, boolean isInverse, Set<Position> positions) {
        if (path instanceof P_Inverse inverse) {
            return walkPath(inverse.getSubPath(), !isInverse, positions);
        }
        if (path instanceof P_Seq sequence) {
            Set<Position> middle = walkPath(isInverse ? sequence.getRight() : sequence.getLeft(), isInverse, positions);
            return walkPath(isInverse ? sequence.getLeft() : sequence.getRight(), isInverse, middle);
        }
        if (path instanceof P_Alt alternative) {
            return mergeSets(
                    walkPath(alternative.getLeft(), isInverse, positions),
                    walkPath(alternative.getRight(), isInverse, positions));
        }
        if (path instanceof P_Path1 repetition) {
            Set<Position> reached = walkPath(repetition.getSubPath(), isInverse, positions);
            boolean isGrowing = !(path instanceof P_ZeroOrOne);
            while (isGrowing) {
                isGrowing = reached.addAll(walkPath(repetition.getSubPath(), isInverse, reached));
            }
            return path instanceof P_OneOrMore1 ? reached : mergeSets(reached, positions);
        }
        return walkStep(predicate -> usesPredicate(path, predicate), isInverse, positions);
    }

    private Set<Position> walkStep(Predicate<Node> predicates, boolean isInverse, Set<Position> positions) {
        Set<Position> targets = new HashSet<>();
        for (Position position : positions) {
            Node subject = isInverse ? Node.ANY : position.term();
            Node object = isInverse ? position.term() : Node.ANY;
            for (String url : Arrays.asList(position.supplierUrl(), reachDocument(position.term()))) {
                graphs.getOrDefault(url, Graph.emptyGraph).stream(subject, Node.ANY, object)
                        .filter(triple -> predicates.test(triple.getPredicate()))
                        .forEach(triple ->
                                targets.add(new Position(isInverse ? triple.getSubject() : triple.getObject(), url)));
            }
        }
        return targets;
    }

    /** Marks the document of {@code term} as reached and returns its URL after redirects, or null if it has none. */
    private String reachDocument(Node term) {
        if (!term.isURI() || !term.getURI().startsWith("http") || !isInScope(removeFragment(term.getURI()))) {
            return null;
        }
        String url = removeFragment(term.getURI());
        reachedUrls.add(url);
        while (entries.containsKey(url) && entries.get(url).location() != null) {
            url = entries.get(url).location();
            reachedUrls.add(url);
        }
        return url;
    }

    private boolean isInScope(String url) {
        return rule.within() == null
                || rule.within().stream().anyMatch(url::startsWith)
                || seeds.stream().anyMatch(seed -> removeFragment(seed.getURI()).equals(url));
    }

    private static <T> Set<T> mergeSets(Set<T> first, Set<T> second) {
        Set<T> merged = new HashSet<>(first);
        merged.addAll(second);
        return merged;
    }
}
