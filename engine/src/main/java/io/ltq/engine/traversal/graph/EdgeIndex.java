package io.ltq.engine.traversal.graph;

import static io.ltq.engine.rdf.TermDictionary.NONE;

import io.ltq.api.ErrorCode;
import io.ltq.api.LtqException;
import io.ltq.engine.evaluation.TripleSelector;
import io.ltq.engine.rdf.TermDictionary;
import io.ltq.engine.reachability.PathAutomaton;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.BitSet;

/**
 * Finds the steps from a term in a document in logarithmic time. A document's edges are one sorted array, each element
 * packing source term, automaton symbol and target term, in that order. Only symbols that have a transition get edges.
 */
final class EdgeIndex {
    /** The width of a packed term id. */
    static final int TERM_BITS = 26;

    private static final int SYMBOL_BITS = Integer.numberOfTrailingZeros(2 * PathAutomaton.MAX_PREDICATES);
    private static final int ARRAY_HEADER_BYTES = 16;

    private final TermDictionary dictionary;
    private final Int2IntOpenHashMap predicateIndexesByTerm = new Int2IntOpenHashMap();
    private final int[] predicateTerms;
    private final BitSet usedSymbols = new BitSet();
    private final BitSet profileSymbols = new BitSet();
    private final int[] profilePredicates;
    private final LongArrayList buffer = new LongArrayList();
    private long retainedBytes;

    EdgeIndex(PathAutomaton automaton, TermDictionary dictionary) {
        this.dictionary = dictionary;
        predicateIndexesByTerm.defaultReturnValue(PathAutomaton.OTHER_PREDICATE);
        predicateTerms = new int[automaton.getPredicates().size()];
        for (int index = PathAutomaton.OTHER_PREDICATE + 1; index < predicateTerms.length; index++) {
            predicateTerms[index] =
                    dictionary.internNode(automaton.getPredicates().get(index));
            predicateIndexesByTerm.put(predicateTerms[index], index);
        }
        for (int state = 0; state < automaton.getStateCount(); state++) {
            automaton.getTransitions(state).forEach(transition -> usedSymbols.or(transition.symbols()));
        }
        profilePredicates = automaton.getProfilePredicates().stream()
                .mapToInt(dictionary::internNode)
                .toArray();
        for (int predicate : profilePredicates) {
            profileSymbols.set(PathAutomaton.toSymbol(predicateIndexesByTerm.get(predicate), false));
        }
        usedSymbols.or(profileSymbols);
    }

    static int getSource(long edge) {
        return (int) (edge >>> (SYMBOL_BITS + TERM_BITS));
    }

    static int getSymbol(long edge) {
        return (int) (edge >>> TERM_BITS) & ((1 << SYMBOL_BITS) - 1);
    }

    static int getTarget(long edge) {
        return (int) edge & ((1 << TERM_BITS) - 1);
    }

    /** Returns the position of the first edge from {@code source}, or -1. */
    static int findFirstEdge(long[] edges, int source) {
        // No edge has the target NONE, so the search always yields an insertion point.
        int position = -Arrays.binarySearch(edges, packEdge(source, 0, NONE)) - 1;
        return position < edges.length && getSource(edges[position]) == source ? position : -1;
    }

    /** Returns the selector of the triples that are steps on {@code symbol} from {@code source}, which may be NONE. */
    TripleSelector toSelector(int source, int symbol) {
        int predicate = getPredicate(symbol);
        return PathAutomaton.isInverse(symbol)
                ? new TripleSelector(NONE, predicate, source)
                : new TripleSelector(source, predicate, NONE);
    }

    /** Returns NONE for the symbols of the predicates that the automaton does not name. */
    int getPredicate(int symbol) {
        return predicateTerms[PathAutomaton.getPredicateIndex(symbol)];
    }

    /** Returns the symbols of the steps from a term to its extended profile, which must not be modified. */
    BitSet getProfileSymbols() {
        return profileSymbols;
    }

    /** Returns whether {@code document} links any term to an extended profile, without building its edges. */
    boolean hasProfileLinks(Document document) {
        for (int predicate : profilePredicates) {
            for (int offset = document.triplesStart + 1; offset < document.triplesEnd; offset += 3) {
                if (document.content[offset] == predicate) {
                    return true;
                }
            }
        }
        return false;
    }

    long[] getEdges(Document document) {
        if (document.edges == null) {
            document.edges = buildEdges(document);
        }
        return document.edges;
    }

    long getRetainedBytes() {
        return retainedBytes + (long) Long.BYTES * buffer.elements().length;
    }

    private long[] buildEdges(Document document) {
        if (dictionary.getSize() >= 1 << TERM_BITS) {
            throw new LtqException(
                    ErrorCode.MEMORY_LIMIT_EXCEEDED,
                    "the query read more than " + (1 << TERM_BITS) + " distinct terms");
        }
        buffer.clear();
        int[] triples = document.content;
        for (int offset = document.triplesStart; offset < document.triplesEnd; offset += 3) {
            int predicateIndex = predicateIndexesByTerm.get(triples[offset + 1]);
            addEdge(triples[offset], PathAutomaton.toSymbol(predicateIndex, false), triples[offset + 2]);
            addEdge(triples[offset + 2], PathAutomaton.toSymbol(predicateIndex, true), triples[offset]);
        }
        long[] edges = buffer.toLongArray();
        Arrays.sort(edges);
        retainedBytes += ARRAY_HEADER_BYTES + (long) Long.BYTES * edges.length;
        return edges;
    }

    private void addEdge(int source, int symbol, int target) {
        if (usedSymbols.get(symbol)) {
            buffer.add(packEdge(source, symbol, target));
        }
    }

    private static long packEdge(int source, int symbol, int target) {
        return ((((long) source << SYMBOL_BITS) | symbol) << TERM_BITS) | target;
    }
}
