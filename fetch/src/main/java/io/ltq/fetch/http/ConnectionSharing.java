package io.ltq.fetch.http;

import static io.ltq.fetch.FetchTimes.HINT_LIFETIME_NANOS;
import static io.ltq.fetch.FetchTimes.LATE_NANOS;
import static io.ltq.fetch.FetchTimes.SILENCE_NANOS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.ltq.fetch.pod.DocumentUrl;
import io.ltq.fetch.pod.Origin;
import io.ltq.fetch.pod.OriginRules;
import io.netty.channel.Channel;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpStatusClass;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;

/**
 * Decides which hosts of a provider share HTTP/2 connections (RFC 9113, section 9.1.1). See journal/connection-sharing.md.
 *
 * <p>Invariant: a request is routed to a {@link SharedServer} only if a pod pattern declares its host's wildcard, the
 * host resolves to that server's address, and the address guard permits that. {@link Connector} checks the certificate of each
 * connection. Any other request, and any for which sharing fails, uses a connection to its own host.
 *
 * <p>Times are on the running clock. Confined to the client's event loop.
 */
final class ConnectionSharing {
    private static final int MAX_SERVERS_PER_PROVIDER = 64;

    /** About 30 MB. An evicted host is resolved again. */
    private static final int MAX_HOST_COUNT = 1 << 17;

    private record ClientError(DocumentUrl url, String user, int status) {}

    /** Where one host's requests go. */
    private static final class HostRoute {
        final long createdNanos;

        /** Null if the host uses its own connections. */
        @Nullable
        SharedServer server;

        /** Null once the host is resolved. */
        @Nullable
        List<Exchange> waitingExchanges;

        /** Null unless this response of {@link #server} is being verified over the host's own connection. */
        @Nullable
        ClientError unverifiedError;

        HostRoute(long createdNanos) {
            this.createdNanos = createdNanos;
        }
    }

    private final PodHttpClient client;
    private final Map<String, List<SharedServer>> serversByProvider = new HashMap<>();

    /** Oldest first. */
    private final Map<OriginRules, HostRoute> routes = new LinkedHashMap<>();

    ConnectionSharing(PodHttpClient client) {
        this.client = client;
    }

    /** Passes {@code exchange} to {@link PodHttpClient#submitToServer}, at once or after its host is resolved. */
    void routeExchange(Exchange exchange) {
        OriginRules rules = exchange.getRules();
        if (rules.provider() == null
                || exchange.requiresHttp1()
                || exchange.getUrl().representation().isIssuerResponse()) {
            client.submitToServer(exchange, null);
            return;
        }
        HostRoute route = routes.get(rules);
        if (route == null && !rules.blocked() && listServers(rules).stream().anyMatch(SharedServer::isSharing)) {
            route = addRoute(rules);
            resolveRoute(rules, route);
        }
        if (route == null) {
            client.submitToServer(exchange, null);
        } else if (route.waitingExchanges != null) {
            route.waitingExchanges.add(exchange);
        } else {
            submitExchange(exchange, route);
        }
    }

    /** Tests whether the server of {@code channel}, a new HTTP/2 connection to the host of {@code rules}, can be shared. */
    void offerConnection(OriginRules rules, Channel channel) {
        String provider = rules.provider();
        if (provider == null || !(channel.remoteAddress() instanceof InetSocketAddress remote)) {
            return;
        }
        List<SharedServer> servers = serversByProvider.computeIfAbsent(provider, key -> new ArrayList<>());
        boolean direct = client.resources.isDirectOrigin(rules.origin());
        if (servers.size() < MAX_SERVERS_PER_PROVIDER
                && servers.stream().noneMatch(server -> servesHost(server, rules, direct, List.of(remote.getAddress())))
                && Connector.isShareable(channel, Origin.parse(rules.origin()).host())
                && client.resources.tryReserveConnection()) {
            SharedServer server = new SharedServer(rules, remote.getAddress(), direct, client.clock.getNanos());
            servers.add(server);
            testServer(server);
        }
    }

