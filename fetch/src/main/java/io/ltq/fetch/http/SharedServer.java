package io.ltq.fetch.http;

import static io.ltq.fetch.FetchTimes.HINT_LIFETIME_NANOS;
import static io.ltq.fetch.FetchTimes.LATE_NANOS;

import io.ltq.fetch.pod.DocumentUrl;
import io.ltq.fetch.pod.Origin;
import io.ltq.fetch.pod.OriginRules;
import java.net.InetAddress;
import java.util.HashMap;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;

/**
 * One address at which a provider has presented a wildcard certificate over HTTP/2, and what is known about sharing connections
 * to it. Times are on the running clock. Confined to its event loop.
 */
final class SharedServer {
    /** Sharing ends if this many hosts, and one in this many, were misdirected: each costs a permit and a round trip. */
    private static final int MISDIRECTION_LIMIT = 8;

    private static final int MAX_CONTROL_COUNT = 256;

    private static final long UNSHARED_NANOS = 20 * HINT_LIFETIME_NANOS;

    /** Those of the first host. They stand for the server where state is kept per origin. */
    final OriginRules rules;

    final InetAddress address;
    final boolean direct;

    /**
     * The name in the TLS handshake. No pod has it, so a proxy that routes by that name cannot lead the requests of all hosts
     * to one pod's backend.
     */
    final String serverName;

    final BackendCheck check = new BackendCheck();

    /** By representation and request target. At most providers, a query's first request to each host has the same path. */
    private final Map<String, CompletableFuture<ResponseKind>> controls = new HashMap<>();

    private long controlExpiryNanos;
    private boolean sharing;
    private long expiryNanos;
    private long hostCount;
    private long misdirectedCount;
    private boolean hasServedDocument;

    SharedServer(OriginRules rules, InetAddress address, boolean direct, long nowNanos) {
        this.rules = rules;
        this.address = address;
        this.direct = direct;
        String host = Origin.parse(rules.origin()).host();
        serverName = "ltq-" + UUID.randomUUID() + host.substring(host.indexOf('.'));
        expiryNanos = nowNanos + HINT_LIFETIME_NANOS;
    }

    boolean isSharing() {
        return sharing;
    }

    /** Returns whether this is to be forgotten, after which the next connection to the address is tested again. */
    boolean reviewExpiry(long nowNanos) {
        if (nowNanos >= expiryNanos && sharing) {
            // The default backend of a proxy may hang or reset every stream.
            stopSharing(hasServedDocument || hostCount < MISDIRECTION_LIMIT ? nowNanos : nowNanos + UNSHARED_NANOS);
        }
        return nowNanos >= expiryNanos;
    }

    /** Returns the response to a {@link ControlRequest} for the path of {@code exchange}, which was sent within the last second. */
    CompletableFuture<ResponseKind> getControlResponse(PodHttpClient client, Exchange exchange) {
        long nowNanos = client.clock.getNanos();
        if (nowNanos >= controlExpiryNanos || controls.size() >= MAX_CONTROL_COUNT) {
            controls.clear();
            controlExpiryNanos = nowNanos + LATE_NANOS;
        }
        DocumentUrl url = exchange.getUrl();
        return controls.computeIfAbsent(
                url.representation() + url.text().substring(url.pathStart()),
                key -> ControlRequest.sendRequest(client, this, exchange));
    }

    void startSharing() {
        sharing = true;
    }

    void stopSharing(long retryNanos) {
        sharing = false;
        expiryNanos = retryNanos;
    }

    void recordHost() {
        hostCount++;
    }

    void recordDocument(long nowNanos) {
        hasServedDocument = true;
        expiryNanos = sharing ? nowNanos + UNSHARED_NANOS : expiryNanos;
    }

    void recordMismatch(long nowNanos) {
        check.recordMismatch();
        if (check.hasFailed()) {
            stopSharing(nowNanos + UNSHARED_NANOS);
        }
    }

    void recordMisdirection(long nowNanos) {
        if (++misdirectedCount >= MISDIRECTION_LIMIT && misdirectedCount * MISDIRECTION_LIMIT >= hostCount) {
            stopSharing(nowNanos + UNSHARED_NANOS);
        }
    }
}
