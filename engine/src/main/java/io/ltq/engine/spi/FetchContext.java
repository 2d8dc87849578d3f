package io.ltq.engine.spi;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.ltq.api.PodCredential;
import io.ltq.engine.rdf.PredicateSet;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * What all requests of one query share. Times are on this process's monotonic clock.
 *
 * @param user the unit of fairness at a pod; an anonymous query has a value of its own
 * @param credential null for an anonymous query
 * @param acceptedAtNanos a response whose request was sent after this time is fresh enough whatever its headers say
 * @param deadlineNanos when the query expects to stop waiting; a hint for shedding, never a reason to drop a request
 * @param predicates the only predicates that the query uses; null if it needs whole bodies
 * @param queryHash a hash of the query id, by which a fetcher recognizes the query after a takeover
 * @param representation describes all requests of a session for an issuer. That of a query is {@link Representation#RDF},
 *     and no URL can make it request an issuer's response
 */
public record FetchContext(
        String user,
        @Nullable PodCredential credential,
        long acceptedAtNanos,
        long deadlineNanos,
        int fetchTimeoutMs,
        int maxAgeSeconds,
        @Nullable PredicateSet predicates,
        long queryHash,
        CacheUse cacheUse,
        Representation representation) {
    /** Which responses to other requests may serve the session, within {@link #maxAgeSeconds}. */
    public enum CacheUse {
        ALL,
        /** From before the query's acceptance only documents, since no other result says how old it is. */
        DOCUMENTS,
        /** Only those to requests with {@code Cache-Control: no-cache}. */
        NONE
    }

    /** The {@link #queryHash} of a session that no other continues. */
    public static final long NO_QUERY_HASH = 0;

    /** Creates the context of a query that needs whole bodies. */
    public FetchContext(
            String user,
            @Nullable PodCredential credential,
            long acceptedAtNanos,
            long deadlineNanos,
            int fetchTimeoutMs,
            int maxAgeSeconds) {
        this(
                user,
                credential,
                acceptedAtNanos,
                deadlineNanos,
                fetchTimeoutMs,
                maxAgeSeconds,
                null,
                NO_QUERY_HASH,
                CacheUse.ALL,
                Representation.RDF);
    }

    public FetchContext withPredicates(@Nullable PredicateSet newPredicates) {
        return new FetchContext(
                user,
                credential,
                acceptedAtNanos,
                deadlineNanos,
                fetchTimeoutMs,
                maxAgeSeconds,
                newPredicates,
                queryHash,
                cacheUse,
                representation);
    }

    public FetchContext withCredential(PodCredential newCredential) {
        return new FetchContext(
                user,
                newCredential,
                acceptedAtNanos,
                deadlineNanos,
                fetchTimeoutMs,
                maxAgeSeconds,
                predicates,
                queryHash,
                cacheUse,
                representation);
    }

    public FetchContext withAcceptedAtNanos(long newAcceptedAtNanos) {
        return new FetchContext(
                user,
                credential,
                newAcceptedAtNanos,
                deadlineNanos,
                fetchTimeoutMs,
                maxAgeSeconds,
                predicates,
                queryHash,
                cacheUse,
                representation);
    }

    public FetchContext withRepresentation(Representation newRepresentation) {
        return new FetchContext(
                user,
                credential,
                acceptedAtNanos,
                deadlineNanos,
                fetchTimeoutMs,
                maxAgeSeconds,
                predicates,
                queryHash,
                cacheUse,
                newRepresentation);
    }

    public boolean bypassesCaches() {
        return cacheUse == CacheUse.NONE;
    }

    public FetchContext withCacheUse(CacheUse newCacheUse) {
        return new FetchContext(
                user,
                credential,
                acceptedAtNanos,
                deadlineNanos,
                fetchTimeoutMs,
                maxAgeSeconds,
                predicates,
                queryHash,
                newCacheUse,
                representation);
    }

    /** Returns the context of a further session of the query, which only unconditional requests after acceptance serve. */
    public FetchContext withoutCaching() {
        return new FetchContext(
                user,
                credential,
                acceptedAtNanos,
                deadlineNanos,
                fetchTimeoutMs,
                0,
                predicates,
                NO_QUERY_HASH,
                CacheUse.NONE,
                representation);
    }

    public FetchContext withQueryId(String queryId) {
        long hash = UUID.nameUUIDFromBytes(queryId.getBytes(UTF_8)).getLeastSignificantBits();
        return new FetchContext(
                user,
                credential,
                acceptedAtNanos,
                deadlineNanos,
                fetchTimeoutMs,
                maxAgeSeconds,
                predicates,
                hash,
                cacheUse,
                representation);
    }
}
