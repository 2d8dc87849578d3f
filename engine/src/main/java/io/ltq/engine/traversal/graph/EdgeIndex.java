package io.ltq.engine.traversal.graph;

import static io.ltq.engine.rdf.TermDictionary.NONE;

import io.ltq.api.ErrorCode;
import io.ltq.api.LtqException;
import io.ltq.engine.evaluation.TripleSelector;
import io.ltq.engine.rdf.TermDictionary;
import io.ltq.engine.reachability.PathAutomaton;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;

/**
 * Finds the steps from a term in a document in logarithmic time. A document's edges are a sorted range of a shared
 * chunk, each element packing source term, automaton symbol and target term, in that order.
 * Only symbols that have a transition get edges.
 */
final class EdgeIndex {
    /** The width of a packed term id. */
    static final int TERM_BITS = 26;

    private static final int SYMBOL_BITS = Integer.numberOfTrailingZeros(2 * PathAutomaton.MAX_PREDICATES);
    private static final int MAX_CHUNK_LENGTH = 4096;

    private final TermDictionary dictionary;
    private final Int2IntOpenHashMap predicateIndexesByTerm = new Int2IntOpenHashMap();
    private final int[] predicateTerms;
    private final BitSet usedSymbols = new BitSet();
    private final BitSet profileSymbols = new BitSet();
    private final int[] profilePredicates;
    private final LongArrayList buffer = new LongArrayList();
    private final List<long[]> chunks = new ArrayList<>(List.of(LongArrays.EMPTY_ARRAY));
    private int lastChunkSize;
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

    /** Returns the position of the first edge from {@code source} in {@code document}, or -1. */
    int findFirstEdge(Document document, int source) {
        if (document.getEdgesChunk() < 0) {
            buildEdges(document);
        }
        long[] chunk = chunks.get(document.getEdgesChunk());
        // No edge has the target NONE, so the search always yields an insertion point.
        long key = packEdge(source, 0, NONE);
        int position = -Arrays.binarySearch(chunk, document.getEdgesStart(), document.getEdgesEnd(), key) - 1;
        return position < document.getEdgesEnd() && getSource(chunk[position]) == source ? position : -1;
    }

    /** Returns the selector of the triples that are steps on {@code symbol} from {@code source}, which may be NONE. */
    TripleSelector toSelector(int source, int symbol) {
        int predicate = getPredicate(symbol);
        return PathAutomaton.isInverse(symbol)
                ? new TripleSelector(NONE, predicate, source)
                : new TripleSelector(source, predicate, NONE);
    }

    int toForwardSymbol(int predicate) {
        return PathAutomaton.toSymbol(predicateIndexesByTerm.get(predicate), false);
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
        int[] triples = document.getContent();
        int end = document.getTriplesEnd();
        for (int predicate : profilePredicates) {
            for (int offset = document.getTriplesStart() + 1; offset < end; offset += 3) {
                if (triples[offset] == predicate) {
                    return true;
                }
            }
        }
        return false;
    }

    /** Returns the array to which the result of {@link #findFirstEdge} refers. */
    long[] getEdges(Document document) {
        return chunks.get(document.getEdgesChunk());
    }

    long getRetainedBytes() {
        return retainedBytes + (long) Long.BYTES * buffer.elements().length;
    }

    private void buildEdges(Document document) {
        if (dictionary.getSize() >= 1 << TERM_BITS) {
            throw new LtqException(
                    ErrorCode.MEMORY_LIMIT_EXCEEDED,
                    "the query read more than " + (1 << TERM_BITS) + " distinct terms");
        }
        int[] triples = document.getContent();
        int end = document.getTriplesEnd();
        buffer.ensureCapacity((end - document.getTriplesStart()) / 3);
        for (int offset = document.getTriplesStart(); offset < end; offset += 3) {
            int predicateIndex = predicateIndexesByTerm.get(triples[offset + 1]);
            addEdge(triples[offset], PathAutomaton.toSymbol(predicateIndex, false), triples[offset + 2]);
            addEdge(triples[offset + 2], PathAutomaton.toSymbol(predicateIndex, true), triples[offset]);
        }
        storeEdges(document);
    }

    private void storeEdges(Document document) {
        long[] chunk = chunks.get(chunks.size() - 1);
        if (buffer.size() > chunk.length - lastChunkSize) {
            chunk = new long[Math.max(buffer.size(), Math.min(2 * chunk.length, MAX_CHUNK_LENGTH))];
            chunks.add(chunk);
            lastChunkSize = 0;
            retainedBytes += (long) Long.BYTES * chunk.length;
        }
        int start = lastChunkSize;
        lastChunkSize += buffer.size();
        buffer.getElements(0, chunk, start, buffer.size());
        Arrays.sort(chunk, start, lastChunkSize);
        document.setEdges(chunks.size() - 1, start, lastChunkSize);
        buffer.clear();
        buffer.trim(MAX_CHUNK_LENGTH);
    }

    private void addEdge(int source, int symbol, int target) {
        if (usedSymbols.get(symbol)) {
            buffer.add(packEdge(source, symbol, target));
        }
    }

    static long packEdge(int source, int symbol, int target) {
        return ((((long) source << SYMBOL_BITS) | symbol) << TERM_BITS) | target;
    }
}
