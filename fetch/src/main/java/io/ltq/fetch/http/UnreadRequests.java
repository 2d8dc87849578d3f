package io.ltq.fetch.http;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.MINUTES;

import io.ltq.fetch.pod.OriginRules;
import java.util.ArrayDeque;

/**
 * One origin's requests whose connections this process has reset, and which the server's process may not have read yet. Its
 * kernel keeps received bytes readable after a reset, so a suspended or overloaded server can still pass them to their pods.
 *
 * <p>Invariant: each keeps its permit until the server has read something that was sent after it. A busy origin shows that
 * with its responses, and others get a {@link ReadProbe}. See journal/pod-permits.md.
 *
 * <p>Times are on the running clock. Confined to the client's event loop.
 */
final class UnreadRequests {
    private static final long REVIEW_INTERVAL_MS = 100;

    /** Bounds the memory and the probes for a server that never returns. */
    private static final long MAX_RETENTION_NANOS = MINUTES.toNanos(2);

    /**
     * A request that awaits evidence.
     *
     * @param evidenceStartNanos from when a request or probe that the server reads is evidence for this one
     */
    private record Entry(Transfer transfer, long resetNanos, long evidenceStartNanos) {}

    private final PodHttpClient client;
    private final OriginRules rules;
    private final ReadProbe probe;
    private final ArrayDeque<Entry> entries = new ArrayDeque<>();

    UnreadRequests(PodHttpClient client, OriginRules rules) {
        this.client = client;
        this.rules = rules;
        probe = new ReadProbe(client, rules);
        client.eventLoop.execute(this::reviewEntries);
    }

    void addTransfer(Transfer transfer, long evidenceStartNanos) {
        entries.add(new Entry(transfer, client.clock.getNanos(), evidenceStartNanos));
    }

    private void reviewEntries() {
        long nowNanos = client.clock.updateTime();
        entries.removeIf(entry -> tryReleaseEntry(entry, nowNanos));
        if (entries.isEmpty() || client.isClosed()) {
            probe.cancelProbe();
            client.removeUnreadRequests(rules);
            return;
        }
        client.eventLoop.schedule(this::reviewEntries, REVIEW_INTERVAL_MS, MILLISECONDS);
        probe.continueProbing(nowNanos);
        reportSilence(nowNanos);
    }

    private boolean tryReleaseEntry(Entry entry, long nowNanos) {
        if (probe.roundTrips.hasRoundTripSince(entry.evidenceStartNanos())) {
            entry.transfer().boundArrivalAfterReset(entry.resetNanos(), probe.roundTrips.getLastReceiptNanos());
            return true;
        }
        if (entry.transfer().connection.hasServerReadUntil(entry.evidenceStartNanos())
                || nowNanos - entry.resetNanos() >= MAX_RETENTION_NANOS) {
            entry.transfer().boundArrivalAfterReset(entry.resetNanos(), nowNanos);
            return true;
        }
        return false;
    }

    /** As for a timeout, silence does not count while this process may be cut off or responses are merely late. */
    private void reportSilence(long nowNanos) {
        OriginPool pool = entries.getLast().transfer().connection.pool;
        if (client.congestion.isCongested(nowNanos)
                || pool.opener.isPathCongested(nowNanos)
                || entries.stream().noneMatch(entry -> entry.transfer().exchange.isAuthorized())) {
            probe.restartSilence(nowNanos);
            return;
        }
        long silenceNanos = probe.getSilenceNanos(nowNanos);
        entries.forEach(entry -> entry.transfer().exchange.onUnread(silenceNanos));
    }
}
