package io.ltq.engine.traversal.demand;

import io.ltq.engine.traversal.graph.Document;
import io.ltq.engine.traversal.graph.DocumentTable;
import io.ltq.engine.traversal.graph.LinkGate;
import java.util.BitSet;

/**
 * Counts the documents of a table that have no outcome: those that were certain to be demanded when they were added,
 * and the provisional ones. Confined to the query's thread.
 */
final class OpenDocuments {
    private final DocumentTable documents;
    private final LinkGate gate;
    private final BitSet openIndexes = new BitSet();
    private final BitSet certainIndexes = new BitSet();
    private int countedSize;
    private int certainCount;
    private int provisionalCount;
    private boolean hasReadProvisional;

    OpenDocuments(DocumentTable documents, LinkGate gate) {
        this.documents = documents;
        this.gate = gate;
    }

    /** Counts the documents that the table has gained. */
    void addNewDocuments() {
        for (; countedSize < documents.getSize(); countedSize++) {
            Document document = documents.getDocument(countedSize);
            if (!document.isSettled()) {
                openIndexes.set(countedSize);
                certainIndexes.set(countedSize, gate.isDemanded(document.getUrlTerm()));
                changeCount(countedSize, 1);
            }
        }
    }

    void onDocumentSettled(Document document) {
        if (openIndexes.get(document.getIndex())) {
            openIndexes.clear(document.getIndex());
            changeCount(document.getIndex(), -1);
            hasReadProvisional |= document.isRead() && !certainIndexes.get(document.getIndex());
        }
    }

    int getCertainCount() {
        return certainCount;
    }

    int getProvisionalCount() {
        return provisionalCount;
    }

    boolean hasReadProvisional() {
        return hasReadProvisional;
    }

    boolean containsAny(BitSet documentIndexes) {
        return openIndexes.intersects(documentIndexes);
    }

    private void changeCount(int index, int delta) {
        if (certainIndexes.get(index)) {
            certainCount += delta;
        } else {
            provisionalCount += delta;
        }
    }
}
