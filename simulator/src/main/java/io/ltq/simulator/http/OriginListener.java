package io.ltq.simulator.http;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.socket.SocketChannel;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.function.Consumer;

/**
 * The listening socket of one origin. Binding and accepting are separate steps, because documents contain the ports
 * of all origins, and an ephemeral port is known only after binding.
 */
final class OriginListener {
    private final Channel serverChannel;
    private volatile Consumer<SocketChannel> connectionInitializer = SocketChannel::close;

    OriginListener(EventLoop eventLoop, InetSocketAddress address) throws IOException {
        ChannelFuture binding = new ServerBootstrap()
                .group(eventLoop)
                .channel(Epoll.isAvailable() ? EpollServerSocketChannel.class : NioServerSocketChannel.class)
                .option(ChannelOption.AUTO_READ, false)
                .childOption(ChannelOption.WRITE_BUFFER_WATER_MARK, new WriteBufferWaterMark(1 << 19, 1 << 20))
                .childHandler(new ChannelInitializer<SocketChannel>() {
                    @Override
                    protected void initChannel(SocketChannel channel) {
                        connectionInitializer.accept(channel);
                    }
                })
                .bind(address)
                .awaitUninterruptibly();
        if (!binding.isSuccess()) {
            throw new IOException(
                    "cannot listen on " + address + ": " + binding.cause().getMessage(), binding.cause());
        }
        serverChannel = binding.channel();
    }

    int getPort() {
        return ((InetSocketAddress) serverChannel.localAddress()).getPort();
    }

    EventLoop getEventLoop() {
        return serverChannel.eventLoop();
    }

    void startAccepting(Consumer<SocketChannel> initializer) {
        connectionInitializer = initializer;
        serverChannel.config().setAutoRead(true);
    }
}
