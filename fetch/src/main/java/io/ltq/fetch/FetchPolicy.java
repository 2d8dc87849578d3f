package io.ltq.fetch;

import static java.util.Objects.requireNonNullElse;

import java.util.List;

/**
 * The settings on which all nodes of a cluster must agree.
 *
 * @param podPatterns URL prefixes in which each value of {@code *} is one pod
 * @param allowedOrigins origins that may be fetched although they use plain HTTP or a non-public address
 * @param bearerOrigins the only origins to which a bearer token may be sent
 * @param http2Origins plain HTTP origins that speak HTTP/2 with prior knowledge
 * @param allowedOriginsOnly whether every origin outside {@code allowedOrigins} is blocked, before any DNS lookup
 * @param shardsPerOrigin if not 0, the pods of each origin that a pod pattern names have at most this many owners. A
 *     node then talks to few origins and sends far fewer packets. It is off by default because it balances nodes only
 *     if the named origins are about equally busy; turn it on for such origins from about 20 nodes. See
 *     journal/origin-affinity.md
 * @param uniformOrigins origins at which a public document is the same for every reader
 */
public record FetchPolicy(
        List<String> podPatterns,
        List<String> allowedOrigins,
        List<String> bearerOrigins,
        List<String> http2Origins,
        boolean allowedOriginsOnly,
        int shardsPerOrigin,
        List<String> uniformOrigins) {
    /** A policy that an earlier release stored has no {@code uniformOrigins}. */
    public FetchPolicy {
        uniformOrigins = requireNonNullElse(uniformOrigins, List.of());
    }

    /** Creates a policy without uniform origins. */
    public FetchPolicy(
            List<String> podPatterns,
            List<String> allowedOrigins,
            List<String> bearerOrigins,
            List<String> http2Origins,
            boolean allowedOriginsOnly,
            int shardsPerOrigin) {
        this(podPatterns, allowedOrigins, bearerOrigins, http2Origins, allowedOriginsOnly, shardsPerOrigin, List.of());
    }

    /** Creates a policy under which all nodes share every origin's pods. */
    public FetchPolicy(
            List<String> podPatterns,
            List<String> allowedOrigins,
            List<String> bearerOrigins,
            List<String> http2Origins,
            boolean allowedOriginsOnly) {
        this(podPatterns, allowedOrigins, bearerOrigins, http2Origins, allowedOriginsOnly, 0);
    }

    public FetchPolicy withUniformOrigins(List<String> origins) {
        return new FetchPolicy(
                podPatterns, allowedOrigins, bearerOrigins, http2Origins, allowedOriginsOnly, shardsPerOrigin, origins);
    }

    /** Returns whether every URL has the same pod and shard under {@code other}. */
    public boolean hasSameShards(FetchPolicy other) {
        return podPatterns.equals(other.podPatterns) && shardsPerOrigin == other.shardsPerOrigin;
    }
}
