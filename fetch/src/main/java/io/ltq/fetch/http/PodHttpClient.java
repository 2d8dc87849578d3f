package io.ltq.fetch.http;

import static io.ltq.fetch.FetchTimes.HINT_LIFETIME_NANOS;
import static io.ltq.fetch.FetchTimes.MAX_TICK_NANOS;
import static io.ltq.fetch.FetchTimes.SURPLUS_IDLE_NANOS;
import static io.ltq.fetch.FetchTimes.TICK_NANOS;

import io.ltq.engine.spi.Representation;
import io.ltq.fetch.FetchCounter;
import io.ltq.fetch.FetchCounters;
import io.ltq.fetch.RunningClock;
import io.ltq.fetch.SendAuthority;
import io.ltq.fetch.Transports;
import io.ltq.fetch.http.congestion.CongestionDetector;
import io.ltq.fetch.pod.OriginRules;
import io.netty.channel.Channel;
import io.netty.channel.EventLoop;
import it.unimi.dsi.fastutil.objects.ObjectLinkedOpenHashSet;
import java.net.SocketAddress;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import org.jspecify.annotations.Nullable;

/**
 * The connection pools of one event loop, to which it is confined. Submitting an exchange never writes or calls back;
 * the loop's owner decides when to write by calling {@link #sendRequests}.
 */
public final class PodHttpClient implements AutoCloseable {

    /** An origin holds at most this multiple of the unused connections, so a hanging one leaves some to the others. */
    private static final int ORIGIN_SHARE_FACTOR = 8;
    /** Idle connections are closed to keep this fraction of the limit spare for the small origins of all loops. */
    private static final int SPARE_FRACTION_DIVISOR = 64;

    /** Bounds the bodies that expand at once. The common pool's threads may all be waiting for embedded queries. */
    private static final Executor DECODERS =
            Executors.newWorkStealingPool(Math.max(1, Runtime.getRuntime().availableProcessors() - 1));

    final EventLoop eventLoop;
    final DecoderQueue decoderQueue;
    final Connector connector;
    final ClientResources resources;
    final RunningClock clock;
    final FetchCounters counters;
    final ExchangePrefetcher prefetcher;
    final CongestionDetector congestion = new CongestionDetector();
    final BacklogMonitor backlogMonitor = new BacklogMonitor(this);
    final LargeTransfers largeTransfers = new LargeTransfers(this);
    final ConnectionSharing sharing = new ConnectionSharing(this);
    final SilentServers silentServers = new SilentServers(this);
    final ParserBuffers parserBuffers = new ParserBuffers();
    private final Runnable workListener;

    private final Map<OriginRules, OriginPool> pools = new HashMap<>();
    private final Map<OriginRules, OriginPool> http1OnlyPools = new HashMap<>();
    private final Map<SharedServer, OriginPool> poolsByServer = new HashMap<>();
    /** Separate from the pools, which are removed with their last connection. */
    private final Map<Endpoint, UnreadRequests> unreadRequests = new LinkedHashMap<>();

    private final Map<String, UnansweredRequests> unansweredByOrigin = new LinkedHashMap<>();
    private final Map<Endpoint, HeldExchanges> heldExchanges = new LinkedHashMap<>();

    private final ArrayDeque<OriginPool> unbatchedPools = new ArrayDeque<>();
    private final ArrayDeque<OriginPool> batchingPools = new ArrayDeque<>();
    /** Pools that need a connection and may not open it yet, or that are unused and may not be removed yet. */
    private final ObjectLinkedOpenHashSet<OriginPool> waitingPools = new ObjectLinkedOpenHashSet<>();

    private final Set<Connection> connections = new LinkedHashSet<>();
    private final Set<Connection> blockedConnections = new LinkedHashSet<>();
    /** The connections that may have requests whose arrival is unconfirmed. */
    private final Set<Http2Connection> monitoredConnections = new LinkedHashSet<>();

    /** The HTTP/1.1 pools whose {@link IdleConnectionKeeper} may give up a connection. */
    private final Set<OriginPool> expiringPools = new LinkedHashSet<>();

    /** The HTTP/1.1 connection that each server accepted last, unless it has had a free worker since. */
    final Map<SocketAddress, Connection> newestByAddress = new HashMap<>();

