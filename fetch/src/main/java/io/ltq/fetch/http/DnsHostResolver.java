package io.ltq.fetch.http;

import static io.ltq.fetch.FetchTimes.BACKOFF_NANOS;
import static io.ltq.fetch.FetchTimes.HINT_LIFETIME_NANOS;
import static io.ltq.fetch.FetchTimes.LATE_NANOS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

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
                    .queryTimeoutMillis(NANOSECONDS.toMillis(LATE_NANOS))
                    .consolidateCacheSize(1024)
                    // This also bounds the cache, which has no size limit.
                    .ttl(0, (int) NANOSECONDS.toSeconds(HINT_LIFETIME_NANOS))
                    .negativeTtl((int) NANOSECONDS.toSeconds(BACKOFF_NANOS))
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
