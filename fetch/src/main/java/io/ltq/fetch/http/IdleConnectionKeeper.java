package io.ltq.fetch.http;

import static io.ltq.fetch.FetchTimes.HTTP1_IDLE_TIMEOUT_NANOS;
import static io.ltq.fetch.FetchTimes.SURPLUS_IDLE_NANOS;

import io.ltq.fetch.SendAuthority;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether one pool may keep its idle HTTP/1.1 connections. Each may occupy one of the server's workers, for which another
 * pool or node waits. A server that accepts a new connection has no such queue. See journal/idle-connections.md.
 *
 * <p>Invariant: a connection outlasts the idle timeout only while the server has accepted another within that time. For a pool's
 * last connection it suffices that the server has accepted any later one, so the client that takes the last worker releases it.
 *
 * <p>Times are on the running clock. Confined to its event loop.
 */
final class IdleConnectionKeeper {
    /** Leaves half of the idle timeout for the handshake. */
    private static final long PROBE_INTERVAL_NANOS = HTTP1_IDLE_TIMEOUT_NANOS / 2;

    private final OriginPool pool;
    private @Nullable ReadProbe probe;
    private long probeStartNanos;

    /** When the server last accepted a connection or probe of the pool. */
    private long lastAcceptNanos;

    IdleConnectionKeeper(OriginPool pool) {
        this.pool = pool;
    }

    /** Records that the server's process has accepted {@code connection}. */
    void recordAccept(Http1Connection connection, long nowNanos) {
        lastAcceptNanos = nowNanos;
        pool.client.newestByAddress.put(connection.address, connection);
    }

    /** Returns whether the server is not known to have had a free worker since it accepted {@code connection}. */
    boolean isNewest(Http1Connection connection) {
        return connection.equals(pool.client.newestByAddress.get(connection.address));
    }

    /** Probes if that is due. Returns whether to close {@code oldest}, which is idle for the longest of {@code idleCount}. */
    boolean reviewConnection(Http1Connection oldest, int idleCount, long nowNanos) {
        if (probe != null && probe.hasRoundTripSince(probeStartNanos)) {
            if (lastAcceptNanos <= probeStartNanos) {
                pool.client.newestByAddress.remove(oldest.address, oldest);
            }
            probe = null;
            lastAcceptNanos = nowNanos;
        } else if (nowNanos - probeStartNanos >= HTTP1_IDLE_TIMEOUT_NANOS) {
            cancelProbe();
        }
        long idleNanos = nowNanos - oldest.idleSinceNanos;
        boolean isLast = pool.getEstablishedCount() == 1;
        if (isLast && !isNewest(oldest)) {
            return false;
        }
        long unverifiedNanos = isLast ? idleNanos : Math.min(idleNanos, nowNanos - lastAcceptNanos);
        if (unverifiedNanos >= HTTP1_IDLE_TIMEOUT_NANOS) {
            cancelProbe();
            return true;
        }
        if (probe == null
                && unverifiedNanos >= PROBE_INTERVAL_NANOS
                && (isLast || isWorthProbing(idleCount, idleNanos))) {
            probeStartNanos = nowNanos;
            probe = new ReadProbe(pool.client, pool.endpoint);
            probe.continueProbing(nowNanos);
        }
        return false;
    }

    void cancelProbe() {
        if (probe != null) {
            probe.cancelProbe();
            probe = null;
        }
    }

    /** Probes cost fewer handshakes than they can save, and the connections of a single pod get none. */
    private static boolean isWorthProbing(int idleCount, long idleNanos) {
        return idleCount > SendAuthority.POD_PERMIT_COUNT && idleNanos < idleCount * SURPLUS_IDLE_NANOS;
    }
}
