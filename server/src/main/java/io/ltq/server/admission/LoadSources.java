package io.ltq.server.admission;

import io.ltq.cluster.Member;
import io.ltq.cluster.peer.transport.PeerLoad;
import java.util.Map;
import java.util.function.DoubleSupplier;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * What admission samples from the other parts of a node.
 *
 * @param memoryUtilization the used share of the memory for running queries
 * @param queuedRequestCount the requests that wait at this node because their owners hold too many
 */
public record LoadSources(
        DoubleSupplier memoryUtilization,
        Supplier<Map<Member, PeerLoad>> peerLoads,
        LongSupplier queuedRequestCount,
        Supplier<PoolLoad> poolLoad) {}
