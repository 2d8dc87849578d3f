package io.ltq.cluster.peer.transport;

import io.ltq.cluster.ClusterCertificates;
import io.ltq.cluster.ClusterTimes;
import io.ltq.cluster.Member;
import io.ltq.cluster.peer.PeerConfig;
import io.ltq.fetch.Transports;
import io.netty.bootstrap.Bootstrap;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFactory;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.ServerChannel;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.channel.group.ChannelGroup;
import io.netty.channel.group.DefaultChannelGroup;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.NetUtil;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Listens and connects, with mutual TLS if there are certificates, and closes all its channels. Thread-safe. */
final class PeerSockets implements AutoCloseable {
    private static final int READ_BUFFER_BYTES = 64 * 1024;
    private static final WriteBufferWaterMark WRITE_BUFFER_LIMITS = new WriteBufferWaterMark(256 * 1024, 512 * 1024);

    private final PeerConfig config;
    private final EventLoopGroup eventLoops;
    private final ChannelGroup channels;
    private final ExecutorService resolverThreads =
            Executors.newCachedThreadPool(new DefaultThreadFactory("ltq-peer-resolver", true));
    private final @Nullable SslContext serverTls;
    private final @Nullable SslContext clientTls;

    PeerSockets(PeerConfig config, EventLoopGroup eventLoops) throws IOException {
        ClusterCertificates certificates = config.certificates();
        ClusterCertificates.requireBeyondLoopback(config.bindHost(), certificates);
        this.config = config;
        this.eventLoops = eventLoops;
        this.channels = new DefaultChannelGroup(eventLoops.next(), true);
        this.serverTls = certificates == null ? null : certificates.createServerContext();
        this.clientTls = certificates == null ? null : certificates.createClientContext();
    }

    /** Blocks until the port is bound, and returns it. */
    int bindPort(Function<Channel, ChannelHandler> handlerFactory) throws IOException {
        ChannelFuture bound = new ServerBootstrap()
                .group(eventLoops)
                .channelFactory(
                        (ChannelFactory<ServerChannel>) Transports.getSocketFactory(eventLoops)::createServerSocket)
                .childHandler(createInitializer(serverTls, handlerFactory))
                .bind(config.bindHost(), config.port())
                .awaitUninterruptibly();
        if (!bound.isSuccess()) {
            throw new IOException(
                    "cannot bind the peer port " + config.bindHost() + ":" + config.port() + ": "
                            + bound.cause().getMessage(),
                    bound.cause());
        }
        channels.add(bound.channel());
        return ((InetSocketAddress) bound.channel().localAddress()).getPort();
    }

    /** Returns a future that completes when the attempt has failed or the connection has closed. */
    CompletableFuture<Void> connectTo(Member member, Function<Channel, ChannelHandler> handlerFactory) {
        CompletableFuture<Void> closed = new CompletableFuture<>();
        // Resolving a host name blocks, so it stays off the event loops.
        Executor resolver =
                NetUtil.createByteArrayFromIpAddressString(member.host()) == null ? resolverThreads : Runnable::run;
        resolver.execute(() -> new Bootstrap()
                .group(eventLoops)
                .channelFactory((ChannelFactory<Channel>) Transports.getSocketFactory(eventLoops)::createSocket)
                .disableResolver()
                .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, (int) ClusterTimes.CONNECT_TIMEOUT.toMillis())
                .handler(createInitializer(clientTls, handlerFactory))
                .connect(new InetSocketAddress(member.host(), member.peerPort()))
                .addListener((ChannelFuture attempt) -> {
                    if (attempt.isSuccess()) {
                        attempt.channel().closeFuture().addListener(future -> closed.complete(null));
                    } else {
                        closed.complete(null);
                        attempt.channel().close();
                    }
                }));
        return closed;
    }

    @Override
    public void close() {
        resolverThreads.shutdown();
        channels.close().awaitUninterruptibly();
    }

    private ChannelHandler createInitializer(
            @Nullable SslContext tls, Function<Channel, ChannelHandler> handlerFactory) {
        return new ChannelInitializer<>() {
            @Override
            protected void initChannel(Channel channel) {
                channel.config().setWriteBufferWaterMark(WRITE_BUFFER_LIMITS);
                channel.config()
                        .setRecvByteBufAllocator(new AdaptiveRecvByteBufAllocator(
                                READ_BUFFER_BYTES, READ_BUFFER_BYTES, 4 * READ_BUFFER_BYTES));
                if (tls != null) {
                    SslHandler tlsHandler = tls.newHandler(channel.alloc());
                    // Requests are sent again only after the close, which must not wait for an unresponsive peer.
                    tlsHandler.setCloseNotifyFlushTimeoutMillis(1);
                    channel.pipeline().addLast(tlsHandler);
                }
                channel.pipeline().addLast(handlerFactory.apply(channel));
                channels.add(channel);
            }
        };
    }
}
