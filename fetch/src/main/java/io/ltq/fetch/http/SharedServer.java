package io.ltq.fetch.http;

import static io.ltq.fetch.FetchTimes.HINT_LIFETIME_NANOS;

import io.ltq.fetch.pod.Origin;
import io.ltq.fetch.pod.OriginRules;
import java.net.InetAddress;
import java.util.UUID;

/**
 * One address at which a provider has presented a wildcard certificate over HTTP/2, and what is known about sharing connections
 * to it. Times are on the running clock. Confined to its event loop.
 */
final class SharedServer {
    /** Every 4xx response is verified until this many were right, and then one in {@link #VERIFICATION_INTERVAL}. */
    private static final int MIN_CONFIRMED_COUNT = 8;

    /** A verification costs a handshake, which is the CPU time of about 20 requests. */
    private static final int VERIFICATION_INTERVAL = 32;

    /** Sharing ends if this many hosts, and one in this many, were misdirected: each costs a permit and a round trip. */
    private static final int MISDIRECTION_LIMIT = 8;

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

    private boolean sharing;
    private long expiryNanos;
    private long hostCount;
    private long misdirectedCount;
    private long errorCount;
    private long confirmedCount;
    private boolean hadWrongError;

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
    boolean isExpired(long nowNanos) {
        return nowNanos >= expiryNanos;
    }

    void startSharing() {
        sharing = true;
    }

    void stopSharing(long retryNanos) {
        sharing = false;
        expiryNanos = retryNanos;
    }

    void recordHost(long nowNanos) {
        hostCount++;
        expiryNanos = nowNanos + UNSHARED_NANOS;
    }

    /** Counts a 4xx response on a shared connection, and returns whether to repeat its request on a connection to its own host. */
    boolean shouldVerifyError() {
        return hadWrongError || confirmedCount < MIN_CONFIRMED_COUNT || ++errorCount % VERIFICATION_INTERVAL == 0;
    }

    void recordVerification(boolean confirmed, long nowNanos) {
        if (confirmed) {
            confirmedCount++;
        } else {
            hadWrongError = true;
            recordMisdirection(nowNanos);
        }
    }

    void recordMisdirection(long nowNanos) {
        if (++misdirectedCount >= MISDIRECTION_LIMIT && misdirectedCount * MISDIRECTION_LIMIT >= hostCount) {
            stopSharing(nowNanos + UNSHARED_NANOS);
        }
    }
}
