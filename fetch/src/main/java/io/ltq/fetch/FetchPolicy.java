package io.ltq.fetch;

import static java.util.Objects.requireNonNullElse;

import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * The settings on which all nodes of a cluster must agree.
 *
 * @param podPatterns URL prefixes in which each value of {@code *} is one pod
 * @param allowedOrigins origins that may be fetched although they use plain HTTP or a non-public address
 * @param bearerOrigins the only origins to which a bearer token may be sent
 * @param http2Origins plain HTTP origins that speak HTTP/2 with prior knowledge
 * @param allowedOriginsOnly whether every origin outside {@code allowedOrigins} is blocked, before any DNS lookup
 * @param uniformOrigins origins at which a public document is the same for every reader
 * @param issuers the OpenID issuers whose tokens a cluster accepts; {@code *} for any that the token's WebID names
 */
public record FetchPolicy(
        List<String> podPatterns,
        List<String> allowedOrigins,
        List<String> bearerOrigins,
        List<String> http2Origins,
        boolean allowedOriginsOnly,
        List<String> uniformOrigins,
        List<String> issuers) {
    /** A policy that an earlier release stored has no {@code uniformOrigins}. */
    public FetchPolicy {
        uniformOrigins = requireNonNullElse(uniformOrigins, List.of());
    }

    /** Creates a policy without uniform origins or issuers. */
    public FetchPolicy(
            List<String> podPatterns,
            List<String> allowedOrigins,
            List<String> bearerOrigins,
            List<String> http2Origins,
            boolean allowedOriginsOnly) {
        this(podPatterns, allowedOrigins, bearerOrigins, http2Origins, allowedOriginsOnly, List.of(), List.of());
    }

    /** Returns whether {@code other} has the same values in any order. */
    public boolean isEquivalentTo(FetchPolicy other) {
        return allowedOriginsOnly == other.allowedOriginsOnly && listValueSets().equals(other.listValueSets());
    }

    private List<Set<String>> listValueSets() {
        return Stream.of(podPatterns, allowedOrigins, bearerOrigins, http2Origins, uniformOrigins, issuers)
                .map(values -> values == null ? null : Set.copyOf(values))
                .toList();
    }

    public FetchPolicy withUniformOrigins(List<String> origins) {
        return new FetchPolicy(
                podPatterns, allowedOrigins, bearerOrigins, http2Origins, allowedOriginsOnly, origins, issuers);
    }

    public FetchPolicy withIssuers(List<String> newIssuers) {
        return new FetchPolicy(
                podPatterns,
                allowedOrigins,
                bearerOrigins,
                http2Origins,
                allowedOriginsOnly,
                uniformOrigins,
                List.copyOf(newIssuers));
    }
}