    /** Returns whether the response with {@code status}, which came through {@code pool}, may be from another host's server. */
    boolean isMisdirected(Exchange exchange, OriginPool pool, int status) {
        SharedServer server = pool.endpoint.server();
        if (server == null) {
            recordOwnResponse(exchange, status);
            return false;
        }
        if (status == HttpResponseStatus.MISDIRECTED_REQUEST.code()) {
            HostRoute previous = routes.get(exchange.getRules());
            if (previous == null || previous.server != null) {
                server.recordMisdirection(client.clock.getNanos());
            }
            addRoute(exchange.getRules());
            return true;
        }
        if (HttpStatusClass.CLIENT_ERROR.contains(status)
                && status != HttpResponseStatus.TOO_MANY_REQUESTS.code()
                && server.shouldVerifyError()) {
            HostRoute route = addRoute(exchange.getRules());
            route.server = server;
            route.unverifiedError = new ClientError(exchange.getUrl(), exchange.getUser(), status);
            return true;
        }
        return false;
    }

    void removeExpiredEntries(long nowNanos) {
        Iterator<HostRoute> iterator = routes.values().iterator();
        while (iterator.hasNext()
                && (nowNanos - iterator.next().createdNanos >= HINT_LIFETIME_NANOS || routes.size() > MAX_HOST_COUNT)) {
            iterator.remove();
        }
        serversByProvider.values().removeIf(servers -> {
            servers.removeIf(server -> server.isExpired(nowNanos));
            return servers.isEmpty();
        });
    }

    private void recordOwnResponse(Exchange exchange, int status) {
        HostRoute route = routes.get(exchange.getRules());
        if (route == null || route.server == null) {
            return;
        }
        ClientError error = route.unverifiedError;
        if (error != null
                && error.url().equals(exchange.getUrl())
                && error.user().equals(exchange.getUser())) {
            boolean confirmed = status == error.status();
            route.server.recordVerification(confirmed, client.clock.getNanos());
            route.unverifiedError = null;
            route.server = confirmed ? route.server : null;
        }
    }

    /** Replaces the host's route with one to its own connections. */
    private HostRoute addRoute(OriginRules rules) {
        HostRoute route = new HostRoute(client.clock.getNanos());
        routes.remove(rules);
        routes.put(rules, route);
        return route;
    }

    /** After an error or a slow lookup the host uses its own connections, whose attempts report the cause and have timeouts. */
    private void resolveRoute(OriginRules rules, HostRoute route) {
        route.waitingExchanges = new ArrayList<>();
        CompletableFuture<List<InetAddress>> lookup = client.connector.resolvePermittedAddresses(rules);
        if (!lookup.isDone()) {
            Future<?> timer = client.eventLoop.schedule(() -> lookup.cancel(false), LATE_NANOS, NANOSECONDS);
            lookup.whenComplete((addresses, error) -> timer.cancel(false));
        }
        lookup.whenComplete((addresses, error) -> completeRoute(rules, route, error == null ? addresses : List.of()));
    }

    private void completeRoute(OriginRules rules, HostRoute route, List<InetAddress> addresses) {
        boolean direct = client.resources.isDirectOrigin(rules.origin());
        for (SharedServer server : listServers(rules)) {
            if (server.isSharing() && servesHost(server, rules, direct, addresses)) {
                route.server = server;
                server.recordHost(client.clock.getNanos());
                break;
            }
        }
        List<Exchange> exchanges = route.waitingExchanges;
        route.waitingExchanges = null;
        if (exchanges != null) {
            exchanges.forEach(exchange -> submitExchange(exchange, route));
        }
    }

    private void submitExchange(Exchange exchange, HostRoute route) {
        SharedServer server = route.server;
        client.submitToServer(
                exchange, server != null && server.isSharing() && route.unverifiedError == null ? server : null);
    }

    private List<SharedServer> listServers(OriginRules rules) {
        return serversByProvider.getOrDefault(rules.provider(), List.of());
    }

    private static boolean servesHost(
            SharedServer server, OriginRules rules, boolean direct, List<InetAddress> addresses) {
        return addresses.contains(server.address)
                && server.direct == direct
                && server.rules.allowed() == rules.allowed();
    }

    /** No request waits for this handshake, which a proxy without a backend for the server's name may never answer. */
    private void testServer(SharedServer server) {
        CompletableFuture<Channel> opening =
                client.connector.openChannel(new Endpoint(server.rules, server), TlsContexts.HTTP_2_OR_1, () -> {});
        Future<?> timer = client.eventLoop.schedule(() -> opening.cancel(false), SILENCE_NANOS, NANOSECONDS);
        opening.whenComplete((channel, error) -> {
            timer.cancel(false);
            client.resources.releaseConnection();
            if (error == null) {
                channel.close();
                server.startSharing();
            }
        });
    }
}
