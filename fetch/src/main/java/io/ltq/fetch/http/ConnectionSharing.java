package io.ltq.fetch.http;

import static io.ltq.fetch.FetchTimes.HINT_LIFETIME_NANOS;
import static io.ltq.fetch.FetchTimes.LATE_NANOS;
import static io.ltq.fetch.FetchTimes.SILENCE_NANOS;
import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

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
 * <p>A proxy that routes by the TLS server name leads shared connections to its default backend, which may lack a host and answer
 * for it in any way. Invariant: until a host is <em>verified</em>, the shared server gets no credential for it, and none of its
 * documents is a result. A host is verified by an anonymous response that differs from that to a {@link ControlRequest} for the same
 * path. Even then, a document counts only once the server has passed its {@link BackendCheck}, and another response only soon after
 * a document of that host.
 *
 * <p>Times are on the running clock. Confined to the client's event loop.
 */
final class ConnectionSharing {
    /**
     * The system property that turns sharing on. It cuts the CPU time of a document on a subdomain from about nine times that of plain
     * HTTP/2 to 1.5 times or less. It is off because a server that passes unknown hosts to a pod gives that pod the requests that verify
     * other hosts, above the pod limit. Turn it on only if the server of every wildcard pattern selects pods by the request's authority,
     * and itself rejects hosts that it does not have. See journal/connection-sharing.md.
     */
    private static final String SHARING_PROPERTY = "ltq.shareConnections";

    private static final int MAX_SERVERS_PER_PROVIDER = 64;

    /** About 30 MB. An evicted host is resolved again. */
    private static final int MAX_HOST_COUNT = 1 << 17;

    /** A host with more repeated requests uses its own connections for all. */
    private static final int MAX_REPEATED_URL_COUNT = SendAuthority.POD_PERMIT_COUNT;

    /** A new verification delays one request of its host by one or two round trips. */
    private static final long VERIFICATION_LIFETIME_NANOS = 60 * HINT_LIFETIME_NANOS;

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

        /** The server that has shown that it has this host. */
        @Nullable
        SharedServer verifiedServer;

        long verifiedUntilNanos;

        /** The response to the {@link ControlRequest} for each URL that was routed to {@link #server} in order to verify the host. */
        Map<DocumentUrl, ResponseKind> controls = Map.of();

        /** Whether a request was routed to {@link #server} for its {@link BackendCheck}. */
        boolean sampled;

        /** Whether that request verified the host without its credential, so that the sample is still to be taken. */
        boolean awaitsSample;

        @Nullable
        Sample sample;

        HostRoute(long createdNanos) {
            this.createdNanos = createdNanos;
        }

