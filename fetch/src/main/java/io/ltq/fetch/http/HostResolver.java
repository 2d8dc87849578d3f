package io.ltq.fetch.http;

import java.net.InetAddress;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Resolves host names without blocking, for one event loop. */
@FunctionalInterface
public interface HostResolver extends AutoCloseable {
    /** Returns the addresses of {@code hostName}, which is not an IP address. Completes on the event loop. */
    CompletableFuture<List<InetAddress>> resolveHost(String hostName);

    @Override
    default void close() {}
}
