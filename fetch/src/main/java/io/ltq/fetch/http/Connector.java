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
import io.netty.handler.ssl.ApplicationProtocolNames;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.NetUtil;
import java.io.IOException;
import java.net.InetAddress;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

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
    CompletableFuture<Channel> openChannel(Endpoint endpoint, List<String> protocols, Runnable stepListener) {
        SharedServer server = endpoint.server();
        Attempt attempt = new Attempt(Origin.parse(endpoint.rules().origin()), server, protocols, stepListener);
        CompletableFuture<List<InetAddress>> lookup = server == null
                ? resolvePermittedAddresses(endpoint.rules())
                : CompletableFuture.completedFuture(List.of(server.address));
        lookup.whenComplete((permitted, error) -> {
            if (error != null) {
                attempt.result.completeExceptionally(error);
            } else {
                attempt.connectToFirst(permitted);
                // Netty sends the SYN in a task, which can wait long on a busy loop.
                eventLoop.execute(stepListener);
            }
        });
        return attempt.result;
    }

    /** Returns the addresses of the host of {@code rules} to which the policy and the address guard permit a connection. */
    CompletableFuture<List<InetAddress>> resolvePermittedAddresses(OriginRules rules) {
        if (rules.blocked()) {
            return CompletableFuture.failedFuture(new BlockedAddressException(rules));
        }
        CompletableFuture<List<InetAddress>> result = new CompletableFuture<>();
        resolveHost(Origin.parse(rules.origin()).host()).whenComplete((addresses, error) -> {
            if (error != null) {
                result.completeExceptionally(error);
                return;
            }
            List<InetAddress> permitted = rules.allowed()
                    ? addresses
                    : addresses.stream().filter(AddressGuard::isPublic).toList();
            if (permitted.isEmpty()) {
                result.completeExceptionally(new BlockedAddressException(rules));
            } else {
                result.complete(permitted);
            }
        });
        return result;
    }

    /** Returns whether {@code channel} speaks HTTP/2 with a certificate for all hosts that differ from {@code host} in the first label. */
    static boolean isShareable(Channel channel, String host) {
        SslHandler tls = channel.pipeline().get(SslHandler.class);
        return tls != null
                && ApplicationProtocolNames.HTTP_2.equals(tls.applicationProtocol())
                && IrregularHostNames.hasWildcardName(tls.engine(), host);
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
        final @Nullable SharedServer server;
        final List<String> protocols;
        final Runnable stepListener;

        Attempt(Origin origin, @Nullable SharedServer server, List<String> protocols, Runnable stepListener) {
            this.server = server;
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
            String serverName = server == null ? origin.host() : server.serverName;
            SslHandler tls =
                    resources.tlsContexts.getContext(protocols).newHandler(channel.alloc(), serverName, origin.port());
            tls.setHandshakeTimeoutMillis(0);
            boolean hasIrregularName = IrregularHostNames.isIrregular(serverName);
            if (hasIrregularName) {
                IrregularHostNames.configureEngine(tls.engine(), serverName);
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
                        IrregularHostNames.verifyCertificateName(tls.engine(), serverName);
                    }
                    if (server != null && !isShareable(channel, serverName)) {
                        throw new SSLException("The server offers no HTTP/2 or no wildcard certificate");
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
