package io.ltq.engine.record;

import io.ltq.api.QueryEvent;
import io.ltq.api.QueryRequest;
import io.ltq.api.RdfTerm;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What is logged before a query is accepted.
 *
 * @param request the request without its credential
 * @param hasPodCredential whether the request had a {@code podCredential}, which a resume must bring again
 * @param acceptedAtMillis the wall-clock time of acceptance, and the value of NOW() on every executor
 * @param planDescription the compiled rule and the operators, as text
 * @param reuseScope see {@code Caller}; null if no later query may name this one as {@code previous}
 */
public record QueryHeader(
        @Nullable String user,
        QueryRequest request,
        boolean hasPodCredential,
        QueryEvent.Accepted accepted,
        long acceptedAtMillis,
        String planDescription,
        @Nullable String reuseScope) {
    /** Starts each owner that is the hash of a pod credential. */
    public static final String CREDENTIAL_PREFIX = "credential ";

    /** Separates such owners if a call has brought several credentials. */
    public static final String OWNER_SEPARATOR = ",";

    public QueryHeader {
        request = request.withoutCredential();
    }

    /**
     * Format 1 logged no owner for a {@code podCredential}, and the id alone granted access to such a query. The owner of a
     * DPoP credential has the hashes of its key, user and token. Version 0.2.0 logged only the first, and a caller whose
     * token is verified omits the last. If either side has several credentials, one match suffices.
     */
    public boolean isOwnedBy(@Nullable String owner) {
        if (user == null) {
            return owner == null || hasPodCredential;
        }
        if (owner == null || !owner.startsWith(CREDENTIAL_PREFIX) || !user.startsWith(CREDENTIAL_PREFIX)) {
            return user.equals(owner);
        }
        for (String logged : user.split(OWNER_SEPARATOR, -1)) {
            for (String claimed : owner.split(OWNER_SEPARATOR, -1)) {
                if (claimed.equals(logged) || claimed.startsWith(logged + " ") || logged.startsWith(claimed + " ")) {
                    return true;
                }
            }
        }
        return false;
    }

    public boolean hasReuseScope(@Nullable String scope) {
        return reuseScope != null && reuseScope.equals(scope);
    }

    /** Counts the characters of the parts whose size the user controls. */
    public long countCharacters() {
        Stream<String> parameters = Stream.ofNullable(request.parameters())
                .flatMap(terms -> terms.values().stream())
                .map(RdfTerm::toString);
        Stream<String> lists = Stream.of(
                        request.seeds(),
                        request.prefetch(),
                        request.changed(),
                        accepted.seeds(),
                        accepted.reachability().within())
                .filter(Objects::nonNull)
                .flatMap(List::stream);
        return Stream.of(Stream.of(request.query(), planDescription), parameters, lists)
                .flatMapToLong(texts -> texts.mapToLong(String::length))
                .sum();
    }
}
