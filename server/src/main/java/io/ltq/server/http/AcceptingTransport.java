package io.ltq.server.http;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.vertx.core.impl.transports.NioTransport;
import io.vertx.core.net.TcpConfig;
import io.vertx.core.transport.Transport;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The NIO transport, with a listener for each accepted channel. Vert.x itself reports a connection only after its TLS
 * handshake, which a client need not begin.
 */
public final class AcceptingTransport extends NioTransport implements Transport {
    private final Consumer<Channel> acceptListener;

    /** {@code acceptListener} runs on the acceptor thread, before the channel has handlers or an event loop. */
    public AcceptingTransport(Consumer<Channel> acceptListener) {
        this.acceptListener = acceptListener;
    }

    @Override
    public void configure(TcpConfig config, boolean domainSocket, ServerBootstrap bootstrap) {
        super.configure(config, domainSocket, bootstrap);
        bootstrap.handler(new ChannelInboundHandlerAdapter() {
            @Override
            public void channelRead(ChannelHandlerContext context, Object channel) {
                acceptListener.accept((Channel) channel);
                context.fireChannelRead(channel);
            }
        });
    }

    @Override
    public String name() {
        return NIO.name();
    }

    @Override
    public boolean available() {
        return true;
    }

    @Override
    public @Nullable Throwable unavailabilityCause() {
        return null;
    }

    @Override
    public NioTransport implementation() {
        return this;
    }
}
