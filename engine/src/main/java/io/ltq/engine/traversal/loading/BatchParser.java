package io.ltq.engine.traversal.loading;

import io.ltq.engine.rdf.DocumentParser;
import io.ltq.engine.rdf.ParseBudget;
import io.ltq.engine.rdf.ParseResult;
import io.ltq.engine.rdf.PredicateFilter;
import io.ltq.engine.rdf.SourceDocument;
import io.ltq.engine.rdf.TermDictionary;
import io.ltq.engine.rdf.jsonld.JsonLdContexts;
import io.ltq.engine.traversal.graph.DocumentOutcome;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Parses blocks and small bodies, and interns the terms of several at once. Confined to the query's thread. */
final class BatchParser {
    private static final int BYTES_PER_STEP = 32;
    private static final int MAX_BATCH_BYTES = 64 * 1024;

    /** A scanned document, whose triples end at index {@code triplesEnd} of the batch's. */
    private record Entry(int documentIndex, DocumentOutcome outcome, int triplesEnd) {}

    private record Block(int documentIndex, int urlTerm, byte[] bytes, DocumentOutcome outcome) {}

    private final TermDictionary dictionary;
    private final DocumentParser parser;
    private final LoadListener listener;
    private final List<Entry> entries = new ArrayList<>();
    private final List<Block> unscannedBlocks = new ArrayList<>();
    private final IntArrayList triples = new IntArrayList();
    private int byteCount;

    BatchParser(TermDictionary dictionary, PredicateFilter filter, LoadListener listener) {
        this.dictionary = dictionary;
        parser = new DocumentParser(dictionary, filter);
        this.listener = listener;
    }

    /** Adds a document if it parses within the budget of an event loop. */
    ParseResult addDocument(
            int documentIndex, SourceDocument source, JsonLdContexts contexts, DocumentOutcome outcome) {
        ParseResult result = parser.scanDocument(source, contexts, ParseBudget.EVENT_LOOP, triples);
        if (result instanceof ParseResult.Parsed) {
            entries.add(new Entry(documentIndex, outcome, triples.size()));
        }
        // A failure may have taken far longer than the body's size suggests, so it ends the batch.
        byteCount += result instanceof ParseResult.Parsed ? source.body().length : MAX_BATCH_BYTES;
        return result;
    }

    /** Adds a document that its pod's owner has parsed. */
    void addBlock(int documentIndex, int urlTerm, byte[] block, DocumentOutcome outcome) {
        unscannedBlocks.add(new Block(documentIndex, urlTerm, block, outcome));
        byteCount += block.length;
    }

    boolean isFull() {
        return byteCount >= MAX_BATCH_BYTES;
    }

    /** Passes the batch's documents to the listener, starts an empty batch and returns the cost in steps. */
    int finishBatch() {
        scanBlocks();
        parser.resolveTerms(triples);
        int start = 0;
        for (Entry entry : entries) {
            int[] documentTriples = Arrays.copyOfRange(triples.elements(), start, entry.triplesEnd());
            listener.onDocumentLoaded(entry.documentIndex(), entry.outcome(), documentTriples);
            start = entry.triplesEnd();
        }
        int stepCount = byteCount / BYTES_PER_STEP;
        entries.clear();
        triples.clear();
        byteCount = 0;
        return stepCount;
    }

    private void scanBlocks() {
        for (Block block : unscannedBlocks) {
            dictionary.prefetchTerm(block.urlTerm());
        }
        for (Block block : unscannedBlocks) {
            parser.scanBlock(block.urlTerm(), block.bytes(), triples);
            entries.add(new Entry(block.documentIndex(), block.outcome(), triples.size()));
        }
        unscannedBlocks.clear();
    }
}
