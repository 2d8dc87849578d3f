package io.ltq.engine.rdf;

import io.ltq.engine.rdf.jsonld.JsonLdContexts;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import org.jspecify.annotations.Nullable;

/** Parses bodies into the term ids of one dictionary. Reused for all of a query's documents, on the query's thread. */
public final class DocumentParser {
    private final TermBatch terms;
    private final TermDictionary dictionary;
    /** Created for the first body, since most queries receive only blocks. */
    private @Nullable DocumentScanner scanner;

    public DocumentParser(TermDictionary dictionary, PredicateFilter filter) {
        this.dictionary = dictionary;
        terms = new TermBatch(dictionary, filter);
    }

    /** Replaces the placeholders that the preceding calls of {@link #scanDocument} appended to {@code triples}. */
    public void resolveTerms(IntArrayList triples) {
        terms.resolvePlaceholders(triples);
    }

    /**
     * Appends subject, predicate and object of each triple that passes the filter to {@code triples}, repeated triples
     * included. The triples of all graphs in a document count as that document's. Unless the result is
     * {@link ParseResult.Parsed}, {@code triples} is left as it was.
     *
     * <p>Subjects and objects are placeholders until {@link #resolveTerms}, which is faster for several documents at
     * once. All scans until then must append to the same list.
     */
    public ParseResult scanDocument(
            SourceDocument document, JsonLdContexts contexts, ParseBudget budget, IntArrayList triples) {
        if (scanner == null) {
            scanner = new DocumentScanner(terms);
        }
        return scanner.scanDocument(document, contexts, budget, triples);
    }

    /** Works like {@link #scanDocument} on a {@link TripleBlock} that was written for this parser's predicates. */
    public void scanBlock(int urlTerm, byte[] block, IntArrayList triples) {
        int urlStart = dictionary.getOffset(urlTerm);
        TripleBlock.readTriples(
                block,
                dictionary.getArray(urlTerm),
                urlStart,
                urlStart + dictionary.getLength(urlTerm),
                terms,
                triples);
    }
}
