package io.ltq.cluster.peer.transport;

/**
 * What this node knows about the load of another.
 *
 * @param report the payload of the peer's latest heartbeat, which is opaque to the transport
 * @param queueingDelayNanos how much longer than on an idle path the peer's recent batches took to be read here
 */
public record PeerLoad(byte[] report, long queueingDelayNanos) {}
