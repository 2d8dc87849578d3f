package io.ltq.engine.traversal.graph;

import static io.ltq.engine.rdf.TermDictionary.NONE;
import static io.ltq.engine.traversal.graph.VisitTable.NO_VISIT;

import io.ltq.engine.evaluation.TripleSelector;
import io.ltq.engine.rdf.TermDictionary;
import io.ltq.engine.reachability.PatternRule;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.List;
import org.apache.jena.graph.Node;
import org.apache.jena.graph.Triple;

/** Applies a {@link PatternRule}: tests each triple read, once, against the patterns. */
final class PatternLinkExtractor implements LinkExtractor {
    private final DocumentTable documents;
    private final List<TripleSelector> selectors = new ArrayList<>();
    private final List<EncodedPattern> variableSubjectPatterns = new ArrayList<>();
    /** Indexed because the {@code solid} rule has a pattern per seed. */
    private final Int2ObjectMap<List<EncodedPattern>> patternsBySubject = new Int2ObjectOpenHashMap<>();

    private final TripleQueue untestedTriples = new TripleQueue(this::extractLinks);

    PatternLinkExtractor(PatternRule rule, TermDictionary dictionary, DocumentTable documents) {
        this.documents = documents;
        for (PatternRule.LinkPattern source : rule.patterns()) {
            EncodedPattern pattern = new EncodedPattern(source, dictionary);
            int[] constants = pattern.constants;
            selectors.add(new TripleSelector(constants[0], constants[1], constants[2]));
            if (constants[0] == NONE) {
                variableSubjectPatterns.add(pattern);
            } else {
                patternsBySubject
                        .computeIfAbsent(constants[0], unused -> new ArrayList<>())
                        .add(pattern);
            }
        }
    }

    @Override
    public List<TripleSelector> getSelectors() {
        return selectors;
    }

    @Override
    public void onDocumentSettled(Document document) {
        untestedTriples.addDocument(document);
    }

    @Override
    public boolean hasWork() {
        return !untestedTriples.isEmpty();
    }

    @Override
    public int runSteps(int stepBudget) {
        return untestedTriples.drainTriples(stepBudget);
    }

    @Override
    public long getRetainedBytes() {
        return 0;
    }

    private void extractLinks(int[] triples, int offset, int documentIndex) {
        applyPatterns(variableSubjectPatterns, triples, offset, documentIndex);
        applyPatterns(patternsBySubject.getOrDefault(triples[offset], List.of()), triples, offset, documentIndex);
    }

    private void applyPatterns(List<EncodedPattern> patterns, int[] triples, int offset, int documentIndex) {
        for (int index = 0; index < patterns.size(); index++) {
            EncodedPattern pattern = patterns.get(index);
            if (pattern.matchesTriple(triples, offset)) {
                Document supplier = documents.getDocument(documentIndex);
                for (int position : pattern.linkPositions) {
                    int sourceTerm = triples[offset + 2 - position];
                    documents.addLink(sourceTerm, triples[offset + 1], triples[offset + position], supplier, NO_VISIT);
                }
            }
        }
    }

    /** A link pattern in the query's term ids. */
    private static final class EncodedPattern {
        final int[] constants = new int[3];
        /** For each position, the first position that has the same variable or constant. */
        final int[] firstPositions = new int[3];

        final IntSet excludedPredicates = new IntOpenHashSet();
        final int[] linkPositions;

        EncodedPattern(PatternRule.LinkPattern source, TermDictionary dictionary) {
            Triple triple = source.triple();
            List<Node> nodes = List.of(triple.getSubject(), triple.getPredicate(), triple.getObject());
            for (int position = 0; position < 3; position++) {
                Node node = nodes.get(position);
                constants[position] = node.isVariable() ? NONE : dictionary.internNode(node);
                firstPositions[position] = nodes.indexOf(node);
            }
            source.excludedPredicates().forEach(predicate -> excludedPredicates.add(dictionary.internNode(predicate)));
            linkPositions = new IntArrayList(source.linkPositions()).toIntArray();
        }

        boolean matchesTriple(int[] triples, int offset) {
            for (int position = 0; position < 3; position++) {
                int constant = constants[position];
                int expected = constant == NONE ? triples[offset + firstPositions[position]] : constant;
                if (triples[offset + position] != expected) {
                    return false;
                }
            }
            return !excludedPredicates.contains(triples[offset + 1]);
        }
    }
}
