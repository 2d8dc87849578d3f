package io.ltq.fetch;

import io.netty.channel.Channel;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.IoEventLoop;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.ServerChannel;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollDatagramChannel;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.DatagramChannel;
import io.netty.channel.socket.ServerSocketChannel;
import io.netty.channel.socket.SocketChannel;
import io.netty.channel.socket.nio.NioDatagramChannel;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.concurrent.Executor;
import java.util.function.Supplier;

/** Selects Netty's transport for the whole process: epoll where its native library loads, else NIO. */
public final class Transports {
    private static final SocketFactory SYSTEM_SOCKETS = new SocketFactory() {
        @Override
        public Channel createSocket() {
            return isEpoll() ? new EpollSocketChannel() : new NioSocketChannel();
        }

        @Override
        public ServerChannel createServerSocket() {
            return isEpoll() ? new EpollServerSocketChannel() : new NioServerSocketChannel();
        }
    };

    private Transports() {}

    public static boolean isEpoll() {
        return Epoll.isAvailable();
    }

    /** Creates {@code threadCount} event loops on daemon threads whose names start with {@code threadName}. */
    public static EventLoopGroup createEventLoopGroup(int threadCount, String threadName) {
        return createEventLoopGroup(threadCount, threadName, LoopScheduler::new);
    }

    /** As the other overload. Loops that get the same instance from {@code schedulers} share their threads while they are busy. */
    public static EventLoopGroup createEventLoopGroup(
            int threadCount, String threadName, Supplier<LoopScheduler> schedulers) {
        return new MultiThreadIoEventLoopGroup(
                threadCount,
                new DefaultThreadFactory(threadName, true),
                isEpoll() ? EpollIoHandler.newFactory() : NioIoHandler.newFactory()) {
            @Override
            protected IoEventLoop newChild(Executor executor, IoHandlerFactory handlerFactory, Object... arguments) {
                return new PacedEventLoop(this, executor, handlerFactory, schedulers.get());
            }
        };
    }

    /** Returns the factory of the sockets that {@code eventLoops} can serve. */
    public static SocketFactory getSocketFactory(EventLoopGroup eventLoops) {
        return eventLoops instanceof SocketFactory factory ? factory : SYSTEM_SOCKETS;
    }

    public static Class<? extends SocketChannel> getSocketChannelClass() {
        return isEpoll() ? EpollSocketChannel.class : NioSocketChannel.class;
    }

    public static Class<? extends ServerSocketChannel> getServerSocketChannelClass() {
        return isEpoll() ? EpollServerSocketChannel.class : NioServerSocketChannel.class;
    }

    public static Class<? extends DatagramChannel> getDatagramChannelClass() {
        return isEpoll() ? EpollDatagramChannel.class : NioDatagramChannel.class;
    }
}
