package io.ltq.fetch.http;

import static io.ltq.fetch.FetchTimes.SILENCE_NANOS;
import static io.ltq.fetch.FetchTimes.TRANSIT_NANOS;
import static io.ltq.fetch.SendAuthority.FORWARDING_BOUND_NANOS;
import static io.ltq.fetch.SendAuthority.WINDOW_NANOS;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One origin's exchanges that {@link Exchange#followsFormerOwner}, until a response or a {@link ReadProbe} shows that the server's
 * process reads.
 *
 * <p>Invariant: a new owner adds nothing to the socket buffers of a paused server, so they hold one owner's requests however often
 * the owner changes. See journal/bugs/paused-server-owner-changes.md. Times are on the running clock. Confined to the client's
 * event loop.
 */
final class HeldExchanges {
    private static final long NEVER = -1;

    /** Silence counts from the replacement of the first probe, whose packets a change of route may have dropped. */
    private static final long TOLERATED_SILENCE_NANOS = SILENCE_NANOS + TRANSIT_NANOS;

    final Endpoint endpoint;
    private final PodHttpClient client;
    private final long startNanos;
    private final List<Exchange> exchanges = new ArrayList<>();
    private @Nullable ReadProbe probe;
    private long lastHeldNanos;
    private long lastReviewNanos;
    private long releaseNanos = NEVER;

    HeldExchanges(PodHttpClient client, Endpoint endpoint) {
        this.client = client;
        this.endpoint = endpoint;
        startNanos = client.clock.getNanos();
    }

    void addExchange(Exchange exchange) {
        exchanges.add(exchange);
    }

    /** Probes, and releases the exchanges when that is due. Returns whether this must be reviewed again. */
    boolean reviewExchanges(long nowNanos) {
        if (releaseNanos != NEVER) {
            exchanges.forEach(exchange -> exchange.onPoolDelay(nowNanos - lastReviewNanos));
        } else if (hasServerReacted()) {
            cancelProbe();
            // A server that has just resumed reads the former owner's requests now, and the next owner may add its own.
            boolean wasSilent = nowNanos - startNanos > 2 * FORWARDING_BOUND_NANOS;
            releaseNanos = nowNanos + (wasSilent ? FORWARDING_BOUND_NANOS + WINDOW_NANOS : 0);
            if (wasSilent) {
                exchanges.forEach(Exchange::onServerRecovery);
            }
        }
        List<Exchange> candidates = List.copyOf(exchanges);
        exchanges.clear();
        long silenceNanos = measureSilenceNanos(nowNanos);
        lastReviewNanos = nowNanos;
        if (releaseNanos != NEVER && nowNanos >= releaseNanos) {
            candidates.forEach(exchange -> client.addToPool(exchange, endpoint.server()));
            return false;
        }
        candidates.stream()
                .filter(exchange -> exchange.reviewWait(silenceNanos))
                .forEachOrdered(exchanges::add);
        if (exchanges.isEmpty()) {
            cancelProbe();
            // Exchanges that replace those that have timed out continue the same silence.
            return nowNanos - lastHeldNanos < SILENCE_NANOS;
        }
        lastHeldNanos = nowNanos;
        if (releaseNanos == NEVER) {
            probe = probe == null ? new ReadProbe(client, endpoint) : probe;
            probe.continueProbing(nowNanos);
        }
        return true;
    }

    void cancelProbe() {
        if (probe != null) {
            probe.cancelProbe();
            probe = null;
        }
    }

    /** After a probe's error the exchanges are released too, so that their own connection attempt reports the cause. */
    private boolean hasServerReacted() {
        return client.hasRecentResponse(endpoint)
                || (probe != null && (probe.hasRoundTripSince(startNanos) || probe.hasConnectError()));
    }

    private long measureSilenceNanos(long nowNanos) {
        if (probe == null) {
            return 0;
        }
        if (client.congestion.isCongested(nowNanos)) {
            probe.expectReaction(nowNanos);
        }
        return Math.max(0, probe.measureSilenceNanos() - TOLERATED_SILENCE_NANOS);
    }
}
