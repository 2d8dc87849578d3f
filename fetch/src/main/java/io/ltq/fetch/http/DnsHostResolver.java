package io.ltq.fetch.http;

import io.ltq.fetch.Transports;
import io.netty.channel.EventLoop;
import io.netty.resolver.dns.DnsNameResolver;
import io.netty.resolver.dns.DnsNameResolverBuilder;
import io.netty.util.NetUtil;
import io.netty.util.concurrent.Future;
import java.net.InetAddress;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Resolves through the hosts file and the system's name servers, with a cache. Confined to its event loop. */
public final class DnsHostResolver implements HostResolver {
    /** Also bounds the cache, which has no size limit, to the names of this period. */
    private static final int MAX_TTL_SECONDS = 60;

    private static final int NEGATIVE_TTL_SECONDS = 2;
    private static final int QUERY_TIMEOUT_MS = 1000;

    private final EventLoop eventLoop;
    private @Nullable DnsNameResolver resolver;

    public DnsHostResolver(EventLoop eventLoop) {
        this.eventLoop = eventLoop;
    }

    @Override
    public CompletableFuture<List<InetAddress>> resolveHost(String hostName) {
        // RFC 6761, section 6.3. Pod servers in development name their pods alice.localhost.
        if (hostName.equals("localhost") || hostName.endsWith(".localhost")) {
            return CompletableFuture.completedFuture(List.of(NetUtil.LOCALHOST4, NetUtil.LOCALHOST6));
        }
        if (resolver == null) {
            resolver = new DnsNameResolverBuilder(eventLoop)
                    .datagramChannelType(Transports.getDatagramChannelClass())
                    .socketChannelType(Transports.getSocketChannelClass(), true)
                    .queryTimeoutMillis(QUERY_TIMEOUT_MS)
                    .consolidateCacheSize(1024)
                    .ttl(0, MAX_TTL_SECONDS)
                    .negativeTtl(NEGATIVE_TTL_SECONDS)
                    .build();
        }
        CompletableFuture<List<InetAddress>> addresses = new CompletableFuture<>();
        Future<List<InetAddress>> lookup = resolver.resolveAll(hostName);
        lookup.addListener(done -> {
            if (lookup.isSuccess()) {
                addresses.complete(lookup.getNow());
            } else {
                addresses.completeExceptionally(lookup.cause());
            }
        });
        return addresses;
    }

    @Override
    public void close() {
        if (resolver != null) {
            resolver.close();
        }
    }
}
