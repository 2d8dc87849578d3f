package io.ltq.engine.rdf;

import java.util.stream.IntStream;

/** The triple numbers of one document, sorted by the term in one position and then by predicate. Immutable. */
final class TripleOrder {
    static final int SUBJECT = 0;
    static final int PREDICATE = 1;
    static final int OBJECT = 2;

    /** The elements of {@code tripleNumbers} from {@code start} to {@code end}. */
    record Range(int[] tripleNumbers, int start, int end) {
        static final Range EMPTY = new Range(new int[0], 0, 0);

        int getSize() {
            return end - start;
        }
    }

    private final int[] triples;
    private final int[] tripleNumbers;
    /** Per term id, the index in {@code tripleNumbers} after its last triple. */
    private final int[] termEnds;

    /** Sorts {@code previousOrder} by {@code position} with a stable counting sort. */
    private TripleOrder(int[] triples, int termCount, int position, int[] previousOrder) {
        this.triples = triples;
        tripleNumbers = new int[previousOrder.length];
        termEnds = new int[termCount + 2];
        for (int tripleNumber : previousOrder) {
            termEnds[triples[3 * tripleNumber + position] + 1]++;
        }
        for (int term = 1; term < termEnds.length; term++) {
            termEnds[term] += termEnds[term - 1];
        }
        for (int tripleNumber : previousOrder) {
            tripleNumbers[termEnds[triples[3 * tripleNumber + position]]++] = tripleNumber;
        }
    }

    static TripleOrder sortByPredicate(int[] triples, int termCount) {
        return new TripleOrder(
                triples,
                termCount,
                PREDICATE,
                IntStream.range(0, triples.length / 3).toArray());
    }

    /** Returns the order by {@code position} whose ties are in this order. */
    TripleOrder sortByPosition(int position) {
        return new TripleOrder(triples, termEnds.length - 2, position, tripleNumbers);
    }

    Range getFullRange() {
        return new Range(tripleNumbers, 0, tripleNumbers.length);
    }

    /** Returns the triples that have {@code term} in this order's position and, unless it is NONE, {@code predicate}. */
    Range findRange(int term, int predicate) {
        int start = termEnds[term - 1];
        int end = termEnds[term];
        return predicate == TermDictionary.NONE
                ? new Range(tripleNumbers, start, end)
                : new Range(
                        tripleNumbers,
                        findLowerBound(start, end, predicate),
                        findLowerBound(start, end, predicate + 1));
    }

    private int findLowerBound(int start, int end, int predicate) {
        int low = start;
        int high = end;
        while (low < high) {
            int middle = (low + high) >>> 1;
            if (triples[3 * tripleNumbers[middle] + PREDICATE] < predicate) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }
}
