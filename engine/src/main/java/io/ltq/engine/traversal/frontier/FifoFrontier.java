package io.ltq.engine.traversal.frontier;

import io.ltq.engine.traversal.graph.Document;
import java.util.ArrayDeque;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/** Requests documents in discovery order, as soon as they are found. */
public final class FifoFrontier extends Frontier {
    private final Queue<Document> queue = new ArrayDeque<>();

    public FifoFrontier(int maxDocuments) {
        super(maxDocuments);
    }

    @Override
    public void addDocument(Document document) {
        queue.add(document);
    }

    @Override
    @Nullable
    Document pollDocument() {
        return queue.poll();
    }
}
