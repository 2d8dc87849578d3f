package io.ltq.engine.traversal.refresh;

import io.ltq.engine.spi.FetchResult;
import io.ltq.engine.traversal.graph.DocumentOutcome;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The documents that one query retains for later ones. A document is charged to the {@link RetentionBudget} when it
 * arrives, and visible once it has its manifest entry. Thread-safe: all state is guarded by the budget's lock.
 */
public final class RetainedDocuments {
    private final RetentionBudget budget;
    private final String user;
    private Map<String, RetainedDocument> stagedByUrl = new HashMap<>();
    private Map<String, RetainedDocument> documentsByUrl = new HashMap<>();
    private long byteCount;
    private boolean isClosed;

    RetainedDocuments(RetentionBudget budget, String user) {
        this.budget = budget;
        this.user = user;
    }

    /** Drops all documents, and retains no later one. */
    public void releaseDocuments() {
        synchronized (budget) {
            isClosed = true;
            stagedByUrl = new HashMap<>();
            documentsByUrl = new HashMap<>();
            budget.removeDocuments(this, byteCount);
            byteCount = 0;
        }
    }

    /** Returns the URLs of the documents with a body so far. */
    public List<String> listReadUrls() {
        synchronized (budget) {
            return documentsByUrl.entrySet().stream()
                    .filter(entry -> entry.getValue().result() instanceof FetchResult.Fetched)
                    .map(Map.Entry::getKey)
                    .toList();
        }
    }

    /** Holds {@code document} until {@link #settleDocument}, if the budget has room. */
    void stageDocument(String url, RetainedDocument document) {
        long documentBytes = RetainedDocument.measureResult(url, document.result());
        synchronized (budget) {
            RetainedDocument replaced = stagedByUrl.remove(url);
            if (replaced != null) {
                dropDocument(url, replaced);
            }
            if (!isClosed && budget.tryReserveBytes(this, documentBytes)) {
                byteCount += documentBytes;
                stagedByUrl.put(url, document);
            }
        }
    }

    /**
     * Makes the staged document at {@code url}, if any, visible. It is dropped instead if it contradicts {@code outcome},
     * as does a body that failed to parse, or an anonymous copy.
     */
    void settleDocument(String url, DocumentOutcome outcome) {
        synchronized (budget) {
            RetainedDocument document = stagedByUrl.remove(url);
            if (document != null && (document.result() instanceof FetchResult.Missed) == (outcome.reason() != null)) {
                documentsByUrl.put(url, document);
            } else if (document != null) {
                dropDocument(url, document);
            }
        }
    }

    /** Drops the staged documents, and stages no later one. */
    void finishStaging() {
        synchronized (budget) {
            isClosed = true;
            stagedByUrl.forEach(this::dropDocument);
            stagedByUrl = new HashMap<>();
        }
    }

    @Nullable
    RetainedDocument findDocument(String url) {
        synchronized (budget) {
            return documentsByUrl.get(url);
        }
    }

    String getUser() {
        return user;
    }

    /** Requires the budget's lock. */
    long getByteCount() {
        return byteCount;
    }

    private void dropDocument(String url, RetainedDocument document) {
        long documentBytes = RetainedDocument.measureResult(url, document.result());
        byteCount -= documentBytes;
        budget.changeUsage(this, -documentBytes);
    }
}
