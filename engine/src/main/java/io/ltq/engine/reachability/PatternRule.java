package io.ltq.engine.reachability;

import io.ltq.engine.evaluation.syntax.LocalVariables;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.jena.graph.Node;
import org.apache.jena.graph.NodeFactory;
import org.apache.jena.graph.Triple;
import org.apache.jena.sparql.core.TriplePath;
import org.apache.jena.sparql.core.Var;
import org.apache.jena.sparql.graph.NodeTransformLib;
import org.apache.jena.sparql.path.P_NegPropSet;
import org.apache.jena.sparql.path.P_Path0;
import org.apache.jena.sparql.path.P_Path1;
import org.apache.jena.sparql.path.P_Path2;
import org.apache.jena.sparql.path.Path;

/** The compiled form of the rules that test each triple alone: {@code match}, {@code solid}, {@code all}, {@code none}. */
public record PatternRule(List<LinkPattern> patterns) implements LinkRule {
    private static final Var SUBJECT = Var.alloc("s");
    private static final Var PREDICATE = Var.alloc("p");
    private static final Var OBJECT = Var.alloc("o");

    private static final List<Integer> SUBJECT_POSITION = List.of(0);
    private static final List<Integer> OBJECT_POSITION = List.of(2);
    private static final List<Integer> END_POSITIONS = List.of(0, 2);
    private static final List<Integer> ALL_POSITIONS = List.of(0, 1, 2);
    private static final List<String> POSITION_NAMES = List.of("subject", "predicate", "object");

    /**
     * In a triple that matches {@code triple} and has none of {@code excludedPredicates}, the terms at
     * {@code linkPositions} are links. Positions 0, 1 and 2 are subject, predicate and object.
     */
    public record LinkPattern(Triple triple, List<Node> excludedPredicates, List<Integer> linkPositions) {}

    static PatternRule compileNone() {
        return new PatternRule(List.of());
    }

    static PatternRule compileAll() {
        return new PatternRule(
                List.of(new LinkPattern(Triple.create(SUBJECT, PREDICATE, OBJECT), List.of(), ALL_POSITIONS)));
    }

    static PatternRule compileMatch(QueryPatterns query) {
        Set<LinkPattern> patterns = new LinkedHashSet<>();
        for (TriplePath pattern : query.getPatterns()) {
            if (pattern.isTriple()) {
                patterns.add(new LinkPattern(
                        NodeTransformLib.transform(LocalVariables::toWrittenTerm, pattern.asTriple()),
                        List.of(),
                        END_POSITIONS));
            } else {
                addPathPatterns(pattern.getPath(), patterns);
            }
        }
        return new PatternRule(List.copyOf(patterns));
    }

    static PatternRule compileSolid(QueryPatterns query, List<String> seeds) {
        List<LinkPattern> patterns = new ArrayList<>();
        for (LinkPattern match : compileMatch(query).patterns()) {
            List<Node> excludedPredicates = new ArrayList<>(match.excludedPredicates());
            excludedPredicates.addAll(Vocabulary.CLASS_PREDICATES);
            Node predicate = match.triple().getPredicate();
            if (predicate.isVariable() || Vocabulary.CLASS_PREDICATES.contains(predicate)) {
                patterns.add(new LinkPattern(match.triple(), match.excludedPredicates(), SUBJECT_POSITION));
            }
            if (predicate.isVariable()) {
                patterns.add(new LinkPattern(match.triple(), excludedPredicates, OBJECT_POSITION));
            } else if (!Vocabulary.CLASS_PREDICATES.contains(predicate)) {
                patterns.add(match);
            }
        }
        seeds.forEach(seed -> patterns.add(createObjectPattern(NodeFactory.createURI(seed), Vocabulary.STORAGE)));
        Stream.concat(Vocabulary.POD_PREDICATES.stream(), Vocabulary.PROFILE_PREDICATES.stream())
                .forEach(predicate -> patterns.add(createObjectPattern(SUBJECT, predicate)));
        return new PatternRule(List.copyOf(patterns));
    }

    @Override
    public List<String> describeLinks() {
        return patterns.stream().map(PatternRule::describePattern).toList();
    }

    private static String describePattern(LinkPattern pattern) {
        return pattern.linkPositions().stream().map(POSITION_NAMES::get).collect(Collectors.joining(", "))
                + " of " + pattern.triple()
                + (pattern.excludedPredicates().isEmpty() ? "" : " except " + pattern.excludedPredicates());
    }

    private static LinkPattern createObjectPattern(Node subject, Node predicate) {
        return new LinkPattern(Triple.create(subject, predicate, OBJECT), List.of(), OBJECT_POSITION);
    }

    /** A triple matches a property path if it can be one of the path's steps. */
    private static void addPathPatterns(Path path, Set<LinkPattern> patterns) {
        if (path instanceof P_Path0 link) {
            patterns.add(new LinkPattern(Triple.create(SUBJECT, link.getNode(), OBJECT), List.of(), END_POSITIONS));
        } else if (path instanceof P_NegPropSet negated) {
            for (List<Node> excluded : List.of(negated.getFwdNodes(), negated.getBwdNodes())) {
                if (!excluded.isEmpty()) {
                    patterns.add(new LinkPattern(Triple.create(SUBJECT, PREDICATE, OBJECT), excluded, END_POSITIONS));
                }
            }
        } else if (path instanceof P_Path1 unary) {
            addPathPatterns(unary.getSubPath(), patterns);
        } else if (path instanceof P_Path2 binary) {
            addPathPatterns(binary.getLeft(), patterns);
            addPathPatterns(binary.getRight(), patterns);
        }
    }
}
