package io.ltq.fetch.http;

import io.netty.channel.Channel;
import io.netty.channel.epoll.EpollSocketChannel;
import org.jspecify.annotations.Nullable;

/** The socket options of Linux by which the client observes and bounds the delivery of its requests. Requires an open socket. */
public interface TcpControl {
    /** Returns null if the transport of {@code channel} does not have these options. */
    static @Nullable TcpControl of(Channel channel) {
        if (channel instanceof EpollSocketChannel socket) {
            return new EpollTcpControl(socket);
        }
        return channel instanceof TcpControl control ? control : null;
    }

    /** Reads TCP_INFO. */
    TcpState readState();

    /** Sets TCP_USER_TIMEOUT, which counts from the first retransmission and also applies while this process is paused. */
    void setUserTimeout(long timeoutNanos);

    /** Makes the kernel probe the peer whenever it has no recent acknowledgement, the first time at once. */
    void setProbing(boolean probing);
}
