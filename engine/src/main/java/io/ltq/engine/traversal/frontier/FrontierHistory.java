package io.ltq.engine.traversal.frontier;

import io.ltq.engine.traversal.graph.Document;
import io.ltq.engine.traversal.graph.DocumentTable;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/** A FIFO queue of documents that retains the polled ones, and records which of their requests are closed. */
final class FrontierHistory {
    private final DocumentTable documents;
    private final IntArrayList documentIndexes = new IntArrayList();
    private final BitSet closedDocumentIndexes = new BitSet();
    private int polledCount;

    FrontierHistory(DocumentTable documents) {
        this.documents = documents;
    }

    void addDocument(Document document) {
        documentIndexes.add(document.getIndex());
    }

    @Nullable
    Document pollDocument() {
        return polledCount < documentIndexes.size() ? getDocument(polledCount++) : null;
    }

    void closeRequest(Document document) {
        closedDocumentIndexes.set(document.getIndex());
    }

    int getDocumentCount() {
        return documentIndexes.size();
    }

    Document getDocument(int position) {
        return documents.getDocument(documentIndexes.getInt(position));
    }

    boolean isQueued(int position) {
        return position >= polledCount;
    }

    boolean isClosed(Document document) {
        return closedDocumentIndexes.get(document.getIndex());
    }
}
