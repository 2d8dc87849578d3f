package io.ltq.server.admission;

import io.ltq.api.QueryRequest;

/**
 * What admission knows about a query before it is compiled.
 *
 * @param user the unit of fairness
 */
public record Submission(String user, int templateHash, int maxDocuments, int timeoutMs) {
    public static Submission of(String user, QueryRequest request) {
        return new Submission(user, QueryTemplate.computeHash(request), request.maxDocuments(), request.timeoutMs());
    }
}
