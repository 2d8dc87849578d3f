package io.ltq.engine.reachability;

import static java.util.Objects.requireNonNull;

import io.ltq.engine.evaluation.syntax.PatternFormatter;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.apache.jena.graph.Node;
import org.apache.jena.graph.NodeFactory;
import org.apache.jena.shared.PrefixMapping;
import org.apache.jena.sparql.core.TriplePath;
import org.apache.jena.sparql.core.Var;

/**
 * Compiles the {@code query} rule: the chains of triple patterns that start at a seed, use no pattern and visit no
 * variable twice, and stop at a constant. A term is fetched if a chain goes on from it or its variable follows GRAPH.
 *
 * <p>The continuations of a chain depend only on its last variable and on the patterns still connected to that
 * variable, so chains that agree in both share a state. An acyclic query thus has at most two states per pattern.
 */
final class ChainCompiler {
    private record ChainEnd(Node variable, BitSet usablePatterns) {}

    private record Link(TriplePath pattern, boolean isInverse, int targetState) {}

    private final AutomatonBuilder builder = new AutomatonBuilder();
    private final Map<ChainEnd, Integer> statesByChainEnd = new HashMap<>();
    private final Map<Node, BitSet> patternsByTerm = new HashMap<>();
    private final Map<TriplePath, Integer> indexesByPattern = new HashMap<>();
    private final List<Link> links = new ArrayList<>();
    private final QueryPatterns query;
    private final List<TriplePath> patterns;
    private final PrefixMapping prefixes;
    private final int constantState = builder.addState();

    private ChainCompiler(QueryPatterns query, PrefixMapping prefixes) {
        this.query = query;
        this.patterns = query.getPatterns();
        this.prefixes = prefixes;
        for (int index = 0; index < patterns.size(); index++) {
            TriplePath pattern = patterns.get(index);
            indexesByPattern.put(pattern, index);
            if (!pattern.getSubject().isVariable() || !pattern.getSubject().equals(pattern.getObject())) {
                getIncidentPatterns(pattern.getSubject()).set(index);
                getIncidentPatterns(pattern.getObject()).set(index);
            }
        }
    }

    static PathAutomaton compileChains(QueryPatterns query, List<String> seeds, PrefixMapping prefixes) {
        ChainCompiler compiler = new ChainCompiler(query, prefixes);
        seeds.forEach(compiler::addSeed);
        return compiler.builder.buildAutomaton(true, compiler.describeLinks());
    }

    private void addSeed(String seed) {
        Node seedNode = NodeFactory.createURI(seed);
        BitSet allPatterns = new BitSet();
        allPatterns.set(0, patterns.size());
        if (patternsByTerm.containsKey(seedNode)) {
            int state = builder.addState();
            builder.addStart(seed, state);
            addContinuations(seedNode, state, allPatterns);
        }
        for (Var variable : query.findVariables(seedNode)) {
            builder.addStart(seed, compileChainEnd(variable, allPatterns));
        }
    }

    private int compileChainEnd(Node term, BitSet usablePatterns) {
        if (!term.isVariable()) {
            return constantState;
        }
        ChainEnd chainEnd = new ChainEnd(term, findConnectedPatterns(term, usablePatterns));
        Integer state = statesByChainEnd.get(chainEnd);
        if (state == null) {
            state = builder.addState();
            statesByChainEnd.put(chainEnd, state);
            if (query.isGraphName(term)) {
                builder.markFetched(state);
                for (TriplePath pattern : query.getGraphPatterns(term)) {
                    builder.addPattern(state, requireNonNull(indexesByPattern.get(pattern)));
                }
            }
            addContinuations(term, state, chainEnd.usablePatterns());
        }
        return state;
    }

    private void addContinuations(Node term, int state, BitSet usablePatterns) {
        for (int index : listUsablePatterns(term, usablePatterns)) {
            BitSet remainingPatterns = (BitSet) usablePatterns.clone();
            remainingPatterns.clear(index);
            if (term.isVariable()) {
                remainingPatterns.andNot(getIncidentPatterns(term));
            }
            TriplePath pattern = patterns.get(index);
            if (pattern.getSubject().equals(term)) {
                addPattern(pattern, false, state, compileChainEnd(pattern.getObject(), remainingPatterns));
            }
            if (pattern.getObject().equals(term)) {
                addPattern(pattern, true, state, compileChainEnd(pattern.getSubject(), remainingPatterns));
            }
        }
    }

    private void addPattern(TriplePath pattern, boolean isInverse, int source, int target) {
        links.add(new Link(pattern, isInverse, target));
        int firstInnerState = builder.getStateCount();
        if (pattern.isTriple() && pattern.getPredicate().isVariable()) {
            builder.addWildcardStep(isInverse, source, target);
        } else {
            builder.addPath(pattern.getPath(), isInverse, source, target);
        }
        int index = requireNonNull(indexesByPattern.get(pattern));
        builder.addPattern(source, index);
        IntStream.range(firstInnerState, builder.getStateCount()).forEach(state -> builder.addPattern(state, index));
    }

    /** Names each variable that is fetched, with the pattern that finds it, nearest to a seed first. */
    private List<String> describeLinks() {
        Set<List<Object>> describedLinks = new HashSet<>();
        return links.stream()
                .sorted(Comparator.comparingInt(Link::targetState))
                .filter(link ->
                        builder.isFetched(link.targetState()) || !link.pattern().isTriple())
                .filter(link -> describedLinks.add(
                        List.of(link.pattern(), link.isInverse(), builder.isFetched(link.targetState()))))
                .map(this::describeLink)
                .toList();
    }

    private String describeLink(Link link) {
        TriplePath pattern = link.pattern();
        String target = builder.isFetched(link.targetState())
                ? PatternFormatter.formatNode(link.isInverse() ? pattern.getSubject() : pattern.getObject(), prefixes)
                : "any inner nodes";
        return target + " from " + PatternFormatter.formatPattern(pattern, prefixes);
    }

    private BitSet findConnectedPatterns(Node variable, BitSet usablePatterns) {
        BitSet connectedPatterns = new BitSet();
        Set<Node> visitedVariables = new HashSet<>();
        Deque<Node> stack = new ArrayDeque<>(List.of(variable));
        while (!stack.isEmpty()) {
            Node term = stack.pop();
            if (term.isVariable() && visitedVariables.add(term)) {
                for (int index : listUsablePatterns(term, usablePatterns)) {
                    connectedPatterns.set(index);
                    stack.push(patterns.get(index).getSubject());
                    stack.push(patterns.get(index).getObject());
                }
            }
        }
        return connectedPatterns;
    }

    private int[] listUsablePatterns(Node term, BitSet usablePatterns) {
        return getIncidentPatterns(term).stream().filter(usablePatterns::get).toArray();
    }

    private BitSet getIncidentPatterns(Node term) {
        return patternsByTerm.computeIfAbsent(term, unused -> new BitSet());
    }
}
