package io.ltq.fetch.http;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

/**
 * What Linux knows about a TCP connection.
 *
 * @param acknowledged whether the peer has acknowledged every transmitted byte
 * @param unusedWindowBytes the unused part of the congestion window
 */
public record TcpState(
        boolean acknowledged, long acknowledgementAgeNanos, long retransmissionTimeoutNanos, long unusedWindowBytes) {
    public static final long MIN_RETRANSMISSION_TIMEOUT_NANOS = MILLISECONDS.toNanos(200);
    /** The least value of TCP_KEEPIDLE. */
    public static final long MIN_IDLE_NANOS = SECONDS.toNanos(1);

    static final TcpState CLOSED = new TcpState(false, 0, 0, 0);

    /** Returns whether the peer has sent a segment so recently that the kernel would not probe it. */
    boolean hasRecentAcknowledgement() {
        return acknowledged && acknowledgementAgeNanos < MIN_IDLE_NANOS;
    }

    /** Returns TCP's upper estimate of the round-trip time, which also grows with each retransmission. */
    long getMaxRoundTripNanos() {
        return Math.max(0, retransmissionTimeoutNanos - MIN_RETRANSMISSION_TIMEOUT_NANOS);
    }

    /**
     * Returns how many more bytes TCP would transmit without waiting for a slow round trip. That is the unused part of the
     * congestion window, unless everything is acknowledged and round trips are short.
     */
    long getSendableBytes() {
        return acknowledged && getMaxRoundTripNanos() <= MIN_RETRANSMISSION_TIMEOUT_NANOS
                ? Long.MAX_VALUE
                : unusedWindowBytes;
    }
}
