package io.ltq.fetch.http;

import static io.ltq.fetch.FetchTimes.HINT_LIFETIME_NANOS;
import static io.ltq.fetch.FetchTimes.LATE_NANOS;
import static io.ltq.fetch.FetchTimes.SILENCE_NANOS;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The declared providers' servers whose process reacts to nothing. A {@link ReadProbe} watches each, and meanwhile its pods' requests
 * are skipped instead of timing out one by one. Pods that hang are no evidence. See journal/failing-providers.md.
 *
 * <p>Invariant: a silence counts only while other servers keep responding, so an outage of this process's network skips nothing.
 *
 * <p>Times are on the running clock. Confined to the client's event loop.
 */
final class SilentServers {
    private static final class Entry {
        final ReadProbe probe;
        final long silentSinceNanos;

        /** Those that await the next review, because submitting an exchange must not call it back. */
        final List<Exchange> exchanges = new ArrayList<>();

        long lastDemandNanos;

        Entry(ReadProbe probe, long silentSinceNanos) {
            this.probe = probe;
            this.silentSinceNanos = silentSinceNanos;
            lastDemandNanos = silentSinceNanos;
        }
    }

    private final PodHttpClient client;
    private final Map<Endpoint, Entry> entries = new LinkedHashMap<>();

    SilentServers(PodHttpClient client) {
        this.client = client;
    }

    /** Records that connection attempts or probes to {@code endpoint} have had no reaction for {@code silenceNanos}. */
    void recordSilence(Endpoint endpoint, long silenceNanos) {
        long nowNanos = client.clock.getNanos();
        if (Math.min(silenceNanos, client.congestion.getRespondingNanos(nowNanos)) >= LATE_NANOS
                && (endpoint.rules().named() || endpoint.server() != null)) {
            entries.computeIfAbsent(endpoint, key -> new Entry(new ReadProbe(client, key), nowNanos - silenceNanos));
        }
    }

    /** Takes {@code exchange} until the next review if its server is silent, and returns whether it has. */
    boolean tryHoldExchange(Exchange exchange, @Nullable SharedServer server) {
        Entry entry = entries.isEmpty() ? null : entries.get(Endpoint.of(exchange, server));
        if (entry != null) {
            entry.exchanges.add(exchange);
            entry.lastDemandNanos = client.clock.getNanos();
        }
        return entry != null;
    }

    void reviewServers(long nowNanos) {
        for (Map.Entry<Endpoint, Entry> pair : List.copyOf(entries.entrySet())) {
            reviewServer(pair.getKey(), pair.getValue(), nowNanos);
        }
    }

    void cancelProbes() {
        entries.values().forEach(entry -> entry.probe.cancelProbe());
    }

    private void reviewServer(Endpoint endpoint, Entry entry, long nowNanos) {
        long silenceNanos = Math.min(nowNanos - entry.silentSinceNanos, client.congestion.getRespondingNanos(nowNanos));
        if (hasEnded(endpoint, entry, nowNanos)) {
            entries.remove(endpoint);
            entry.probe.cancelProbe();
            silenceNanos = 0;
        } else {
            entry.probe.continueProbing(nowNanos);
        }
        List<Exchange> exchanges = List.copyOf(entry.exchanges);
        entry.exchanges.clear();
        for (Exchange exchange : exchanges) {
            if (silenceNanos < SILENCE_NANOS || exchange.reviewServerSilence(silenceNanos)) {
                client.submitWithoutSilenceCheck(exchange, endpoint.server());
            }
        }
    }

    /** The server's kernel alone completes a plain HTTP/1.1 connection, so only a response counts there. */
    private static boolean hasReacted(OriginPool pool, long sinceNanos, long nowNanos) {
        return pool.isMultiplexed()
                ? pool.evidence.getLastReceiptNanos() > sinceNanos
                : pool.evidence.hasResponseWithin(Math.min(nowNanos - sinceNanos, SILENCE_NANOS), nowNanos);
    }

    private boolean hasEnded(Endpoint endpoint, Entry entry, long nowNanos) {
        OriginPool pool = client.findPool(endpoint);
        return entry.probe.hasRoundTripSince(entry.silentSinceNanos)
                || entry.probe.hasConnectError()
                || (pool != null && hasReacted(pool, entry.silentSinceNanos, nowNanos))
                || client.lastOwnOutageNanos >= entry.silentSinceNanos
                || client.congestion.isCongested(nowNanos)
                || nowNanos - entry.lastDemandNanos >= HINT_LIFETIME_NANOS;
    }
}
