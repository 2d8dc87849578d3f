package io.ltq.server.admission;

import io.ltq.api.QueryRequest;

/**
 * What admission knows about a query before it is compiled.
 *
 * @param user the unit of fairness
 */
public record Submission(
        String user, int templateHash, int maxDocuments, int timeoutMs, int prefetchCount, boolean isBatch) {
    /** Describes an interactive query that prefetches nothing. */
    Submission(String user, int templateHash, int maxDocuments, int timeoutMs) {
        this(user, templateHash, maxDocuments, timeoutMs, 0, false);
    }

    public static Submission of(String user, QueryRequest request) {
        return new Submission(
                user,
                QueryTemplate.computeHash(request),
                request.maxDocuments(),
                request.timeoutMs(),
                request.prefetch().size(),
                request.isBatch());
    }
}
