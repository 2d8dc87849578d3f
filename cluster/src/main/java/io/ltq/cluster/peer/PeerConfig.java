package io.ltq.cluster.peer;

import io.ltq.cluster.ClusterCertificates;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * The settings of a node's peer port.
 *
 * @param certificates null for plain text, which is allowed on loopback only
 * @param maxFlushInterval the longest time for which a message waits to share a packet with others
 * @param maxCacheBytes a bound on each cache of other nodes' results: hot documents and large bodies
 */
public record PeerConfig(
        String bindHost,
        int port,
        @Nullable ClusterCertificates certificates,
        Duration maxFlushInterval,
        long maxCacheBytes) {
    public static final Duration DEFAULT_MAX_FLUSH_INTERVAL = Duration.ofMillis(30);

    private static final int FLUSH_INTERVAL_LIMIT_MS = 100;

    public PeerConfig {
        if (maxFlushInterval.isNegative() || maxFlushInterval.toMillis() > FLUSH_INTERVAL_LIMIT_MS) {
            throw new IllegalArgumentException("the peer flush interval must be in [0, " + FLUSH_INTERVAL_LIMIT_MS
                    + "] ms, got " + maxFlushInterval.toMillis());
        }
    }
}
