package io.ltq.cluster;

/**
 * One run of a node process.
 *
 * @param incarnation differs for every start of the node {@code nodeId}
 * @param peerPort carries fetch requests and results between nodes
 * @param forwardPort serves API calls that another node forwards
 * @param url the base URL of the public API
 */
public record Member(String nodeId, long incarnation, String host, int peerPort, int forwardPort, String url) {}
