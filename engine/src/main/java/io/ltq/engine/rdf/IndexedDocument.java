package io.ltq.engine.rdf;

import static io.ltq.engine.rdf.TermDictionary.NONE;

import io.ltq.engine.rdf.jsonld.JsonLdContexts;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The triples of a large document that have certain predicates, with a dictionary and indexes of their own. Immutable,
 * so the queries of one template share one instance, and each pays only for the triples that it looks up.
 */
public final class IndexedDocument {
    /** An executor indexes bodies from this size on, so that it interns only the triples that match a pattern. */
    public static final int MIN_BODY_BYTES = 64 * 1024;

    /** Per integer of a triple: the list with its slack, its final copy, and its share of three orders. */
    private static final int PEAK_BYTES_PER_POSITION = 16;

    private final TermDictionary dictionary;
    private final ParseResult parseResult;
    private final int[] triples;
    private final TripleOrder byPredicate;
    private final TripleOrder bySubject;
    private final TripleOrder byObject;

    /**
     * Parses and indexes {@code source} on the calling thread. The result is {@link ParseResult.OverBudget} soon after
     * that needs more than {@code maxMemoryBytes}, or {@code isCancelled} becomes true.
     *
     * @param predicates null to keep all triples
     */
    public IndexedDocument(
            SourceDocument source,
            JsonLdContexts contexts,
            @Nullable PredicateSet predicates,
            long maxMemoryBytes,
            BooleanSupplier isCancelled) {
        TermDictionary terms = new TermDictionary();
        IntArrayList parsedTriples = new IntArrayList();
        DocumentParser parser = new DocumentParser(terms, PredicateFilter.of(terms, predicates));
        LongSupplier outputBytes = () ->
                terms.getRetainedBytes() + (long) PEAK_BYTES_PER_POSITION * (parsedTriples.size() + terms.getSize());
        parseResult = parser.scanDocument(
                source,
                contexts,
                new ParseBudget(Long.MAX_VALUE, maxMemoryBytes, outputBytes, isCancelled),
                parsedTriples);
        parser.resolveTerms(parsedTriples);
        dictionary = parseResult instanceof ParseResult.Parsed ? terms : new TermDictionary();
        triples = parsedTriples.toIntArray();
        byPredicate = TripleOrder.sortByPredicate(triples, dictionary.getSize());
        bySubject = byPredicate.sortByPosition(TripleOrder.SUBJECT);
        byObject = byPredicate.sortByPosition(TripleOrder.OBJECT);
    }

    /** Returns how parsing ended. Unless that is {@link ParseResult.Parsed}, the document has no triples. */
    public ParseResult getParseResult() {
        return parseResult;
    }

    /** Finds the triples that have the given ids of {@code queryDictionary}; NONE matches every term. */
    public TripleCursor findTriples(int subject, int predicate, int object, TermDictionary queryDictionary) {
        int[] pattern = {subject, predicate, object};
        for (int position = 0; position < pattern.length; position++) {
            int term = pattern[position];
            if (term != NONE) {
                pattern[position] = dictionary.findEncoded(
                        queryDictionary.getArray(term),
                        queryDictionary.getOffset(term),
                        queryDictionary.getLength(term));
                if (pattern[position] == NONE) {
                    return new TripleCursor(this, queryDictionary, pattern, TripleOrder.Range.EMPTY);
                }
            }
        }
        return new TripleCursor(this, queryDictionary, pattern, findCandidates(pattern[0], pattern[1], pattern[2]));
    }

    public long getRetainedBytes() {
        return dictionary.getRetainedBytes() + Integer.BYTES * (2L * triples.length + 3L * dictionary.getSize());
    }

    TermDictionary getDictionary() {
        return dictionary;
    }

    int getTerm(int tripleNumber, int position) {
        return triples[3 * tripleNumber + position];
    }

    /** Returns the smallest range that contains all matches. Every triple in it matches {@code predicate}. */
    private TripleOrder.Range findCandidates(int subject, int predicate, int object) {
        TripleOrder.Range range;
        if (subject != NONE) {
            range = bySubject.findRange(subject, predicate);
        } else {
            range = predicate == NONE ? byPredicate.getFullRange() : byPredicate.findRange(predicate, NONE);
        }
        if (object == NONE) {
            return range;
        }
        TripleOrder.Range objectRange = byObject.findRange(object, predicate);
        return objectRange.getSize() < range.getSize() ? objectRange : range;
    }
}