    private final ConnectionList idleConnections = new ConnectionList();
    private final ArrayDeque<Channel> unflushedChannels = new ArrayDeque<>();
    private long lastReviewPeriod;
    private boolean closed;

    /** The number of pools with a connection attempt in progress. */
    int connectingPoolCount;
    /** When this process may last have been cut off from the network, or -1. */
    long lastOwnOutageNanos = -1;

    private long lastPathFailureNanos = -1;
    private int pathFailureCount;

    /** {@code workListener} runs whenever there is something new to send. */
    public PodHttpClient(
            Connector connector,
            RunningClock clock,
            FetchCounters counters,
            Runnable workListener,
            ExchangePrefetcher prefetcher) {
        this.prefetcher = prefetcher;
        this.eventLoop = connector.eventLoop;
        decoderQueue = new DecoderQueue(eventLoop, DECODERS);
        this.connector = connector;
        this.resources = connector.resources;
        this.clock = clock;
        this.counters = counters;
        this.workListener = workListener;
    }

    public void recordOwnOutage() {
        lastOwnOutageNanos = clock.getNanos();
    }

    public void submitExchange(Exchange exchange) {
        OriginRules rules = exchange.getRules();
        if (exchange.getUrl().representation() == Representation.LISTED_ISSUER_METADATA) {
            resources.connectionHistory.addListedIssuerOrigin(rules.origin());
        }
        sharing.routeExchange(exchange);
    }

    /** Returns the quota of the pool that would take an exchange for the host of {@code rules}, if that pool exists. */
    public @Nullable SendQuota findQuota(OriginRules rules) {
        SharedServer server = sharing.findServer(rules);
        OriginPool pool = server == null ? pools.get(rules) : poolsByServer.get(server);
        return pool == null ? null : pool.quota;
    }

    /** Sends {@code exchange} over the connections of {@code server}, or if that is null over those of its own host. */
    void submitToServer(Exchange exchange, @Nullable SharedServer server) {
        if (!silentServers.tryHoldExchange(exchange, server)) {
            submitWithoutSilenceCheck(exchange, server);
        }
    }

    /** As {@link #submitToServer}, whatever {@link SilentServers} knows. */
    void submitWithoutSilenceCheck(Exchange exchange, @Nullable SharedServer server) {
        Endpoint endpoint = exchange.followsFormerOwner() ? Endpoint.of(exchange, server) : null;
        if (endpoint != null && (heldExchanges.containsKey(endpoint) || !hasRecentResponse(endpoint))) {
            heldExchanges
                    .computeIfAbsent(endpoint, key -> new HeldExchanges(this, key))
                    .addExchange(exchange);
        } else {
            addToPool(exchange, server);
        }
    }

    /** A former owner's last write precedes such a response, because its successor's permits follow that write by longer. */
    boolean hasRecentResponse(Endpoint endpoint) {
        OriginPool pool = findPool(endpoint);
        return pool != null && pool.evidence.hasResponseWithin(SendAuthority.FORWARDING_BOUND_NANOS, clock.getNanos());
    }

    @Nullable
    OriginPool findPool(Endpoint endpoint) {
        return endpoint.server() == null ? pools.get(endpoint.rules()) : poolsByServer.get(endpoint.server());
    }

    void addToPool(Exchange exchange, @Nullable SharedServer server) {
        Map<OriginRules, OriginPool> poolsByRules = getPools(exchange.requiresHttp1());
        OriginPool pool = server == null ? poolsByRules.get(exchange.getRules()) : poolsByServer.get(server);
        if (pool == null) {
            pool = new OriginPool(this, Endpoint.of(exchange, server), exchange.requiresHttp1(), null);
            if (server == null) {
                poolsByRules.put(pool.rules, pool);
            } else {
                poolsByServer.put(server, pool);
            }
            backlogMonitor.addPool(pool);
        }
        pool.addExchange(exchange);
    }

    /**
     * Sends requests and opens connections. Without {@code flushBatches}, pools with connections go on collecting. Returns the
     * number of HTTP/2 pools that had collected requests, which is that of the packets that a longer batch would share.
     */
    public int sendRequests(boolean flushBatches) {
        int multiplexedCount = 0;
        while (!unbatchedPools.isEmpty() || (flushBatches && !batchingPools.isEmpty())) {
            boolean isBatch = unbatchedPools.isEmpty();
            OriginPool pool = isBatch ? batchingPools.remove() : unbatchedPools.remove();
            multiplexedCount += isBatch && pool.isMultiplexed() ? 1 : 0;
            dispatchPool(pool);
        }
        while (flushBatches && !unflushedChannels.isEmpty()) {
            unflushedChannels.remove().flush();
        }
        return multiplexedCount;
    }

