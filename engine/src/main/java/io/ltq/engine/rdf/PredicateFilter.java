package io.ltq.engine.rdf;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntCollection;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** The predicates that matter to a query. The terms of other triples are validated but never interned. */
public final class PredicateFilter {
    /** Keeps every triple. */
    public static final PredicateFilter ALL = new PredicateFilter(null, new int[0]);

    private final @Nullable PredicateSet predicates;
    private final int[] termsByNumber;

    private PredicateFilter(@Nullable PredicateSet predicates, int[] termsByNumber) {
        this.predicates = predicates;
        this.termsByNumber = termsByNumber;
    }

    /** Keeps the triples whose predicate is one of {@code terms}, which are ids in {@code dictionary}. */
    public static PredicateFilter of(TermDictionary dictionary, IntCollection terms) {
        PredicateSet predicates = PredicateSet.of(terms.intStream()
                .mapToObj(term -> Arrays.copyOfRange(
                        dictionary.getArray(term),
                        dictionary.getOffset(term),
                        dictionary.getOffset(term) + dictionary.getLength(term)))
                .toList());
        return of(dictionary, predicates);
    }

    /** Keeps the triples with one of {@code predicates}, which are interned in {@code dictionary}, or all if it is null. */
    static PredicateFilter of(TermDictionary dictionary, @Nullable PredicateSet predicates) {
        if (predicates == null) {
            return ALL;
        }
        IntArrayList termsByNumber = IntArrayList.of(TermDictionary.NONE);
        predicates
                .getPredicates()
                .forEach(bytes -> termsByNumber.add(dictionary.internEncoded(bytes, 0, bytes.length)));
        return new PredicateFilter(predicates, termsByNumber.toIntArray());
    }

    /** Returns the kept predicates, or null if all are kept. */
    public @Nullable PredicateSet getPredicates() {
        return predicates;
    }

    /** Returns the id of the predicate that has {@code number} in {@link #getPredicates}. */
    public int getTerm(int number) {
        return termsByNumber[number];
    }

    /** Returns the id of the encoded predicate, or {@link TermDictionary#NONE} if its triples are dropped. */
    int findPredicate(TermDictionary dictionary, byte[] bytes, int offset, int length) {
        return predicates == null
                ? dictionary.internEncoded(bytes, offset, length)
                : termsByNumber[predicates.findPredicate(bytes, offset, length)];
    }
}
