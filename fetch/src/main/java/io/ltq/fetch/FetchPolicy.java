package io.ltq.fetch;

import java.util.List;

/**
 * The settings on which all nodes of a cluster must agree.
 *
 * @param podPatterns URL prefixes in which each value of {@code *} is one pod
 * @param allowedOrigins origins that may be fetched although they use plain HTTP or a non-public address
 * @param bearerOrigins the only origins to which a bearer token may be sent
 * @param http2Origins plain HTTP origins that speak HTTP/2 with prior knowledge
 * @param allowedOriginsOnly whether every origin outside {@code allowedOrigins} is blocked, before any DNS lookup
 */
public record FetchPolicy(
        List<String> podPatterns,
        List<String> allowedOrigins,
        List<String> bearerOrigins,
        List<String> http2Origins,
        boolean allowedOriginsOnly) {}