    /** Probes connections, closes idle ones that have expired or are needed elsewhere, and lets waiting pools connect. */
    public void maintainConnections() {
        resetUnauthorizedConnections();
        largeTransfers.reviewTransfers();
        reviewIfDue();
        boolean closedOne = true;
        while (closedOne) {
            closedOne = closeIdleConnection(isNearLimit() ? SURPLUS_IDLE_NANOS : HINT_LIFETIME_NANOS);
        }
        for (int count = waitingPools.size(); count > 0 && !waitingPools.isEmpty() && getUnusedCount() > 0; count--) {
            dispatchPool(waitingPools.removeFirst());
        }
    }

    /** Resets each connection that may still hold a request whose authority is lost, unless the kernel bounds that. */
    public void resetUnauthorizedConnections() {
        for (Connection connection : List.copyOf(Transports.isEpoll() ? blockedConnections : connections)) {
            if (connection.hasUnauthorizedRequest()) {
                connection.closeConnection(Failure.AUTHORITY_LOST);
            }
        }
    }

    /**
     * Resets the HTTP/1.1 connections whose request has lost its authority and is unacknowledged. A retransmission over a slow
     * route could arrive after the arrival bound. An HTTP/2 connection carries other pods' requests too, and checks its own.
     */
    public void stopUnauthorizedRetransmissions() {
        for (Connection connection : List.copyOf(connections)) {
            if (connection instanceof Http1Connection && connection.hasUnauthorizedRequest()) {
                TcpState state = connection.readTcpState();
                if (state != null && !state.acknowledged()) {
                    connection.closeConnection(Failure.AUTHORITY_LOST);
                }
            }
        }
    }

    @Override
    public void close() {
        closed = true;
        List.copyOf(connections).forEach(connection -> connection.closeConnection(Failure.AUTHORITY_LOST));
        unreadRequests.values().forEach(requests -> requests.probe.cancelProbe());
        heldExchanges.values().forEach(HeldExchanges::cancelProbe);
        silentServers.cancelProbes();
        connector.close();
    }

    /** Returns when this loop noticed that TCP had last given up on a connection of any loop, or -1. */
    long readLastPathFailureNanos() {
        int count = resources.connectionHistory.getPathFailureCount();
        if (count != pathFailureCount) {
            pathFailureCount = count;
            lastPathFailureNanos = clock.getNanos();
        }
        return lastPathFailureNanos;
    }

    boolean isClosed() {
        return closed;
    }

    /** Returns the number of connections with an open request. */
    int getBusyCount() {
        return connections.size() - idleConnections.size();
    }

    void scheduleDispatch(OriginPool pool, boolean batching) {
        (batching ? batchingPools : unbatchedPools).add(pool);
        workListener.run();
    }

    void dispatchOnNextTick(OriginPool pool) {
        waitingPools.add(pool);
    }

    void monitorConnection(Http2Connection connection) {
        monitoredConnections.add(connection);
    }

    void flushLater(Channel channel) {
        unflushedChannels.add(channel);
    }

    /**
     * Reserves a file descriptor for an origin that holds {@code heldCount} and has {@code waitingCount} requests. One with more
     * requests than connections, or with hardly any connections, may close any connection that has been idle for a tick.
     */
    boolean tryReserveConnection(int heldCount, int waitingCount) {
        if (heldCount > ORIGIN_SHARE_FACTOR * (getUnusedCount() - 1L)) {
            return false;
        }
        if (heldCount >= SendAuthority.POD_PERMIT_COUNT) {
            long minIdleNanos = waitingCount > heldCount ? TICK_NANOS : SURPLUS_IDLE_NANOS;
            return (!isNearLimit() || closeIdleConnection(minIdleNanos)) && resources.tryReserveConnection();
        }
        return resources.tryReserveConnection()
                || (closeIdleConnection(TICK_NANOS) && resources.tryReserveConnection());
    }

