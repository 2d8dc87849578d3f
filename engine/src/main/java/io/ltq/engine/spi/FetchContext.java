package io.ltq.engine.spi;

import io.ltq.api.PodCredential;
import io.ltq.engine.rdf.PredicateSet;
import org.jspecify.annotations.Nullable;

/**
 * What all requests of one query share. Times are on this process's monotonic clock.
 *
 * @param user the unit of fairness at a pod; an anonymous query has a value of its own
 * @param credential null for an anonymous query
 * @param acceptedAtNanos a response whose request was sent after this time is fresh enough whatever its headers say
 * @param deadlineNanos when the query expects to stop waiting; a hint for shedding, never a reason to drop a request
 * @param predicates the only predicates that the query uses; null if it needs whole bodies
 */
public record FetchContext(
        String user,
        @Nullable PodCredential credential,
        long acceptedAtNanos,
        long deadlineNanos,
        int fetchTimeoutMs,
        int maxAgeSeconds,
        @Nullable PredicateSet predicates) {
    /** Creates the context of a query that needs whole bodies. */
    public FetchContext(
            String user,
            @Nullable PodCredential credential,
            long acceptedAtNanos,
            long deadlineNanos,
            int fetchTimeoutMs,
            int maxAgeSeconds) {
        this(user, credential, acceptedAtNanos, deadlineNanos, fetchTimeoutMs, maxAgeSeconds, null);
    }

    public FetchContext withPredicates(@Nullable PredicateSet newPredicates) {
        return new FetchContext(
                user, credential, acceptedAtNanos, deadlineNanos, fetchTimeoutMs, maxAgeSeconds, newPredicates);
    }
}
