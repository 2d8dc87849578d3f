package io.ltq.fetch.http;

import static java.util.Objects.requireNonNullElse;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.ltq.engine.spi.FetchPriority;
import io.ltq.fetch.pod.Origin;
import io.ltq.fetch.pod.OriginRules;
import io.netty.channel.Channel;
import io.netty.channel.ChannelException;
import io.netty.handler.ssl.ApplicationProtocolNames;
import io.netty.handler.ssl.SslHandler;
import java.util.ArrayDeque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeoutException;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One origin's connections and the exchanges that wait for one. An exchange is not bound to a connection attempt: it
 * takes whichever connection is available first. The queue is bounded by the pods' permits. Confined to its event loop.
 */
final class OriginPool {
    private static final Logger LOG = LoggerFactory.getLogger(OriginPool.class);

    private static final long CONNECT_BACKOFF_NANOS = MILLISECONDS.toNanos(20);
    /** If TCP gives up although the origin has sent something this recently, the path is congested, not broken. */
    private static final long MAX_CONGESTED_SILENCE_NANOS = MILLISECONDS.toNanos(1500);
    /** For how long after that connection attempts do not time out. */
    private static final long CONGESTION_GRACE_NANOS = SECONDS.toNanos(15);

    /** The running clock's time and total stall at the start of a connection attempt, and its timeout. */
    private record Attempt(long startNanos, long stalledNanos, long timeoutNanos) {}

    final PodHttpClient client;
    final OriginRules rules;
    final Origin origin;
    final HeaderField authority;
    final byte[] http1CommonHead;
    final RoundTrips roundTrips = new RoundTrips();

    private final ConnectPacer pacer = new ConnectPacer();
    private final ArrayDeque<Exchange> queue = new ArrayDeque<>();
    private final ArrayDeque<Exchange> newConnectionQueue = new ArrayDeque<>(1);
    /** The last is used first, so that surplus connections stay idle and expire. */
    private final ConnectionList available = new ConnectionList();

    private int establishedCount;
    private int attemptCount;
    private long nextAttemptNanos;
    private long congestedUntilNanos;
    private long lastEstablishedNanos = -1;
    /** Whether the origin speaks HTTP/2, or may do so until ALPN says otherwise. */
    private boolean multiplexed;

    private boolean dispatchRequested;

    OriginPool(PodHttpClient client, OriginRules rules) {
        this.client = client;
        this.rules = rules;
        origin = Origin.parse(rules.origin());
        authority = new HeaderField(HeaderField.Name.AUTHORITY, origin.authority());
        http1CommonHead = Http1Connection.encodeCommonHead(authority);
        multiplexed = origin.secure() || rules.http2PriorKnowledge();
    }

