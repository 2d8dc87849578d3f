package io.ltq.fetch;

import io.ltq.engine.memory.MemoryPool;
import io.ltq.engine.spi.DocumentFetcher;
import io.ltq.engine.spi.FetchContext;
import io.ltq.engine.spi.FetchListener;
import io.ltq.engine.spi.FetchSession;
import io.ltq.engine.spi.TimeSource;
import io.ltq.fetch.cache.CacheBudget;
import io.ltq.fetch.credential.ClientCredentialsFetcher;
import io.ltq.fetch.credential.Credential;
import io.ltq.fetch.credential.CredentialRegistry;
import io.ltq.fetch.http.ClientResources;
import io.ltq.fetch.http.Connector;
import io.ltq.fetch.http.ConnectorRouteMonitor;
import io.ltq.fetch.http.DnsHostResolver;
import io.ltq.fetch.http.HostResolver;
import io.ltq.fetch.http.ServerQueues;
import io.ltq.fetch.pod.DocumentUrl;
import io.ltq.fetch.schedule.Requester;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.util.concurrent.EventExecutor;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.IntConsumer;
import java.util.function.Supplier;
import java.util.stream.StreamSupport;
import org.jspecify.annotations.Nullable;

/**
 * The pod owner: fetches documents within the pod limit and the sharing rules. Each pod's state lives on one of the
 * event loops, which the caller owns and may share with other work. Thread-safe; no method blocks.
 */
public final class PodFetcher implements DocumentFetcher, AutoCloseable {
    private final TimeSource timeSource;
    private final LoopRouter router;
    private final ClientResources resources;
    private final CacheBudget cacheBudget;
    private final SharedPauses sharedPauses;
    private final SharedStorageRoots sharedRoots = new SharedStorageRoots();
    private final CredentialRegistry credentials;
    private final DocumentFetcher queryFetcher;
    private final RouteMonitor routeMonitor;
    private final Map<EventExecutor, WaiterOutbox> outboxesByLoop = new ConcurrentHashMap<>();

    /**
     * Starts a fetcher.
     *
     * @param policySupplier returns the same instance until the policy changes; after a change of pod patterns,
     *     {@code authority} must grant no permits until those in use are free
     * @param eventLoops a group from {@link Transports}
     */
    public PodFetcher(
            FetchConfig config,
            Supplier<FetchPolicy> policySupplier,
            SendAuthority authority,
            EventLoopGroup eventLoops,
            TimeSource timeSource) {
        this(config, policySupplier, authority, eventLoops, timeSource, DnsHostResolver::new);
    }

    PodFetcher(
            FetchConfig config,
            Supplier<FetchPolicy> policySupplier,
            SendAuthority authority,
            EventLoopGroup eventLoops,
            TimeSource timeSource,
            Function<EventLoop, HostResolver> resolverFactory) {
        this.timeSource = timeSource;
        int loopCount =
                (int) StreamSupport.stream(eventLoops.spliterator(), false).count();
        router = new LoopRouter(policySupplier, loopCount);
        resources = new ClientResources(config);
        cacheBudget = new CacheBudget(config.cacheBytes(), loopCount);
        sharedPauses = new SharedPauses(timeSource);
        FetchLoop.SharedParts shared = new FetchLoop.SharedParts(
                config, router, authority, cacheBudget, sharedPauses, sharedRoots, timeSource);
        List<Connector> connectors = new ArrayList<>();
        for (EventExecutor executor : eventLoops) {
            EventLoop eventLoop = (EventLoop) executor;
            Connector connector = new Connector(eventLoop, resolverFactory.apply(eventLoop), resources);
            connectors.add(connector);
            router.addLoop(new FetchLoop(router.getLoops().size(), eventLoop, connector, shared));
        }
        credentials = new CredentialRegistry(timeSource);
        queryFetcher = new ClientCredentialsFetcher(
                (context, listener) -> openSession(context, listener, null), eventLoops, timeSource);
        routeMonitor = new ConnectorRouteMonitor(connectors.get(0), router::getLocator);
        router.getLoops().forEach(FetchLoop::startTicks);
    }

    public void joinMemoryPool(MemoryPool pool) {
        pool.addAccounts(resources.listMemoryAccounts());
        pool.addAccounts(List.of(cacheBudget.getMemoryAccount()));
    }

    @Override
    public FetchSession openSession(FetchContext context, FetchListener listener) {
        return queryFetcher.openSession(context, listener);
    }

