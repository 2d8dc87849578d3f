package io.ltq.fetch.http;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.epoll.EpollTcpInfo;

record EpollTcpControl(EpollSocketChannel socket) implements TcpControl {
    @Override
    public TcpState readState() {
        EpollTcpInfo info = socket.tcpInfo();
        return new TcpState(
                info.unacked() == 0,
                MILLISECONDS.toNanos(info.lastAckRecv()),
                MICROSECONDS.toNanos(info.rto()),
                Math.max(0, info.sndCwnd() - info.unacked()) * info.sndMss());
    }

    @Override
    public void setUserTimeout(long timeoutNanos) {
        socket.config().setTcpUserTimeout((int) NANOSECONDS.toMillis(timeoutNanos));
    }

    @Override
    public void setProbing(boolean probing) {
        // Setting TCP_KEEPIDLE after SO_KEEPALIVE restarts the timer from the last received segment.
        socket.config().setKeepAlive(probing).setTcpKeepIdle((int) NANOSECONDS.toSeconds(TcpState.MIN_IDLE_NANOS));
    }
}
