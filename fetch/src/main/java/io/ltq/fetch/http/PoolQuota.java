package io.ltq.fetch.http;

import static io.ltq.fetch.FetchTimes.LATE_NANOS;

import io.ltq.fetch.RunningClock;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The {@link SendQuota} of an {@link OriginPool}: its {@link SendWindow}, less the unconfirmed requests of all its HTTP/2
 * connections. HTTP/1.1 has no confirmations, and so no quota. Neither has a silent server, because the timeouts of its requests
 * run only from their write.
 *
 * <p>Delays end at {@link RunningClock#getDrainedNanos}, so that this process's lateness does not count against the server. Times
 * are on the running clock. Confined to the pool's event loop.
 */
final class PoolQuota implements SendQuota {
    private final OriginPool pool;
    private final SendWindow window = new SendWindow();

    /** Includes every connection with an unconfirmed request. */
    private final List<Http2Evidence> connections = new ArrayList<>(1);

    private int unconfirmedCount;
    private long reviewedNanos;
    private boolean isSilent;
    private long backlogNanos;

    /** Since when {@link #backlogNanos} has been late. */
    private long lateSinceNanos;

    PoolQuota(OriginPool pool) {
        this.pool = pool;
    }

    @Override
    public int getFreeCount() {
        reviewConnections();
        return isSilent || !pool.isMultiplexed() || pool.getEstablishedCount() == 0
                ? Integer.MAX_VALUE
                : window.getSize() - unconfirmedCount - pool.queue.getAnyConnectionCount();
    }

    @Override
    public void recordBacklog(long waitNanos) {
        if (backlogNanos < LATE_NANOS) {
            lateSinceNanos = pool.client.clock.getNanos();
        }
        backlogNanos = waitNanos;
        window.setBacklogNanos(waitNanos);
    }

    /** Returns how many requests the pool may still write before its background requests must wait. */
    int getWritableCount() {
        reviewConnections();
        return (isSilent || !pool.isMultiplexed() ? SendWindow.MAX_SIZE : window.getSize()) - unconfirmedCount;
    }

    /** Returns for how long the wait for this quota has been late. */
    long getLateDurationNanos(long nowNanos) {
        return backlogNanos < LATE_NANOS ? 0 : nowNanos - lateSinceNanos;
    }

    void recordRequest(Http2Evidence connection) {
        unconfirmedCount++;
        if (!connection.isListedInQuota) {
            connection.isListedInQuota = true;
            connections.add(connection);
        }
    }

    void recordConfirmation(long sentNanos, long nowNanos) {
        unconfirmedCount--;
        window.recordRoundTrip(nowNanos - sentNanos);
        window.recordConfirmation(pool.client.clock.getDrainedNanos() - sentNanos);
    }

    void removeConnection(Http2Evidence connection, int remainingCount) {
        unconfirmedCount -= remainingCount;
        connections.remove(connection);
    }

    /** Sends PINGs if the window is full, since the responses that would confirm its requests may be slow. */
    void seekConfirmationsIfFull() {
        if (getWritableCount() <= 0) {
            List.copyOf(connections).forEach(Http2Evidence::seekConfirmations);
        }
    }

    /** Applies, once per tick, what has changed without a confirmation. */
    private void reviewConnections() {
        long drainedNanos = pool.client.clock.getDrainedNanos();
        if (drainedNanos == reviewedNanos) {
            return;
        }
        reviewedNanos = drainedNanos;
        connections.removeIf(connection -> {
            connection.isListedInQuota = connection.hasUnconfirmedRequest(Long.MAX_VALUE);
            return !connection.isListedInQuota;
        });
        Http2Evidence late = findConnection(drainedNanos - window.getTargetNanos());
        isSilent = drainedNanos - pool.evidence.getLastReceiptNanos() >= LATE_NANOS
                && findConnection(drainedNanos - LATE_NANOS) != null;
        // A few late requests are slow responses on a quiet connection.
        if (late != null && unconfirmedCount >= SendWindow.MIN_SIZE) {
            TcpState state = late.connection.readTcpState();
            window.setTcpRoundTripNanos(state == null ? 0 : state.getMaxRoundTripNanos());
            if (late.hasUnconfirmedRequest(drainedNanos - window.getTargetNanos())) {
                window.recordLateRequest(unconfirmedCount);
            }
        }
        if (unconfirmedCount >= window.getSize()) {
            // The scheduler may be the caller, which a failed write must not call back.
            pool.client.scheduleDispatch(pool, true);
        }
    }

    /** Returns a connection with an unconfirmed request from {@code sentByNanos} or before. */
    private @Nullable Http2Evidence findConnection(long sentByNanos) {
        for (Http2Evidence connection : connections) {
            if (connection.hasUnconfirmedRequest(sentByNanos)) {
                return connection;
            }
        }
        return null;
    }
}