    /**
     * Opens a session that passes the id of an unsent request to {@code returnListener}, instead of a result, once its
     * shard has no permits and {@link SendAuthority#isOwnedElsewhere}.
     */
    public FetchSession openSession(
            FetchContext context, FetchListener listener, @Nullable IntConsumer returnListener) {
        Credential credential =
                context.credential() == null ? null : credentials.prepareCredential(context.credential());
        Requester requester = new Requester(context, credential, listener, returnListener);
        EventExecutor sessionLoop = requester.getListenerLoop();
        WaiterOutbox outbox = sessionLoop == null
                ? new WaiterOutbox(router.getLoops())
                : outboxesByLoop.computeIfAbsent(sessionLoop, loop -> new WaiterOutbox(router.getLoops()));
        return new PodSession(requester, listener, router, outbox, credentials, timeSource);
    }

    /** Completes once no request of a shard without permits is between its check and its write, or partly written. */
    public CompletableFuture<Void> stopUnauthorizedSends() {
        return CompletableFuture.allOf(
                router.getLoops().stream().map(FetchLoop::stopUnauthorizedSends).toArray(CompletableFuture[]::new));
    }

    public RouteMonitor getRouteMonitor() {
        return routeMonitor;
    }

    public SharedStorageRoots getSharedRoots() {
        return sharedRoots;
    }

    /** Examines up to 50,000 roots, so an event loop should not call it. */
    public List<PodPatternAdvice> listPodPatternAdvice() {
        return PodPatternAdvice.listAdvice(sharedRoots.getRootKeys(), router.getLocator());
    }

    public ServerQueues getServerQueues() {
        return resources.getServerQueues();
    }

    public SharedPauses getSharedPauses() {
        return sharedPauses;
    }

    /** Returns whether the policy forbids {@code url} whatever its address is. */
    public boolean isBlocked(String url) {
        DocumentUrl parsed = DocumentUrl.parse(url);
        return parsed == null
                || router.getLocator().getRules(parsed.getOrigin()).blocked();
    }

    /** Returns the URL prefix of the pod of {@code url}, as far as the policy determines it. */
    public String findPodKey(String url) {
        DocumentUrl parsed = DocumentUrl.parse(url);
        return parsed == null ? url : router.getLocator().locatePod(parsed).podKey();
    }

    public long getCount(FetchCounter counter) {
        long count = 0;
        for (FetchLoop loop : router.getLoops()) {
            count += loop.counters.getCount(counter);
        }
        return count;
    }

    /** Returns the histogram that {@code selector} chooses, of each event loop. */
    public List<DurationHistogram> listHistograms(Function<FetchCounters, DurationHistogram> selector) {
        return router.getLoops().stream()
                .map(loop -> selector.apply(loop.counters))
                .toList();
    }

    /** Returns the number of requested documents that have no result yet. */
    public long getOpenDocumentCount() {
        long endedCount = getCount(FetchCounter.DOCUMENTS_ENDED);
        return getCount(FetchCounter.DOCUMENTS_REQUESTED) - endedCount;
    }

    /** Returns how many of the open documents wait for an event loop rather than for their pod. */
    public long getBacklogCount() {
        return router.getLoops().stream().mapToLong(FetchLoop::getBacklogCount).sum();
    }

    /** Returns the age of the oldest request that an event loop had no time to accept; less for a background request. */
    public long getBacklogDelayNanos() {
        return router.getLoops().stream()
                .mapToLong(FetchLoop::getBacklogDelayNanos)
                .max()
                .orElse(0);
    }

    /** Returns whether an event loop is so far behind that polling any session adds to its fault delay. */
    public boolean isLagging() {
        return router.getFaultLagNanos(timeSource.getNanos()) > 0;
    }

    public int getConnectionCount() {
        return resources.getConnectionCount();
    }

    public BacklogExtent getBacklogExtent() {
        return resources.getBacklogExtent();
    }

    /** Returns the time spent on the DPoP proofs of keys that are too expensive for the event loops. */
    public long getSigningNanos() {
        return credentials.getSigningNanos();
    }

    public long getCacheBytes() {
        return cacheBudget.getUsedBytes();
    }

    /** Returns the pods whose demand reached their limit in the previous second, or that have a lasting queue. */
    public List<PodLoad> getHottestPods(int limit) {
        return router.getLoops().stream()
                .flatMap(loop -> loop.scheduler.getHottestPods().stream())
                .sorted(PodLoad.HOTTEST_FIRST)
                .limit(limit)
                .toList();
    }

    /** Resets all connections. Open requests get no result. */
    @Override
    public void close() {
        router.getLoops().forEach(FetchLoop::closeLoop);
    }
}
