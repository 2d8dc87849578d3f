package io.ltq.engine.traversal.loading;

import io.ltq.engine.rdf.DocumentParser;
import io.ltq.engine.rdf.ParseResult;
import io.ltq.engine.rdf.SourceDocument;
import io.ltq.engine.rdf.jsonld.JsonLdContexts;
import io.ltq.engine.traversal.graph.DocumentOutcome;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Parses small documents and interns the terms of several at once. Confined to the query's thread. */
final class BatchParser {
    /** A scanned document, whose triples end at index {@code triplesEnd} of the batch's. */
    private record Entry(int documentIndex, DocumentOutcome outcome, ParseResult result, int triplesEnd) {}

    private final DocumentParser parser;
    private final LoadListener listener;
    private final List<Entry> entries = new ArrayList<>();
    private final IntArrayList triples = new IntArrayList();
    private int byteCount;

    BatchParser(DocumentParser parser, LoadListener listener) {
        this.parser = parser;
        this.listener = listener;
    }

    /** Adds a document that has {@code outcome} unless it fails to parse. */
    void addDocument(int documentIndex, SourceDocument source, DocumentOutcome outcome) {
        ParseResult result = parser.scanDocument(source, JsonLdContexts.EMPTY, triples);
        entries.add(new Entry(documentIndex, outcome, result, triples.size()));
        byteCount += source.body().length;
    }

    /** Adds a document that its pod's owner has parsed. */
    void addBlock(int documentIndex, int urlTerm, byte[] block, DocumentOutcome outcome) {
        parser.scanBlock(urlTerm, block, triples);
        entries.add(new Entry(documentIndex, outcome, ParseResult.PARSED, triples.size()));
        byteCount += block.length;
    }

    /** Returns the size of the bodies in the current batch. */
    int getByteCount() {
        return byteCount;
    }

    /** Passes the batch's documents to the listener and starts an empty batch. */
    void finishBatch() {
        parser.resolveTerms(triples);
        int start = 0;
        for (Entry entry : entries) {
            if (entry.result() instanceof ParseResult.Parsed) {
                int[] documentTriples = Arrays.copyOfRange(triples.elements(), start, entry.triplesEnd());
                listener.onDocumentLoaded(entry.documentIndex(), entry.outcome(), documentTriples);
            } else {
                listener.onDocumentFailed(entry.documentIndex(), entry.result());
            }
            start = entry.triplesEnd();
        }
        entries.clear();
        triples.clear();
        byteCount = 0;
    }
}
