package io.ltq.engine.traversal.graph;

import java.util.ArrayDeque;
import java.util.Queue;

/** Passes the triples of queued documents to a consumer, a bounded number at a time. */
public final class TripleQueue {
    /** Receives the subject, predicate and object that start at {@code offset} of {@code triples}. */
    @FunctionalInterface
    public interface TripleConsumer {
        void acceptTriple(int[] triples, int offset, int documentIndex);
    }

    private final Queue<Document> documents = new ArrayDeque<>();
    private final TripleConsumer consumer;

    /** The number of consumed terms of the first document. */
    private int consumedTermCount;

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
        while (count < maxCount && !documents.isEmpty()) {
            Document document = documents.element();
            int[] triples = document.getContent();
            int end = document.getTriplesEnd();
            int offset = document.getTriplesStart() + consumedTermCount;
            for (; count < maxCount && offset < end; count++, offset += 3) {
                consumer.acceptTriple(triples, offset, document.getIndex());
            }
            consumedTermCount = offset - document.getTriplesStart();
            if (offset == end) {
                documents.remove();
                consumedTermCount = 0;
            }
        }
        return count;
    }
}
