package io.ltq.cluster;

import org.jspecify.annotations.Nullable;

/**
 * One run of a node process.
 *
 * @param incarnation differs for every start of the node {@code nodeId}
 * @param peerPort carries fetch requests and results between nodes
 * @param forwardPort serves API calls that another node forwards
 * @param url the base URL of the public API
 * @param zone the availability zone, whose members may all fail at once; null if the node has no {@code --zone}
 */
public record Member(
        String nodeId,
        long incarnation,
        String host,
        int peerPort,
        int forwardPort,
        String url,
        @Nullable String zone) {
    /** Creates a member without a zone. */
    public Member(String nodeId, long incarnation, String host, int peerPort, int forwardPort, String url) {
        this(nodeId, incarnation, host, peerPort, forwardPort, url, null);
    }
}
