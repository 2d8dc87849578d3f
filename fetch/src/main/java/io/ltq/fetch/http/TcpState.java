package io.ltq.fetch.http;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.epoll.EpollTcpInfo;

/** What Linux knows about a TCP connection, and its keepalive probes. */
final class TcpState {
    static final long UNACKNOWLEDGED = Long.MAX_VALUE;
    static final long MIN_RETRANSMISSION_TIMEOUT_NANOS = MILLISECONDS.toNanos(200);

    /** The least value of TCP_KEEPIDLE. */
    private static final int MIN_IDLE_SECONDS = 1;

    private TcpState() {}

    /** Returns the age of the last acknowledgement, or {@link #UNACKNOWLEDGED} if it does not cover all sent bytes. */
    static long getAcknowledgementAgeNanos(EpollSocketChannel socket) {
        if (!socket.isActive()) {
            return UNACKNOWLEDGED;
        }
        EpollTcpInfo info = socket.tcpInfo();
        return info.unacked() > 0 ? UNACKNOWLEDGED : MILLISECONDS.toNanos(info.lastAckRecv());
    }

    /** Returns whether the peer has sent a segment so recently that the kernel would not probe it. */
    static boolean hasRecentAcknowledgement(EpollSocketChannel socket) {
        return getAcknowledgementAgeNanos(socket) < SECONDS.toNanos(MIN_IDLE_SECONDS);
    }

    /** Returns TCP's upper estimate of the round-trip time, which also grows with each retransmission. */
    static long getMaxRoundTripNanos(EpollSocketChannel socket) {
        long timeoutNanos =
                socket.isActive() ? MICROSECONDS.toNanos(socket.tcpInfo().rto()) : 0;
        return Math.max(0, timeoutNanos - MIN_RETRANSMISSION_TIMEOUT_NANOS);
    }

    /**
     * Returns how many more bytes TCP would transmit without waiting for a slow round trip. That is the unused part of the
     * congestion window, unless everything is acknowledged and round trips are short.
     */
    static long getSendableBytes(EpollSocketChannel socket) {
        if (!socket.isActive()) {
            return 0;
        }
        EpollTcpInfo info = socket.tcpInfo();
        if (info.unacked() == 0 && MICROSECONDS.toNanos(info.rto()) <= 2 * MIN_RETRANSMISSION_TIMEOUT_NANOS) {
            return Long.MAX_VALUE;
        }
        return Math.max(0, info.sndCwnd() - info.unacked()) * info.sndMss();
    }

    /** Makes the kernel probe the peer whenever it has no recent acknowledgement, the first time at once. */
    static void setProbing(EpollSocketChannel socket, boolean probing) {
        if (socket.isActive()) {
            // Setting TCP_KEEPIDLE after SO_KEEPALIVE restarts the timer from the last received segment.
            socket.config().setKeepAlive(probing).setTcpKeepIdle(MIN_IDLE_SECONDS);
        }
    }
}
