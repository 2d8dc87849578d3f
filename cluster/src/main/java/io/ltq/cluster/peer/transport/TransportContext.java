package io.ltq.cluster.peer.transport;

import io.ltq.cluster.ClusterTimes;
import io.ltq.cluster.membership.Membership;
import io.ltq.engine.spi.TimeSource;
import java.util.concurrent.Executor;
import java.util.function.Supplier;

/**
 * What all connections of a node share.
 *
 * @param loadSupplier returns this node's load report, which is opaque to the transport; called on any thread
 * @param backgroundExecutor runs the work that is too long for an event loop
 */
public record TransportContext(
        Membership membership,
        Supplier<byte[]> loadSupplier,
        PeerCounters counters,
        Executor backgroundExecutor,
        TimeSource time) {
    /** Returns the number of other members, and at least 1, so that a limit can be divided among them. */
    public int countPeers() {
        return Math.max(1, membership.getMembers().size() - 1);
    }

    /** Returns the time to the next tick. All ticks fall on multiples of their period, so that they share a wake-up. */
    long getTickDelayNanos() {
        long intervalNanos = ClusterTimes.TICK_INTERVAL.toNanos();
        return intervalNanos - Math.floorMod(time.getNanos(), intervalNanos);
    }
}
