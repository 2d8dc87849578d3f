package io.ltq.fetch.http;

import static io.ltq.fetch.FetchTimes.SILENCE_NANOS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.ltq.fetch.RouteMonitor;
import io.ltq.fetch.pod.PodLocator;
import io.netty.channel.Channel;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Reports the connection attempts of all event loops, and probes origins on that of one {@link Connector}. Thread-safe. */
public final class ConnectorRouteMonitor implements RouteMonitor {
    private final Connector connector;
    private final Supplier<PodLocator> locatorSupplier;

    public ConnectorRouteMonitor(Connector connector, Supplier<PodLocator> locatorSupplier) {
        this.connector = connector;
        this.locatorSupplier = locatorSupplier;
    }

    @Override
    public List<String> listSuspectOrigins(Scope scope) {
        return connector.resources.connectionHistory.listSuspectOrigins(scope);
    }

    @Override
    public void clearSuspectOrigins(Scope scope, List<String> origins) {
        connector.resources.connectionHistory.clearSuspectOrigins(scope, origins);
    }

    @Override
    public CompletableFuture<Boolean> probeOrigin(String origin) {
        return CompletableFuture.completedFuture(origin)
                .thenComposeAsync(this::openChannel, connector.eventLoop)
                .thenAccept(Channel::close)
                .handle((unused, error) -> error == null);
    }

    private CompletableFuture<Channel> openChannel(String origin) {
        CompletableFuture<Channel> opening = connector.openChannel(
                new Endpoint(locatorSupplier.get().getRules(origin), null), TlsContexts.HTTP_2_OR_1, () -> {});
        connector.eventLoop.schedule(() -> opening.cancel(false), SILENCE_NANOS, NANOSECONDS);
        return opening;
    }
}
