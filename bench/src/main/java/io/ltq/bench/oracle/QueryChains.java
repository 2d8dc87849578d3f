package io.ltq.bench.oracle;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.apache.jena.graph.Node;
import org.apache.jena.sparql.core.Prologue;
import org.apache.jena.sparql.core.TriplePath;
import org.apache.jena.sparql.path.PathWriter;

/** Builds the automaton of the {@code query} rule by enumerating every chain of patterns that starts at a seed. */
final class QueryChains {
    private final QueryPatterns patterns;
    private final Set<Node> visitedNodes = new HashSet<>();
    private final Set<TriplePath> usedPatterns = new HashSet<>();

    private QueryChains(QueryPatterns patterns) {
        this.patterns = patterns;
    }

    static PathState buildAutomaton(QueryPatterns patterns, Node seed) {
        QueryChains chains = new QueryChains(patterns);
        PathState start = new PathState();
        chains.extendChain(start, seed);
        patterns.getVariablesBoundTo(seed).forEach(variable -> chains.extendChain(start, variable));
        return start;
    }

    private void extendChain(PathState state, Node node) {
        visitedNodes.add(node);
        if (patterns.isGraphVariable(node)) {
            state.markAsGraphName();
        }
        for (TriplePath pattern : patterns.getPatterns()) {
            if (usedPatterns.add(pattern)) {
                if (pattern.getSubject().equals(node)) {
                    appendPattern(state, pattern, true, pattern.getObject());
                }
                if (pattern.getObject().equals(node)) {
                    appendPattern(state, pattern, false, pattern.getSubject());
                }
                usedPatterns.remove(pattern);
            }
        }
        visitedNodes.remove(node);
    }

    private void appendPattern(PathState state, TriplePath pattern, boolean isForward, Node nextNode) {
        boolean closesCycle = nextNode.isVariable() && visitedNodes.contains(nextNode);
        if (closesCycle && !isForward && !hasInverseStep(pattern)) {
            return;
        }
        PathState target = new PathState();
        if (pattern.isTriple() && pattern.getPredicate().isVariable()) {
            state.addStep(Node.ANY, List.of(), isForward, target);
        } else {
            state.addPath(pattern.getPath(), isForward, target);
        }
        if (nextNode.isVariable() && !closesCycle) {
            extendChain(target, nextNode);
        }
    }

    /** Writes the path with every IRI in angle brackets, so that a caret outside them is an operator. */
    private static boolean hasInverseStep(TriplePath pattern) {
        return !pattern.isTriple()
                && PathWriter.asString(pattern.getPath(), new Prologue())
                        .replaceAll("<[^>]*>", "")
                        .contains("^");
    }
}
