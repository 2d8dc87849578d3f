package io.ltq.fetch.http;

import io.ltq.engine.spi.FetchPriority;
import io.ltq.fetch.pod.Origin;
import io.ltq.fetch.pod.OriginRules;
import io.netty.channel.Channel;
import io.netty.handler.ssl.ApplicationProtocolNames;
import io.netty.handler.ssl.SslHandler;
import org.jspecify.annotations.Nullable;

/**
 * One {@link Endpoint}'s connections and the exchanges that wait for one. An exchange is not bound to a connection attempt: it
 * takes whichever connection is available first.
 *
 * <p>A request that might make an HTTP/2 server end a shared connection moves to the origin's exclusive pool, whose connections
 * carry one request at a time. Confined to its event loop.
 */
final class OriginPool {
    final PodHttpClient client;
    final Endpoint endpoint;
    final OriginRules rules;
    final Origin origin;
    /** Null if the connections serve several hosts. */
    final @Nullable HeaderField authority;

    final byte[] http1CommonHead;
    final OriginEvidence evidence;
    final ExchangeQueue queue = new ExchangeQueue();
    final PoolQuota quota = new PoolQuota(this);
    final ConnectionOpener opener;
    final AcceptProbe acceptProbe;
    final IdleConnectionKeeper idleKeeper = new IdleConnectionKeeper(this);
    final ServerLimits limits;
    /** Whether this is the origin's pool for the requests that it refuses over HTTP/2. */
    final boolean http1Only;

    /** Since when {@link #queue} has not been empty. */
    long backlogStartNanos;

    /** When {@link BacklogMonitor} last visited the exchanges. */
    long lastReviewNanos;
    /** The longest wait of an exchange at that visit. */
    long longestWaitNanos;

    /** The last is used first, so that surplus connections stay idle and expire. */
    private final ConnectionList available = new ConnectionList();

    /** Null unless this is an exclusive pool. */
    private final @Nullable OriginPool sharedPool;

    private @Nullable OriginPool exclusivePool;
    private int establishedCount;
    /** Whether requests share HTTP/2 connections, or may do so until ALPN says otherwise. */
    private boolean multiplexed;

    private boolean dispatchRequested;

    OriginPool(PodHttpClient client, Endpoint endpoint, boolean http1Only, @Nullable OriginPool sharedPool) {
        this.http1Only = http1Only;
        this.sharedPool = sharedPool;
        limits = sharedPool == null ? new ServerLimits() : sharedPool.limits;
        this.client = client;
        this.endpoint = endpoint;
        rules = endpoint.rules();
        origin = Origin.parse(rules.origin());
        HeaderField host = new HeaderField(HeaderField.Name.AUTHORITY, origin.authority());
        authority = endpoint.server() == null ? host : null;
        http1CommonHead = Http1Connection.encodeCommonHead(host);
        multiplexed = !isExclusive() && mayUseHttp2();
        evidence = new OriginEvidence(client, client.resources.getServerQueues().getQueue(rules));
        opener = new ConnectionOpener(this, client);
        acceptProbe = new AcceptProbe(this);
    }

    void addExchange(Exchange exchange) {
        if (multiplexed && exchange.requiresNewConnection() && tryMoveExchange(exchange)) {
            return;
        }
        if (!hasExchanges()) {
            backlogStartNanos = client.clock.getNanos();
        }
        queue.addExchange(exchange, multiplexed);
        if (exchange.getPriority() == FetchPriority.URGENT) {
            client.scheduleDispatch(this, false);
        } else {
            requestDispatch();
        }
    }

    boolean mayUseHttp2() {
        return !http1Only && (origin.secure() || rules.http2PriorKnowledge());
    }

    boolean servesSeveralHosts() {
        return authority == null;
    }

    /** Returns the rules of the host of {@code exchange}, which is in this pool. That usually saves the cache misses on it. */
    OriginRules getHostRules(Exchange exchange) {
        return servesSeveralHosts() ? exchange.getRules() : rules;
    }

    /** Reacts to a failed attempt. If it leaves a shared server without a connection, each host tries its own addresses and name. */
    boolean tryStopSharing() {
        SharedServer server = endpoint.server();
        if (server == null || establishedCount > 0) {
            return false;
        }
        server.stopSharing(client.clock.getNanos());
        queue.retainExchanges(exchange -> {
            client.submitToServer(exchange, null);
            return false;
        });
        return true;
    }

    boolean isMultiplexed() {
        return multiplexed;
    }

    boolean isExclusive() {
        return sharedPool != null;
    }

    /** Moves {@code exchange}, which is about to be written over HTTP/2, to the origin's other pool if it belongs there. */
    boolean tryMoveExchange(Exchange exchange) {
        boolean shareable = !exchange.requiresOwnConnection() && limits.acceptsSize(exchange);
        if (shareable != isExclusive()) {
            return false;
        }
        if (sharedPool != null) {
            sharedPool.addExchange(exchange);
            return true;
        }
        if (exclusivePool == null) {
            exclusivePool = new OriginPool(client, endpoint, false, this);
        }
        exclusivePool.addExchange(exchange);
        return true;
    }

    void requestDispatch() {
        if (!dispatchRequested && hasExchanges()) {
            dispatchRequested = true;
            client.scheduleDispatch(this, establishedCount > 0);
        }
    }

