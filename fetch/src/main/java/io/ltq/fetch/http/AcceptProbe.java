package io.ltq.fetch.http;

import static io.ltq.fetch.FetchTimes.SURPLUS_IDLE_NANOS;
import static io.ltq.fetch.FetchTimes.TRANSIT_NANOS;

import java.util.LinkedHashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Closes a plain HTTP/1.1 pool's idle connections while its server accepts no new one. An unanswered first request may wait in the
 * accept queue or at a slow pod, and a {@link ReadProbe} distinguishes the two. The probe is behind the waiting connections of
 * all clients, so it outlasts the pool's own. See journal/bugs/idle-connections-starve-server.md.
 *
 * <p>Times are on the running clock. Confined to its event loop.
 */
final class AcceptProbe {
    /** The first request of a connection. */
    static final class Entry {
        private final long sentNanos;

        /** Until when the request may have waited for the server to accept its connection. */
        long queuedUntilNanos;

        private Entry(long sentNanos) {
            this.sentNanos = sentNanos;
        }
    }

    private final OriginPool pool;

    /** Oldest first. The response to a later entry removes no other, since a burst is not accepted in the order of its requests. */
    private final Set<Entry> entries = new LinkedHashSet<>();

    private @Nullable ReadProbe probe;
    private long startNanos;

    AcceptProbe(OriginPool pool) {
        this.pool = pool;
    }

    Entry addEntry(long sentNanos) {
        Entry entry = new Entry(sentNanos);
        entries.add(entry);
        pool.client.backlogMonitor.monitorPool(pool);
        return entry;
    }

    void removeEntry(Entry entry) {
        entries.remove(entry);
    }

    boolean needsReview() {
        return probe != null || !entries.isEmpty();
    }

    void reviewConnections(long nowNanos) {
        if (probe == null) {
            if (entries.isEmpty() || nowNanos - entries.iterator().next().sentNanos < SURPLUS_IDLE_NANOS) {
                return;
            }
            probe = new ReadProbe(pool.client, pool.endpoint);
            startNanos = nowNanos;
        }
        if (probe.hasRoundTripSince(startNanos)) {
            entries.removeIf(entry -> entry.sentNanos <= startNanos);
            probe = null;
            return;
        }
        ReadProbe pendingProbe = probe;
        pendingProbe.continueProbing(nowNanos);
        if (pool.getEstablishedCount() == 0) {
            // The reservation of the probe's connection has closed the pool's last.
            pendingProbe.cancelProbe();
        } else if (isOverdue(pendingProbe) && pool.hasIdleConnections()) {
            entries.forEach(entry -> entry.queuedUntilNanos = nowNanos);
            pool.closeIdleConnections(SURPLUS_IDLE_NANOS, nowNanos);
        }
    }

    void cancelProbe() {
        if (probe != null) {
            probe.cancelProbe();
            probe = null;
        }
    }

    /** The handshake needs only the server's kernel, so its duration is the path's share of the wait for a reply. */
    private boolean isOverdue(ReadProbe pendingProbe) {
        long connectedNanos = pendingProbe.getConnectedNanos();
        return connectedNanos >= 0
                && pool.client.clock.getDrainedNanos() - connectedNanos
                        >= 2 * (TRANSIT_NANOS + connectedNanos - startNanos);
    }
}
