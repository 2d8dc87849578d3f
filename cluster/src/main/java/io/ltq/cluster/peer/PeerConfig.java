package io.ltq.cluster.peer;

import io.ltq.cluster.ClusterCertificates;
import org.jspecify.annotations.Nullable;

/**
 * The settings of a node's peer port.
 *
 * @param certificates null for plain text, which is allowed on loopback only
 * @param maxCacheBytes a bound on each cache of other nodes' results: hot documents and large bodies
 */
public record PeerConfig(
        String bindHost, int port, @Nullable ClusterCertificates certificates, long maxCacheBytes) {}