    void addConnection(Connection connection) {
        connections.add(connection);
        if (connection instanceof Http1Connection) {
            expiringPools.add(connection.pool);
        }
        counters.addCount(FetchCounter.CONNECTIONS_OPENED, 1);
        if (closed) {
            connection.closeConnection(Failure.AUTHORITY_LOST);
        }
    }

    void removeConnection(Connection connection) {
        connections.remove(connection);
        if (connection instanceof Http1Connection http1) {
            newestByAddress.remove(http1.address);
        }
        idleConnections.remove(connection.idleNode);
        resources.releaseConnection();
    }

    void removePool(OriginPool pool) {
        getPools(pool.http1Only).remove(pool.rules, pool);
        poolsByServer.remove(pool.endpoint.server(), pool);
        waitingPools.remove(pool);
        backlogMonitor.removePool(pool);
    }

    UnreadRequests getUnreadRequests(Endpoint endpoint) {
        return unreadRequests.computeIfAbsent(endpoint, key -> new UnreadRequests(this, key));
    }

    UnansweredRequests getUnansweredRequests(OriginRules rules) {
        return unansweredByOrigin.computeIfAbsent(rules.origin(), origin -> new UnansweredRequests());
    }

    void recordBackendResponse(OriginRules rules, long sentNanos) {
        UnansweredRequests requests = unansweredByOrigin.isEmpty() ? null : unansweredByOrigin.get(rules.origin());
        if (requests != null) {
            requests.recordBackendResponse(sentNanos);
        }
    }

    void setIdle(Connection connection, boolean idle) {
        if (!idle) {
            idleConnections.remove(connection.idleNode);
        } else if (idleConnections.add(connection.idleNode)) {
            connection.idleSinceNanos = clock.getNanos();
        }
    }

    void setWriteBlocked(Connection connection, boolean blocked) {
        if (blocked) {
            blockedConnections.add(connection);
        } else {
            blockedConnections.remove(connection);
        }
    }

    boolean isNearLimit() {
        return resources.getSpareConnectionCount() <= resources.getMaxConnectionCount() / SPARE_FRACTION_DIVISOR;
    }

    /** Examines all that waits for evidence or for a resource. The periods are aligned with the loop's ticks. */
    private void reviewIfDue() {
        long period = Math.floorDiv(clock.getMonotonicNanos(), MAX_TICK_NANOS);
        if (period != lastReviewPeriod) {
            lastReviewPeriod = period;
            readLastPathFailureNanos();
            monitoredConnections.removeIf(connection -> !connection.checkUnconfirmedRequests());
            for (UnreadRequests requests : List.copyOf(unreadRequests.values())) {
                if (!requests.reviewEntries(clock.getNanos())) {
                    unreadRequests.remove(requests.endpoint);
                }
            }
            unansweredByOrigin.values().removeIf(requests -> !requests.reviewRequests(clock.getNanos()));
            for (HeldExchanges held : List.copyOf(heldExchanges.values())) {
                if (!held.reviewExchanges(clock.getNanos())) {
                    heldExchanges.remove(held.endpoint);
                }
            }
            largeTransfers.deferredRetries.reviewRetries(clock.getNanos());
            silentServers.reviewServers(clock.getNanos());
            sharing.removeExpiredEntries(clock.getNanos());
            backlogMonitor.reviewPools(clock.getNanos());
            expiringPools.removeIf(pool -> !pool.closeExpiredConnections(clock.getNanos()));
        }
    }

    private Map<OriginRules, OriginPool> getPools(boolean http1Only) {
        return http1Only ? http1OnlyPools : pools;
    }

    private int getUnusedCount() {
        return resources.getSpareConnectionCount() + idleConnections.size();
    }

    private void dispatchPool(OriginPool pool) {
        if (!pool.dispatchExchanges()) {
            dispatchOnNextTick(pool);
        }
    }

    private boolean closeIdleConnection(long minIdleNanos) {
        Connection oldest = idleConnections.isEmpty() ? null : idleConnections.getFirst();
        if (oldest == null
                || clock.getNanos() - oldest.idleSinceNanos < minIdleNanos
                || oldest.pool.needsIdleConnections()) {
            return false;
        }
        oldest.closeConnection(Failure.CLOSED_BY_CLIENT);
        return true;
    }
}
