package io.ltq.fetch.http;

import static io.ltq.fetch.FetchTimes.HINT_LIFETIME_NANOS;
import static io.ltq.fetch.FetchTimes.LATE_NANOS;
import static io.ltq.fetch.FetchTimes.SILENCE_NANOS;
import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.ltq.engine.rdf.RdfSyntax;
import io.ltq.fetch.SendAuthority;
import io.ltq.fetch.pod.DocumentUrl;
import io.ltq.fetch.pod.Origin;
import io.ltq.fetch.pod.OriginRules;
import io.netty.channel.Channel;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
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
 * <p>Invariant: until the shared server has served an RDF document of a host, none of its other responses for that host is a
 * result. A proxy that routes by the TLS server name leads to a default backend, which answers unknown hosts with any status.
 * Its documents are no results either until it has passed its {@link BackendCheck}.
 *
 * <p>Times are on the running clock. Confined to the client's event loop.
 */
final class ConnectionSharing {
    private static final int MAX_SERVERS_PER_PROVIDER = 64;

    /** About 30 MB. An evicted host is resolved again. */
    private static final int MAX_HOST_COUNT = 1 << 17;

    /** A host with more repeated requests uses its own connections for all. */
    private static final int MAX_REPEATED_URL_COUNT = SendAuthority.POD_PERMIT_COUNT;

    /** A document from a shared connection, to be compared with the same user's from the host's own connection. */
    private record Sample(SharedServer server, DocumentUrl url, String user, ByteBuffer hash) {}

    /** Where one host's requests go. */
    private static final class HostRoute {
        final long createdNanos;

        /** Null if the host uses its own connections. */
        @Nullable
        SharedServer server;

        /** Null once the host is resolved. */
        @Nullable
        List<Exchange> waitingExchanges;

        /** Those whose response from {@link #server} was discarded. They are requested over the host's own connections. */
        Set<DocumentUrl> repeatedUrls = Set.of();

        /** Until when the responses of {@link #server} are known to be this host's. */
        long trustedUntilNanos;

        /** Whether a request was routed to {@link #server} for its {@link BackendCheck}. */
        boolean sampled;

        @Nullable
        Sample sample;

        HostRoute(long createdNanos) {
            this.createdNanos = createdNanos;
        }

        void addRepeatedUrl(DocumentUrl url) {
            repeatedUrls = repeatedUrls.isEmpty() ? new HashSet<>() : repeatedUrls;
            repeatedUrls.add(url);
            server = repeatedUrls.size() > MAX_REPEATED_URL_COUNT ? null : server;
        }
    }

    private final PodHttpClient client;
    private final Map<String, List<SharedServer>> serversByProvider = new HashMap<>();

    /** Oldest first. */
    private final Map<OriginRules, HostRoute> routes = new LinkedHashMap<>();

