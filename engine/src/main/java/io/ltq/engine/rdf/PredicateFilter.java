package io.ltq.engine.rdf;

import it.unimi.dsi.fastutil.ints.IntCollection;
import org.jspecify.annotations.Nullable;

/** The predicates that matter to a query. The terms of other triples are validated but never interned. */
public final class PredicateFilter {
    /** Keeps every triple. */
    public static final PredicateFilter ALL = new PredicateFilter(null, new int[0]);

    /** A table of its own stays in the processor's cache, which the query's dictionary does not. */
    private final @Nullable ByteStringTable table;

    private final int[] termsByTableId;

    private PredicateFilter(@Nullable ByteStringTable table, int[] termsByTableId) {
        this.table = table;
        this.termsByTableId = termsByTableId;
    }

    /** Keeps the triples whose predicate is one of {@code predicates}, which are ids in {@code dictionary}. */
    public static PredicateFilter of(TermDictionary dictionary, IntCollection predicates) {
        ByteStringTable table = new ByteStringTable();
        int[] termsByTableId = new int[predicates.size() + 1];
        for (int term : predicates.toIntArray()) {
            termsByTableId[
                    table.internBytes(
                            dictionary.getArray(term), dictionary.getOffset(term), dictionary.getLength(term))] = term;
        }
        return new PredicateFilter(table, termsByTableId);
    }

    /** Returns the id of the encoded predicate, or {@link TermDictionary#NONE} if its triples are dropped. */
    int findPredicate(TermDictionary dictionary, byte[] bytes, int offset, int length) {
        return table == null
                ? dictionary.internEncoded(bytes, offset, length)
                : termsByTableId[table.findBytes(bytes, offset, length)];
    }
}
