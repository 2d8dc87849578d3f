package io.ltq.engine.record;

import io.ltq.api.QueryEvent;
import io.ltq.api.QueryRequest;
import org.jspecify.annotations.Nullable;

/**
 * What is logged before a query is accepted.
 *
 * @param request the request without its credential
 * @param hasPodCredential whether the request had a {@code podCredential}, which a resume must bring again
 * @param acceptedAtMillis the wall-clock time of acceptance, and the value of NOW() on every executor
 * @param planDescription the compiled rule and the operators, as text
 */
public record QueryHeader(
        @Nullable String user,
        QueryRequest request,
        boolean hasPodCredential,
        QueryEvent.Accepted accepted,
        long acceptedAtMillis,
        String planDescription) {
    public QueryHeader {
        request = request.withoutCredential();
    }
}
