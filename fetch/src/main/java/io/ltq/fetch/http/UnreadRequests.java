package io.ltq.fetch.http;

import static io.ltq.fetch.SendAuthority.MAX_SERVER_PAUSE_NANOS;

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

    /**
     * A request that awaits evidence.
     *
     * @param evidenceStartNanos from when a request or probe that the server reads is evidence for this one
     */
    private record Entry(SentRequest request, long resetNanos, long evidenceStartNanos) {}

    final ReadProbe probe;
    final Endpoint endpoint;
    private final PodHttpClient client;

    private final ArrayDeque<Entry> entries = new ArrayDeque<>();

    UnreadRequests(PodHttpClient client, Endpoint endpoint) {
        this.client = client;
        this.endpoint = endpoint;
        probe = new ReadProbe(client, endpoint);
    }

    void addRequest(SentRequest request, long evidenceStartNanos) {
        entries.add(new Entry(request, client.clock.getNanos(), evidenceStartNanos));
    }

    /** Returns whether any request still awaits evidence. */
    boolean reviewEntries(long nowNanos) {
        entries.removeIf(entry -> tryReleaseEntry(entry, nowNanos));
        if (entries.isEmpty()) {
            probe.cancelProbe();
            return false;
        }
        probe.continueProbing(nowNanos);
        reportSilence(nowNanos);
        return true;
    }

    private boolean tryReleaseEntry(Entry entry, long nowNanos) {
        if (probe.hasRoundTripSince(entry.evidenceStartNanos())) {
            entry.request().boundArrivalAfterReset(entry.resetNanos(), probe.getLastReceiptNanos());
            return true;
        }
        if (entry.request().connection.getEvidence().hasServerReadUntil(entry.evidenceStartNanos())
                || nowNanos - entry.resetNanos() >= MAX_SERVER_PAUSE_NANOS) {
            entry.request().boundArrivalAfterReset(entry.resetNanos(), nowNanos);
            return true;
        }
        return false;
    }

    /** As for a timeout, silence does not count while this process may be cut off or responses are merely late. */
    private void reportSilence(long nowNanos) {
        OriginPool pool = entries.getLast().request().connection.pool;
        if (pool.evidence.isSilenceExcused(nowNanos)
                || entries.stream().noneMatch(entry -> entry.request().exchange.isAuthorized())) {
            probe.expectReaction(nowNanos);
            return;
        }
        long silenceNanos = probe.measureSilenceNanos();
        client.silentServers.recordSilence(endpoint, silenceNanos);
        entries.forEach(entry -> entry.request().exchange.onUnread(silenceNanos));
    }
}