    private String lastRdfContentType = RdfSyntax.TURTLE.getMediaType();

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
        if (route == null || client.clock.getNanos() - route.createdNanos >= HINT_LIFETIME_NANOS) {
            route = mayShare(exchange) ? resolveRoute(rules, route) : null;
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

    /** Returns whether {@code head}, which came through {@code pool}, may be from another host's server and is to be discarded. */
    boolean isMisdirected(Exchange exchange, OriginPool pool, ResponseHead head) {
        long nowNanos = client.clock.getNanos();
        SharedServer server = pool.endpoint.server();
        HostRoute route = routes.get(exchange.getRules());
        if (server == null) {
            if (route != null
                    && route.sample == null
                    && route.repeatedUrls.contains(exchange.getUrl())
                    && isDocument(head)) {
                recordMisdirection(route, nowNanos);
            }
            return false;
        }
        route = route == null ? addRoute(exchange.getRules()) : route;
        if (head.getStatus() == HttpResponseStatus.MISDIRECTED_REQUEST.code()) {
            recordMisdirection(route, nowNanos);
            return true;
        }
        if (isDocument(head) && (server.check.hasPassed() || head.getStatus() == HttpResponseStatus.OK.code())) {
            route.trustedUntilNanos =
                    server.equals(route.server) && server.check.hasPassed() ? nowNanos + HINT_LIFETIME_NANOS : 0;
            server.recordDocument(nowNanos);
            return false;
        }
        if (nowNanos < route.trustedUntilNanos && server.equals(route.server)) {
            return false;
        }
        if (forbidsImmediateRetry(head)) {
            route.server = null;
            return false;
        }
        route.addRepeatedUrl(exchange.getUrl());
        return true;
    }

    /** Returns whether the body of a response that was not {@link #isMisdirected} goes to {@link #recordSample} instead of its exchange. */
    static boolean isSample(OriginPool pool, int status) {
        SharedServer server = pool.endpoint.server();
        return server != null && !server.check.hasPassed() && status == HttpResponseStatus.OK.code();
    }

    void recordSample(Exchange exchange, SharedServer server, Body body) {
        HostRoute route = routes.get(exchange.getRules());
        route = route == null ? addRoute(exchange.getRules()) : route;
        route.addRepeatedUrl(exchange.getUrl());
        route.sample = new Sample(server, exchange.getUrl(), exchange.getUser(), ByteBuffer.wrap(body.sha256()));
    }

    /** Compares {@code body}, which came over a connection to its own host, with that host's sample. */
    void compareSample(Exchange exchange, @Nullable Body body) {
        HostRoute route = routes.get(exchange.getRules());
        Sample sample = route == null ? null : route.sample;
        if (route == null
                || sample == null
                || !sample.url().equals(exchange.getUrl())
                || !sample.user().equals(exchange.getUser())) {
            return;
        }
        route.sample = null;
        if (body != null && sample.hash().equals(ByteBuffer.wrap(body.sha256()))) {
            route.repeatedUrls.remove(sample.url());
            sample.server().check.recordMatch(body.sha256());
        } else {
            route.server = null;
            sample.server().recordMismatch(client.clock.getNanos());
        }
    }

    void removeExpiredEntries(long nowNanos) {
        Iterator<HostRoute> iterator = routes.values().iterator();
        while (iterator.hasNext()
                && (nowNanos - iterator.next().createdNanos >= 2 * HINT_LIFETIME_NANOS
                        || routes.size() > MAX_HOST_COUNT)) {
            iterator.remove();
        }
        serversByProvider.values().removeIf(servers -> {
            servers.removeIf(server -> server.reviewExpiry(nowNanos));
            return servers.isEmpty();
        });
    }

    /** A default backend may receive a bearer token only if the policy gives it to any host of the provider. */
    private boolean mayShare(Exchange exchange) {
        OriginRules rules = exchange.getRules();
        return !rules.blocked()
                && listServers(rules).stream().anyMatch(SharedServer::isSharing)
                && (!rules.acceptsBearer()
                        || exchange.getOtherRules(requireNonNull(rules.provider()))
                                .acceptsBearer());
    }

    private boolean isDocument(ResponseHead head) {
        String contentType = head.getField(ResponseHead.Field.CONTENT_TYPE);
        if (head.getStatus() != HttpResponseStatus.OK.code() || contentType == null) {
            return head.getStatus() == HttpResponseStatus.NOT_MODIFIED.code();
        }
        if (!contentType.equals(lastRdfContentType)) {
            // Any server may answer with plain JSON.
            RdfSyntax syntax = RdfSyntax.findByContentType(contentType);
            if (syntax == null || syntax == RdfSyntax.JSON) {
                return false;
            }
            lastRdfContentType = contentType;
        }
        return true;
    }

    /** These responses pause the pod or hold a permit, and never make an answer complete. */
    private static boolean forbidsImmediateRetry(ResponseHead head) {
        return head.getStatus() == HttpResponseStatus.TOO_MANY_REQUESTS.code()
                || head.getStatus() == HttpResponseStatus.GATEWAY_TIMEOUT.code()
                || (head.getStatus() == HttpResponseStatus.SERVICE_UNAVAILABLE.code()
                        && head.getField(ResponseHead.Field.RETRY_AFTER) != null);
    }

    private static void recordMisdirection(HostRoute route, long nowNanos) {
        if (route.server != null) {
            route.server.recordMisdirection(nowNanos);
            route.server = null;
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
    private HostRoute resolveRoute(OriginRules rules, @Nullable HostRoute previous) {
        HostRoute route = addRoute(rules);
        route.waitingExchanges = new ArrayList<>();
        CompletableFuture<List<InetAddress>> lookup = client.connector.resolvePermittedAddresses(rules);
        if (!lookup.isDone()) {
            Future<?> timer = client.eventLoop.schedule(() -> lookup.cancel(false), LATE_NANOS, NANOSECONDS);
            lookup.whenComplete((addresses, error) -> timer.cancel(false));
        }
        lookup.whenComplete(
                (addresses, error) -> completeRoute(rules, route, previous, error == null ? addresses : List.of()));
        return route;
    }

    private void completeRoute(
            OriginRules rules, HostRoute route, @Nullable HostRoute previous, List<InetAddress> addresses) {
        boolean direct = client.resources.isDirectOrigin(rules.origin());
        for (SharedServer server : listServers(rules)) {
            if (server.isSharing() && servesHost(server, rules, direct, addresses)) {
                route.server = server;
                route.trustedUntilNanos =
                        previous != null && server.equals(previous.server) ? previous.trustedUntilNanos : 0;
                server.recordHost();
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
        boolean shares = server != null && server.isSharing() && !route.repeatedUrls.contains(exchange.getUrl());
        if (server != null && shares && !server.check.hasPassed()) {
            shares = !route.sampled && server.check.tryBeginSample(client.clock.getNanos());
            route.sampled |= shares;
        }
        client.submitToServer(exchange, shares ? server : null);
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