    /** Sends what the connections can take and opens more. Returns false if a needed one cannot be opened yet. */
    boolean dispatchExchanges() {
        dispatchRequested = false;
        while (queue.getAnyConnectionCount() > 0 && !available.isEmpty()) {
            int waitingCount = queue.size();
            int availableCount = available.size();
            Connection connection = available.getLast();
            if (connection.hasStaleRetransmissionTimeout()) {
                connection.closeConnection(Failure.CLOSED_BY_CLIENT);
            } else {
                queue.sendRequests(connection);
            }
            if (available.size() == availableCount && queue.size() == waitingCount) {
                break;
            }
        }
        quota.seekConfirmationsIfFull();
        int shortfall = available.isEmpty() ? queue.getAnyConnectionCount() : 0;
        int neededCount = shortfall + queue.getNewConnectionCount();
        boolean opened = opener.openConnections(multiplexed ? limits.countConnections(neededCount) : neededCount);
        if (hasExchanges()) {
            client.backlogMonitor.monitorPool(this);
        }
        removeIfUnused();
        return opened;
    }

    int getWaitingCount() {
        return queue.size();
    }

    int getEstablishedCount() {
        return establishedCount;
    }

    /** Returns the number of connections without capacity, which over HTTP/1.1 is that of the open requests. */
    int getBusyCount() {
        return establishedCount - available.size();
    }

    /** Records whether {@code connection} can take another request and whether it has none. */
    void updateConnection(Connection connection, boolean hasCapacity, boolean idle) {
        client.setIdle(connection, idle);
        if (hasCapacity) {
            available.add(connection.availableNode);
        } else {
            available.remove(connection.availableNode);
        }
        if (hasCapacity || multiplexed) {
            requestDispatch();
        }
    }

    /** Closes the idle connections that keep others in the server's accept queue. */
    void releaseIdleConnections(long nowNanos) {
        while (!multiplexed
                && !available.isEmpty()
                && evidence.acceptQueue.tryReleaseConnection(
                        nowNanos - available.getFirst().idleSinceNanos, nowNanos)) {
            available.getFirst().closeConnection(Failure.CLOSED_BY_CLIENT);
        }
    }

    /** Closes the HTTP/1.1 connections that have been idle for {@code minIdleNanos}. */
    void closeIdleConnections(long minIdleNanos, long nowNanos) {
        while (hasIdleConnections() && nowNanos - available.getFirst().idleSinceNanos >= minIdleNanos) {
            available.getFirst().closeConnection(Failure.CLOSED_BY_CLIENT);
        }
    }

    /** Closes the HTTP/1.1 connections that {@link #idleKeeper} gives up. Returns whether it may give up another. */
    boolean closeExpiredConnections(long nowNanos) {
        while (hasIdleConnections()
                && !needsIdleConnections()
                && available.getFirst() instanceof Http1Connection oldest
                && idleKeeper.reviewConnection(oldest, available.size(), nowNanos)) {
            oldest.closeConnection(Failure.CLOSED_BY_CLIENT);
        }
        boolean needsReview = !multiplexed
                && (establishedCount > 1
                        || (establishedCount == 1
                                && (available.isEmpty()
                                        || (available.getFirst() instanceof Http1Connection last
                                                && idleKeeper.isNewest(last)))));
        if (!needsReview) {
            idleKeeper.cancelProbe();
        }
        return needsReview;
    }

    /** Returns whether an HTTP/1.1 connection has no request. */
    boolean hasIdleConnections() {
        return !multiplexed && !available.isEmpty();
    }

    boolean needsIdleConnections() {
        return queue.getAnyConnectionCount() > 0;
    }

    void removeConnection(Connection connection) {
        available.remove(connection.availableNode);
        if (--establishedCount == 0) {
            acceptProbe.cancelProbe();
            idleKeeper.cancelProbe();
        }
        client.removeConnection(connection);
        requestDispatch();
        removeIfUnused();
    }

    /** Reacts to a connection on which TCP has given up, and returns the failure of its requests. */
    Failure handlePathFailure() {
        client.resources.connectionHistory.recordPathFailure();
        if (evidence.recordPathFailure(client.clock.updateTime())) {
            return new Failure(Failure.Kind.REFUSED, "The network path to the server is congested");
        }
        // Each idle connection to a lost host would hold a retry until TCP gives up again.
        while (!multiplexed && !available.isEmpty()) {
            available.getLast().closeConnection(Failure.CLOSED_BY_CLIENT);
        }
        return new Failure(Failure.Kind.PATH_FAILED, "The server's host stopped acknowledging packets");
    }

    /** Starts the protocol that {@code channel} has negotiated. */
    Connection createConnection(Channel channel) {
        SslHandler tls = channel.pipeline().get(SslHandler.class);
        boolean http2 = tls == null ? mayUseHttp2() : ApplicationProtocolNames.HTTP_2.equals(tls.applicationProtocol());
        multiplexed = http2 && !isExclusive();
        return http2 ? new Http2Connection(this, channel) : new Http1Connection(this, channel);
    }

    void addConnection(Connection connection) {
        connection.boundRetransmissions();
        establishedCount++;
        updateConnection(connection, true, true);
        client.addConnection(connection);
        if (connection instanceof Http1Connection http1 && origin.secure() && !connection.isClosed()) {
            idleKeeper.recordAccept(http1, client.clock.getNanos());
        }
        if (multiplexed && !servesSeveralHosts() && !connection.isClosed()) {
            client.sharing.offerConnection(rules, connection.channel);
        }
        if (!connection.isClosed()) {
            queue.sendFirstRequests(connection);
        }
        client.scheduleDispatch(this, false);
    }

    void removeIfUnused() {
        if (establishedCount > 0 || opener.getAttemptCount() > 0 || hasExchanges() || exclusivePool != null) {
            return;
        }
        if (evidence.isPathCongested(client.clock.getNanos())) {
            client.dispatchOnNextTick(this);
        } else {
            client.removePool(this);
            if (sharedPool != null && equals(sharedPool.exclusivePool)) {
                sharedPool.exclusivePool = null;
                sharedPool.removeIfUnused();
            }
        }
    }

    private boolean hasExchanges() {
        return queue.size() > 0;
    }
}
