package io.ltq.server.admission;

/**
 * The state of the connection pools toward pod servers.
 *
 * @param hasWidespreadBacklog whether this node's requests wait for connections at most providers
 * @param delayedQueryCount this node's queries that are past their timeout and have waited for a connection at any owner
 */
public record PoolLoad(boolean hasWidespreadBacklog, int delayedQueryCount) {}