        boolean isVerified(SharedServer sharedServer, long nowNanos) {
            return sharedServer.equals(verifiedServer) && nowNanos < verifiedUntilNanos;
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

    /** Returns the shared server to which the host of {@code rules} was last routed, if any. */
    @Nullable
    SharedServer findServer(OriginRules rules) {
        HostRoute route = rules.provider() == null ? null : routes.get(rules);
        return route == null || route.server == null || !route.server.isSharing() ? null : route.server;
    }

    /** Tests whether the server of {@code channel}, a new HTTP/2 connection to the host of {@code rules}, can be shared. */
    void offerConnection(OriginRules rules, Channel channel) {
        String provider = rules.provider();
        if (provider == null
                || !Boolean.getBoolean(SHARING_PROPERTY)
                || !(channel.remoteAddress() instanceof InetSocketAddress remote)) {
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

    /** Returns whether {@code exchange}, which is about to be written to {@code pool}, goes to a shared server that may lack its host. */
    boolean isUnverified(Exchange exchange, OriginPool pool) {
        SharedServer server = pool.endpoint.server();
        if (server == null) {
            return false;
        }
        HostRoute route = routes.get(exchange.getRules());
        return route == null || !route.isVerified(server, client.clock.getNanos());
    }

    /**
     * Returns whether {@code head}, which came through {@code pool}, may be from another host's server and is to be discarded.
     * {@code wasUnverified} is the result of {@link #isUnverified} at the write.
     */
    boolean isMisdirected(Exchange exchange, OriginPool pool, ResponseHead head, boolean wasUnverified) {
        long nowNanos = client.clock.getNanos();
        SharedServer server = pool.endpoint.server();
        HostRoute route = routes.get(exchange.getRules());
        if (server == null) {
            if (route != null
                    && route.sample == null
                    && route.repeatedUrls.contains(exchange.getUrl())
                    && ResponseKind.of(head) == ResponseKind.DOCUMENT) {
                recordMisdirection(route, nowNanos);
            }
            return false;
        }
        route = route == null ? addRoute(exchange.getRules()) : route;
        if (head.getStatus() == HttpResponseStatus.MISDIRECTED_REQUEST.code()) {
            recordMisdirection(route, nowNanos);
            return true;
        }
        ResponseKind kind = ResponseKind.of(head);
        if (wasUnverified && !forbidsImmediateRetry(head)) {
            if (!tryVerifyHost(route, server, exchange.getUrl(), kind)) {
                return true;
            }
            if (HeaderField.hasCredential(exchange.getHeaderFields())) {
                route.awaitsSample = route.sampled;
                return true;
            }
        }
        if (kind == ResponseKind.DOCUMENT
                && (server.check.hasPassed() || head.getStatus() == HttpResponseStatus.OK.code())) {
            route.trustedUntilNanos =
                    server.equals(route.server) && server.check.hasPassed() ? nowNanos + HINT_LIFETIME_NANOS : 0;
            server.recordDocument(nowNanos);
            return false;
        }
        if (!wasUnverified && nowNanos < route.trustedUntilNanos && server.equals(route.server)) {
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
            route.verifiedServer = null;
            sample.server().recordMismatch(client.clock.getNanos());
        }
    }

    void removeExpiredEntries(long nowNanos) {
        Iterator<HostRoute> iterator = routes.values().iterator();
        while (iterator.hasNext()
                && (nowNanos - iterator.next().createdNanos >= VERIFICATION_LIFETIME_NANOS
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

    /** Evaluates the response of {@code kind} to an anonymous request for {@code url}. */
    private boolean tryVerifyHost(HostRoute route, SharedServer server, DocumentUrl url, ResponseKind kind) {
        long nowNanos = client.clock.getNanos();
        if (route.isVerified(server, nowNanos)) {
            return true;
        }
        ResponseKind control = route.controls.get(url);
        if (control == null || !server.equals(route.server)) {
            // The route has changed since the request was submitted.
            return false;
        }
        if (kind.verifiesHost(control)) {
            route.verifiedServer = server;
            route.verifiedUntilNanos = nowNanos + VERIFICATION_LIFETIME_NANOS;
            route.controls = Map.of();
            return true;
        }
        if (kind == ResponseKind.DENIAL) {
            // A private document at a server that also denies unknown hosts is no sign of misdirection.
            route.server = null;
        } else {
            route.addRepeatedUrl(url);
        }
        return false;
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
        route.verifiedServer = null;
    }

    /** Replaces the host's route with one to its own connections. */
    private HostRoute addRoute(OriginRules rules) {
        HostRoute route = new HostRoute(client.clock.getNanos());
        HostRoute previous = routes.remove(rules);
        if (previous != null) {
            route.verifiedServer = previous.verifiedServer;
            route.verifiedUntilNanos = previous.verifiedUntilNanos;
        }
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
        if (server == null
                || !server.isSharing()
                || route.repeatedUrls.contains(exchange.getUrl())
                || (!server.check.hasPassed() && !tryBeginSample(route, server))) {
            client.submitToServer(exchange, null);
        } else if (route.isVerified(server, client.clock.getNanos())) {
            client.submitToServer(exchange, server);
        } else {
            server.getControlResponse(client, exchange)
                    .thenAccept(control -> submitForVerification(exchange, route, server, control));
        }
    }

    private boolean tryBeginSample(HostRoute route, SharedServer server) {
        boolean begins = route.awaitsSample || (!route.sampled && server.check.tryBeginSample(client.clock.getNanos()));
        route.sampled |= begins;
        route.awaitsSample = false;
        return begins;
    }

    private void submitForVerification(Exchange exchange, HostRoute route, SharedServer server, ResponseKind control) {
        if (control.allowsVerification() && server.isSharing() && server.equals(route.server)) {
            route.controls = route.controls.isEmpty() ? new HashMap<>() : route.controls;
            route.controls.put(exchange.getUrl(), control);
            client.submitToServer(exchange, server);
            return;
        }
        if (control == ResponseKind.DOCUMENT) {
            recordMisdirection(route, client.clock.getNanos());
        }
        client.submitToServer(exchange, null);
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
