package io.ltq.engine.traversal.graph;

import java.util.ArrayDeque;
import java.util.Queue;

/** Passes the triples of queued documents to a consumer, a bounded number at a time. */
public final class TripleQueue {
    /** Receives the triple at {@code offset} of {@link Document#getContent}. */
    @FunctionalInterface
    public interface TripleConsumer {
        void acceptTriple(Document document, int offset);
    }

    private final Queue<Document> documents = new ArrayDeque<>();
    private final TripleConsumer consumer;
    private int offset;

    public TripleQueue(TripleConsumer consumer) {
        this.consumer = consumer;
    }

    public void addDocument(Document document) {
        if (document.hasTriples()) {
            documents.add(document);
        }
    }

    public boolean isEmpty() {
        return documents.isEmpty();
    }

    /** Consumes at most {@code maxCount} triples and returns their number. */
    public int drainTriples(int maxCount) {
        int count = 0;
        for (; count < maxCount && !documents.isEmpty(); count++) {
            Document document = documents.element();
            consumer.acceptTriple(document, document.triplesStart + offset);
            offset += 3;
            if (document.triplesStart + offset == document.triplesEnd) {
                documents.remove();
                offset = 0;
            }
        }
        return count;
    }
}
