package io.ltq.fetch.http;

import static io.ltq.fetch.FetchTimes.LATE_NANOS;

import org.jspecify.annotations.Nullable;

/**
 * Tells the silence of one HTTP/2 connection from that of its server, with a {@link ReadProbe}. After slow round trips, the
 * server's TCP repeats a lost segment only seconds later, and all later frames wait behind it. See
 * journal/bugs/documents-lost-to-node-faults.md.
 *
 * <p>Times are on the running clock. Confined to the connection's event loop.
 */
final class ConnectionStallCheck {
    /** A probe that has had no reaction for this fraction of a fetch timeout confirms the server's silence. */
    private static final int TIMEOUT_DIVISOR = 4;

    private final Connection connection;
    private @Nullable ReadProbe probe;
    private long startNanos;

    ConnectionStallCheck(Connection connection) {
        this.connection = connection;
    }

    /** Probes the server if the connection's {@code silenceNanos} is long. */
    void reviewSilence(long silenceNanos, long nowNanos) {
        if (probe != null && !isCurrent()) {
            cancelProbe();
        }
        if (probe == null && silenceNanos >= LATE_NANOS && !connection.isClosed()) {
            probe = new ReadProbe(connection.client, connection.pool.endpoint);
            startNanos = nowNanos;
            probe.continueProbing(nowNanos);
        }
    }

    /** Returns whether the server's process has reacted on another connection during this one's silence. */
    boolean isStalledAlone() {
        return probe != null && isCurrent() && probe.hasRoundTripSince(startNanos);
    }

    /** Returns whether a request with {@code timeoutNanos} must await the probe's outcome. */
    boolean isPending(long timeoutNanos) {
        return probe != null
                && isCurrent()
                && !probe.hasRoundTripSince(startNanos)
                && probe.measureSilenceNanos() < timeoutNanos / TIMEOUT_DIVISOR;
    }

    void cancelProbe() {
        if (probe != null) {
            probe.cancelProbe();
            probe = null;
        }
    }

    private boolean isCurrent() {
        return connection.getEvidence().getLastReceiptNanos() <= startNanos;
    }
}
