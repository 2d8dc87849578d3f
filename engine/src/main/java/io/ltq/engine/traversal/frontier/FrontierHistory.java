package io.ltq.engine.traversal.frontier;

import io.ltq.engine.traversal.graph.Document;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A FIFO queue of documents that retains the polled ones, and records which of their requests are closed. */
final class FrontierHistory {
    private final List<Document> documents = new ArrayList<>();
    private final BitSet closedDocumentIndexes = new BitSet();
    private int polledCount;

    void addDocument(Document document) {
        documents.add(document);
    }

    @Nullable
    Document pollDocument() {
        return polledCount < documents.size() ? documents.get(polledCount++) : null;
    }

    void closeRequest(Document document) {
        closedDocumentIndexes.set(document.getIndex());
    }

    int getDocumentCount() {
        return documents.size();
    }

    Document getDocument(int position) {
        return documents.get(position);
    }

    boolean isQueued(int position) {
        return position >= polledCount;
    }

    boolean isClosed(Document document) {
        return closedDocumentIndexes.get(document.getIndex());
    }
}
