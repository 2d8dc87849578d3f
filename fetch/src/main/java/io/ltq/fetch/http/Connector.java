package io.ltq.fetch.http;

import static io.ltq.fetch.FetchTimes.SILENCE_NANOS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.ltq.fetch.Transports;
import io.ltq.fetch.pod.Origin;
import io.ltq.fetch.pod.OriginRules;
import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFactory;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.NetUtil;
import java.io.IOException;
import java.net.InetAddress;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import javax.net.ssl.SSLException;

/**
 * Establishes every outgoing connection: DNS, the address guard, TCP and TLS. It connects to the very address that it
 * checked, so a second DNS answer cannot redirect it. Confined to its event loop.
 */
public final class Connector implements AutoCloseable {

    /** The policy or the address guard forbids the origin. */
    static final class BlockedAddressException extends IOException {
        private static final long serialVersionUID = 1;

        BlockedAddressException(OriginRules rules) {
            super(rules.describeBlock());
        }
    }

    final EventLoop eventLoop;
    final ClientResources resources;
    private final HostResolver resolver;
    private final Bootstrap bootstrap;

    public Connector(EventLoop eventLoop, HostResolver resolver, ClientResources resources) {
        this.eventLoop = eventLoop;
        this.resolver = resolver;
        this.resources = resources;
        bootstrap = new Bootstrap()
                .group(eventLoop)
                .channelFactory((ChannelFactory<Channel>) Transports.getSocketFactory(eventLoop)::createSocket)
                .disableResolver()
                // Closing, also by the death of this process, discards what the kernel would otherwise retransmit.
                .option(ChannelOption.SO_LINGER, 0);
    }

    /**
     * Returns a connected channel that has completed its TLS handshake, if any. The future completes on the event
     * loop; completing it earlier, on that loop, abandons the attempt. {@code stepListener} runs at the start of the TCP
     * handshake and of the TLS handshake.
     */
    CompletableFuture<Channel> openChannel(OriginRules rules, List<String> protocols, Runnable stepListener) {
        Attempt attempt = new Attempt(Origin.parse(rules.origin()), protocols, stepListener);
        if (rules.blocked()) {
            return CompletableFuture.failedFuture(new BlockedAddressException(rules));
        }
        resolveHost(attempt.origin.host()).whenComplete((addresses, error) -> {
            if (error != null) {
                attempt.result.completeExceptionally(error);
                return;
            }
            List<InetAddress> permitted = rules.allowed()
                    ? addresses
                    : addresses.stream().filter(AddressGuard::isPublic).toList();
            if (permitted.isEmpty()) {
                attempt.result.completeExceptionally(new BlockedAddressException(rules));
            } else {
                attempt.connectToFirst(permitted);
                // Netty sends the SYN in a task, which can wait long on a busy loop.
                eventLoop.execute(stepListener);
            }
        });
        return attempt.result;
    }

    @Override
    public void close() {
        resolver.close();
    }

    private CompletableFuture<List<InetAddress>> resolveHost(String host) {
        InetAddress literal = NetUtil.createInetAddressFromIpAddressString(host);
        try {
            return literal == null ? resolver.resolveHost(host) : CompletableFuture.completedFuture(List.of(literal));
        } catch (RuntimeException e) {
            return CompletableFuture.failedFuture(e);
        }
    }

    private final class Attempt {
        final CompletableFuture<Channel> result = new CompletableFuture<>();
        final Origin origin;
        final List<String> protocols;
        final Runnable stepListener;

        Attempt(Origin origin, List<String> protocols, Runnable stepListener) {
            this.origin = origin;
            this.protocols = protocols;
            this.stepListener = stepListener;
        }

        void connectToFirst(List<InetAddress> addresses) {
            if (result.isDone()) {
                return;
            }
            boolean hasAlternative = addresses.size() > 1;
            // The next address is tried in time to connect before the attempt is replaced.
            int timeoutMs = hasAlternative ? (int) NANOSECONDS.toMillis(SILENCE_NANOS / 2) : 0;
            ChannelFuture connect = bootstrap
                    .clone()
                    .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, timeoutMs)
                    .handler(new ChannelInitializer<>() {
                        @Override
                        protected void initChannel(Channel channel) {}
                    })
                    .connect(addresses.get(0), origin.port());
            result.whenComplete((channel, error) -> {
                if (error != null && connect.channel().isRegistered()) {
                    connect.channel().close();
                }
            });
            connect.addListener(done -> {
                if (connect.isSuccess()) {
                    startTls(connect.channel());
                } else if (hasAlternative) {
                    connectToFirst(addresses.subList(1, addresses.size()));
                } else {
                    result.completeExceptionally(connect.cause());
                }
            });
        }

        private void startTls(Channel channel) {
            if (!origin.secure()) {
                result.complete(channel);
                return;
            }
            SslHandler tls = resources
                    .tlsContexts
                    .getContext(protocols)
                    .newHandler(channel.alloc(), origin.host(), origin.port());
            tls.setHandshakeTimeoutMillis(0);
            boolean hasIrregularName = IrregularHostNames.isIrregular(origin.host());
            if (hasIrregularName) {
                IrregularHostNames.configureEngine(tls.engine(), origin.host());
            }
            ChannelHandler errorHandler = new ChannelInboundHandlerAdapter() {
                @Override
                public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
                    result.completeExceptionally(cause);
                }
            };
            channel.pipeline().addLast(tls, errorHandler);
            stepListener.run();
            tls.handshakeFuture().addListener(handshake -> {
                if (!handshake.isSuccess()) {
                    result.completeExceptionally(handshake.cause());
                    return;
                }
                try {
                    if (hasIrregularName) {
                        IrregularHostNames.verifyCertificateName(tls.engine(), origin.host());
                    }
                    channel.pipeline().remove(errorHandler);
                    result.complete(channel);
                } catch (SSLException e) {
                    result.completeExceptionally(e);
                }
            });
        }
    }
}
