package io.ltq.engine.traversal.refresh;

import io.ltq.api.QueryRequest;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What one executor of a query reuses, retains and prefetches.
 *
 * @param retained receives the query's documents; null if it retains none
 */
public record RefreshPlan(
        QueryRequest request,
        long acceptedAtMillis,
        List<String> prefetch,
        @Nullable PreviousQuery previous,
        @Nullable RetainedDocuments retained) {
    /** Returns whether the query's requests can go straight to its fetch session. */
    public boolean isEmpty() {
        return retained == null && !altersRequests();
    }

    boolean altersRequests() {
        return previous != null || !prefetch.isEmpty() || !request.changed().isEmpty() || request.isBatch();
    }
}
