package io.ltq.engine.traversal.loading;

import static io.ltq.engine.rdf.TermDictionary.NONE;

import io.ltq.engine.evaluation.TripleSelector;
import io.ltq.engine.rdf.IndexedDocument;
import io.ltq.engine.rdf.PredicateFilter;
import io.ltq.engine.rdf.TermDictionary;
import io.ltq.engine.rdf.TripleCursor;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.Set;

/** The triples that can affect one query's rule or answer. Nothing else of a document is interned or retained. */
public final class TripleProjection {
    private final TermDictionary dictionary;
    private final List<TripleSelector> selectors;
    private final PredicateFilter filter;

    /** Creates the union of {@code selectors}, whose terms are ids in {@code dictionary}. */
    public TripleProjection(TermDictionary dictionary, Set<TripleSelector> selectors) {
        this.dictionary = dictionary;
        this.selectors = selectors.stream()
                .filter(selector -> !isSubsumed(selector, selectors))
                .toList();
        IntSet predicates = new IntOpenHashSet();
        selectors.forEach(selector -> predicates.add(selector.predicate()));
        filter = predicates.contains(NONE) ? PredicateFilter.ALL : PredicateFilter.of(dictionary, predicates);
    }

    TermDictionary getDictionary() {
        return dictionary;
    }

    /** Returns a filter that keeps at least the selected triples. */
    public PredicateFilter getFilter() {
        return filter;
    }

    /** Returns cursors that together yield the selected triples of {@code document}. */
    Queue<TripleCursor> findTriples(IndexedDocument document) {
        Queue<TripleCursor> cursors = new ArrayDeque<>();
        for (TripleSelector selector : selectors) {
            TripleCursor cursor =
                    document.findTriples(selector.subject(), selector.predicate(), selector.object(), dictionary);
            if (cursor.getRemainingCount() > 0) {
                cursors.add(cursor);
            }
        }
        return cursors;
    }

    private static boolean isSubsumed(TripleSelector selector, Set<TripleSelector> selectors) {
        for (int wildcardMask = 1; wildcardMask < 8; wildcardMask++) {
            TripleSelector generalization = new TripleSelector(
                    (wildcardMask & 1) == 0 ? selector.subject() : NONE,
                    (wildcardMask & 2) == 0 ? selector.predicate() : NONE,
                    (wildcardMask & 4) == 0 ? selector.object() : NONE);
            if (!generalization.equals(selector) && selectors.contains(generalization)) {
                return true;
            }
        }
        return false;
    }
}