    void addExchange(Exchange exchange) {
        ArrayDeque<Exchange> target = exchange.requiresNewConnection() ? newConnectionQueue : queue;
        if (multiplexed || exchange.getPriority() == FetchPriority.BACKGROUND) {
            target.addLast(exchange);
        } else {
            target.addFirst(exchange);
        }
        if (exchange.getPriority() == FetchPriority.URGENT) {
            client.scheduleDispatch(this, false);
        } else {
            requestDispatch();
        }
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
        while (!queue.isEmpty() && !available.isEmpty()) {
            int availableCount = available.size();
            available.getLast().sendRequests(queue);
            if (available.size() == availableCount) {
                break;
            }
        }
        int shortfall = available.isEmpty() ? queue.size() : 0;
        int attemptLimit = multiplexed ? 1 : pacer.getAttemptLimit(establishedCount, client.connectingPoolCount);
        for (int count = Math.min(shortfall + newConnectionQueue.size(), attemptLimit) - attemptCount;
                count > 0 && hasExchanges();
                count--) {
            if (client.clock.getNanos() < nextAttemptNanos
                    || !client.tryReserveConnection(establishedCount + attemptCount, queue.size())) {
                return false;
            }
            openConnection();
        }
        removeIfUnused();
        return true;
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

    boolean needsIdleConnections() {
        return !queue.isEmpty();
    }

    void removeConnection(Connection connection) {
        available.remove(connection.availableNode);
        establishedCount--;
        client.removeConnection(connection);
        requestDispatch();
        removeIfUnused();
    }

    /** Reacts to a connection on which TCP has given up, and returns the failure of its requests. */
    Failure handlePathFailure() {
        long nowNanos = client.clock.updateTime();
        if (nowNanos - roundTrips.getLastReceiptNanos() < MAX_CONGESTED_SILENCE_NANOS) {
            congestedUntilNanos = nowNanos + CONGESTION_GRACE_NANOS;
            return Failure.CONGESTION;
        }
        // Each idle connection to a lost host would hold a retry until TCP gives up again.
        while (!multiplexed && !available.isEmpty()) {
            available.getLast().closeConnection(Failure.INTERRUPTED);
        }
        return Failure.INTERRUPTED;
    }

    private long getConnectTimeoutNanos() {
        return Math.max(Connector.CONNECT_TIMEOUT_NANOS, congestedUntilNanos - client.clock.getNanos());
    }

    private void openConnection() {
        if (attemptCount++ == 0) {
            client.connectingPoolCount++;
        }
        long timeoutNanos =
                origin.secure() || multiplexed ? getConnectTimeoutNanos() : pacer.getReplacementDelayNanos();
        Attempt attempt = new Attempt(client.clock.updateTime(), client.clock.getStalledNanos(), timeoutNanos);
        Connector connector = client.connector;
        connector
                .applyTimeout(connector.openChannel(rules, TlsContexts.HTTP_2_OR_1), attempt.timeoutNanos())
                .thenCompose(this::startProtocol)
                .whenComplete((connection, error) -> {
                    if (--attemptCount == 0) {
                        client.connectingPoolCount--;
                    }
                    client.clock.updateTime();
                    if (error == null) {
                        addConnection(connection, attempt);
                    } else {
                        handleConnectError(requireNonNullElse(error.getCause(), error), attempt);
                    }
                    requestDispatch();
                    removeIfUnused();
                });
    }

    private CompletableFuture<Connection> startProtocol(Channel channel) {
        SslHandler tls = channel.pipeline().get(SslHandler.class);
        multiplexed = tls == null
                ? rules.http2PriorKnowledge()
                : ApplicationProtocolNames.HTTP_2.equals(tls.applicationProtocol());
        if (!multiplexed) {
            return new Http1Connection(this, channel).readiness;
        }
        Connection connection = new Http2Connection(this, channel);
        return client.connector
                .applyTimeout(connection.readiness, getConnectTimeoutNanos())
                .whenComplete((ready, error) -> {
                    if (error != null) {
                        connection.closeConnection(Failure.INTERRUPTED);
                    }
                });
    }

    private void addConnection(Connection connection, Attempt attempt) {
        pacer.recordConnectTime(client.clock.getNanos() - attempt.startNanos());
        roundTrips.recordRoundTrip(attempt.startNanos(), client.clock.getNanos());
        establishedCount++;
        lastEstablishedNanos = client.clock.getNanos();
        updateConnection(connection, true, true);
        client.addConnection(connection);
        if (!connection.isClosed()) {
            connection.sendRequests(newConnectionQueue);
        }
        client.scheduleDispatch(this, false);
    }

    private void handleConnectError(Throwable error, Attempt attempt) {
        client.resources.releaseConnection();
        LOG.debug("Cannot connect to {}: {}", rules.origin(), error.toString());
        long nowNanos = client.clock.getNanos();
        boolean acceptedOthers = lastEstablishedNanos >= attempt.startNanos();
        boolean replaced =
                error instanceof TimeoutException && attempt.timeoutNanos() < Connector.CONNECT_TIMEOUT_NANOS;
        if (replaced) {
            if (!acceptedOthers) {
                pacer.recordConnectTime(nowNanos - attempt.startNanos());
            }
        } else if (acceptedOthers || !isOriginAtFault(error, attempt)) {
            queue.addAll(newConnectionQueue);
            newConnectionQueue.clear();
        } else {
            failExchanges(error);
            return;
        }
        nextAttemptNanos = nowNanos + CONNECT_BACKOFF_NANOS;
    }

    private boolean isOriginAtFault(Throwable error, Attempt attempt) {
        long stalledNanos = client.clock.getStalledNanos() - attempt.stalledNanos();
        if (error instanceof ChannelException || stalledNanos > Connector.CONNECT_TIMEOUT_NANOS / 4) {
            return false;
        }
        if (!(error instanceof TimeoutException)) {
            return establishedCount == 0;
        }
        long nowNanos = client.clock.getNanos();
        boolean congested = nowNanos < congestedUntilNanos || client.congestion.isCongested(nowNanos);
        // An HTTP/2 server that works would have answered a PING on an established connection.
        boolean silent = multiplexed && roundTrips.getLastReceiptNanos() < attempt.startNanos();
        return !congested && (establishedCount == 0 || silent);
    }

    private void failExchanges(Throwable error) {
        Failure failure = error instanceof Connector.BlockedAddressException
                ? Failure.BLOCKED_ADDRESS
                : error instanceof TimeoutException ? Failure.CONNECT_TIMEOUT : Failure.UNREACHABLE;
        List<Exchange> failed =
                Stream.concat(queue.stream(), newConnectionQueue.stream()).toList();
        queue.clear();
        newConnectionQueue.clear();
        failed.forEach(exchange -> exchange.onFailure(failure));
    }

    private boolean hasExchanges() {
        return !queue.isEmpty() || !newConnectionQueue.isEmpty();
    }

    private void removeIfUnused() {
        if (establishedCount > 0 || attemptCount > 0 || hasExchanges()) {
            return;
        }
        if (client.clock.getNanos() < congestedUntilNanos) {
            client.dispatchOnNextTick(this);
        } else {
            client.removePool(this);
        }
    }
}
