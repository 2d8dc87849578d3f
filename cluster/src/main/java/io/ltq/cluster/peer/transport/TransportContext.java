package io.ltq.cluster.peer.transport;

import io.ltq.cluster.membership.Membership;
import io.ltq.engine.spi.TimeSource;
import java.util.function.Supplier;

/**
 * What all connections of a node share.
 *
 * @param loadSupplier returns this node's load report, which is opaque to the transport; called on any thread
 */
public record TransportContext(
        Membership membership, Supplier<byte[]> loadSupplier, PeerCounters counters, TimeSource time) {}
