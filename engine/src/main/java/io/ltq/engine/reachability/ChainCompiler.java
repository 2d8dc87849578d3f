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
 * Compiles the {@code query} rule: the chains of triple patterns that start at a seed and use no pattern twice. A chain
 * stops at a constant, and at a <em>closing</em> pattern, which leads from its subject back to a variable of the chain.
 * A term is fetched if a chain goes on from it or its variable follows GRAPH.
 *
 * <p>The continuations of a chain depend only on its last variable and on the patterns still connected to that
 * variable, so chains that agree in both share a state. An acyclic query thus has at most two states per pattern.
 */
final class ChainCompiler {
    /** {@code usablePatterns} lead to new terms. The bit sets are not modified. */
    private record ChainEnd(Node term, BitSet usablePatterns, BitSet closingPatterns) {}

    private record Link(TriplePath pattern, boolean isInverse, int targetState) {}

    private final AutomatonBuilder builder = new AutomatonBuilder();
    private final Map<ChainEnd, Integer> statesByChainEnd = new HashMap<>();
    private final Map<Node, BitSet> patternsByTerm = new HashMap<>();
    private final Map<TriplePath, Integer> indexesByPattern = new HashMap<>();
    private final List<Link> links = new ArrayList<>();
    /** The patterns that have one variable at both ends. */
    private final BitSet loopPatterns = new BitSet();

    private final QueryPatterns query;
    private final List<TriplePath> patterns;
    private final PrefixMapping prefixes;
    private final int finalState = builder.addState();

    private ChainCompiler(QueryPatterns query, PrefixMapping prefixes) {
        this.query = query;
        this.patterns = query.getPatterns();
        this.prefixes = prefixes;
        for (int index = 0; index < patterns.size(); index++) {
            TriplePath pattern = patterns.get(index);
            indexesByPattern.put(pattern, index);
            loopPatterns.set(
                    index,
                    pattern.getSubject().isVariable() && pattern.getSubject().equals(pattern.getObject()));
            getIncidentPatterns(pattern.getSubject()).set(index);
            getIncidentPatterns(pattern.getObject()).set(index);
        }
    }

    static PathAutomaton compileChains(QueryPatterns query, List<String> seeds, PrefixMapping prefixes) {
        ChainCompiler compiler = new ChainCompiler(query, prefixes);
        seeds.forEach(compiler::addSeed);
        return compiler.builder.buildAutomaton(ProfileScope.EXTENDED, compiler.describeLinks());
    }

    private void addSeed(String seed) {
        Node seedNode = NodeFactory.createURI(seed);
        BitSet usablePatterns = new BitSet();
        usablePatterns.set(0, patterns.size());
        usablePatterns.andNot(loopPatterns);
        if (patternsByTerm.containsKey(seedNode)) {
            int state = builder.addState();
            builder.addStart(seed, state);
            addContinuations(new ChainEnd(seedNode, usablePatterns, loopPatterns), state);
        }
        for (Var variable : query.findVariables(seedNode)) {
            builder.addStart(seed, compileChainEnd(variable, usablePatterns, loopPatterns));
        }
    }

    private int compileChainEnd(Node term, BitSet usablePatterns, BitSet closingPatterns) {
        if (!term.isVariable()) {
            return finalState;
        }
        ChainEnd chainEnd = retainConnectedPatterns(term, usablePatterns, closingPatterns);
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
            addContinuations(chainEnd, state);
        }
        return state;
    }

    private void addContinuations(ChainEnd end, int state) {
        Node term = end.term();
        for (int index : listIncidentPatterns(term, end.closingPatterns())) {
            TriplePath pattern = patterns.get(index);
            if (pattern.getSubject().equals(term)) {
                addPattern(pattern, false, state, finalState);
            }
            if (pattern.getObject().equals(term) && PathDirections.hasInverseStep(pattern)) {
                addPattern(pattern, true, state, finalState);
            }
        }
        int[] indexes = listIncidentPatterns(term, end.usablePatterns());
        BitSet usablePatterns = (BitSet) end.usablePatterns().clone();
        BitSet closingPatterns = (BitSet) end.closingPatterns().clone();
        if (term.isVariable()) {
            usablePatterns.andNot(getIncidentPatterns(term));
            closingPatterns.andNot(getIncidentPatterns(term));
            IntStream.of(indexes)
                    .filter(index -> canCloseAt(term, patterns.get(index)))
                    .forEach(closingPatterns::set);
        }
        for (int index : indexes) {
            TriplePath pattern = patterns.get(index);
            BitSet remainingUsable = copyWithout(usablePatterns, index);
            BitSet remainingClosing = copyWithout(closingPatterns, index);
            if (pattern.getSubject().equals(term)) {
                addPattern(
                        pattern, false, state, compileChainEnd(pattern.getObject(), remainingUsable, remainingClosing));
            }
            if (pattern.getObject().equals(term)) {
                addPattern(
                        pattern, true, state, compileChainEnd(pattern.getSubject(), remainingUsable, remainingClosing));
            }
        }
    }

    private static BitSet copyWithout(BitSet indexes, int index) {
        BitSet copy = (BitSet) indexes.clone();
        copy.clear(index);
        return copy;
    }

    /** Returns whether the other end of {@code pattern} than {@code variable} can be the subject of its triples. */
    private static boolean canCloseAt(Node variable, TriplePath pattern) {
        return pattern.getObject().equals(variable) || PathDirections.hasInverseStep(pattern);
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

    private ChainEnd retainConnectedPatterns(Node variable, BitSet usablePatterns, BitSet closingPatterns) {
        ChainEnd connected = new ChainEnd(variable, new BitSet(), new BitSet());
        Set<Node> visitedVariables = new HashSet<>();
        Deque<Node> stack = new ArrayDeque<>(List.of(variable));
        while (!stack.isEmpty()) {
            Node term = stack.pop();
            if (term.isVariable() && visitedVariables.add(term)) {
                connected.closingPatterns().or(getIncidentPatterns(term));
                for (int index : listIncidentPatterns(term, usablePatterns)) {
                    connected.usablePatterns().set(index);
                    stack.push(patterns.get(index).getSubject());
                    stack.push(patterns.get(index).getObject());
                }
            }
        }
        connected.closingPatterns().and(closingPatterns);
        return connected;
    }

    private int[] listIncidentPatterns(Node term, BitSet candidates) {
        return getIncidentPatterns(term).stream().filter(candidates::get).toArray();
    }

    private BitSet getIncidentPatterns(Node term) {
        return patternsByTerm.computeIfAbsent(term, unused -> new BitSet());
    }
}
