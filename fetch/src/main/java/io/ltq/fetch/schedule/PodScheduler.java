package io.ltq.fetch.schedule;

import io.ltq.api.Reason;
import io.ltq.engine.spi.FetchResult;
import io.ltq.fetch.FetchCounter;
import io.ltq.fetch.FetchCounters;
import io.ltq.fetch.PodLoad;
import io.ltq.fetch.RunningClock;
import io.ltq.fetch.SendAuthority;
import io.ltq.fetch.SharedPauses;
import io.ltq.fetch.SharedStorageRoots;
import io.ltq.fetch.cache.CacheBudget;
import io.ltq.fetch.cache.ResponseCache;
import io.ltq.fetch.cache.UrlHistory;
import io.ltq.fetch.credential.AccessToken;
import io.ltq.fetch.credential.Credential;
import io.ltq.fetch.credential.CredentialScope;
import io.ltq.fetch.http.ExchangePrefetcher;
import io.ltq.fetch.pod.OriginRules;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Turns waiters into requests for one event loop's pods, and runs their timers. It assembles the parts of this package,
 * each of which calls only those that are constructed before it.
 *
 * <p>Invariant: every pod in the table is due on the timing wheel no later than its next timeout, free permit or
 * review. Confined to its event loop, which updates the clock before it calls.
 */
public final class PodScheduler {
    private final SchedulerHost host;
    private final RunningClock clock;
    private final FetchCounters counters;
    private final ResponseCache cache;
    private final TimingWheel wheel = new TimingWheel();
    private final DemandMeter demand = new DemandMeter();
    private final StatePrefetcher prefetcher;
    private final List<Pod> duePods = new ArrayList<>();
    private final PodTable pods;
    private final PermitSource permits;
    private final WaiterOutcomes outcomes;
    private final CacheRefresher refresher;
    private final RequestCoalescer coalescer;
    private final StorageDiscovery discovery;
    private final PauseKeeper pauses;
    private final StragglerMonitor stragglers;
    private final RequestDispatcher dispatcher;
    private final TokenRenewals renewals;

    public PodScheduler(
            SchedulerHost host,
            SendAuthority authority,
            CacheBudget cacheBudget,
            SharedPauses sharedPauses,
            SharedStorageRoots sharedRoots,
            RunningClock clock,
            FetchCounters counters,
            Duration hedgeDelay,
            int selectiveCachingDemand) {
        this.host = host;
        this.clock = clock;
        this.counters = counters;
        cache = new ResponseCache(cacheBudget, clock);
        pods = new PodTable(wheel, authority);
        permits = new PermitSource(authority, clock);
        outcomes = new WaiterOutcomes(host, clock, counters);
        refresher = new CacheRefresher(host, clock, counters, demand);
        UrlHistory history = new UrlHistory(clock, cacheBudget.getCacheCount());
        RequestIndex requests = new RequestIndex();
        prefetcher = new StatePrefetcher(pods, requests, cache, history);
        coalescer = new RequestCoalescer(
                clock, counters, demand, outcomes, refresher, cache, history, requests, selectiveCachingDemand);
        discovery = new StorageDiscovery(host, clock, pods, outcomes, sharedPauses, sharedRoots);
        pauses = new PauseKeeper(clock, wheel, outcomes, sharedPauses, sharedRoots);
        stragglers = new StragglerMonitor(clock, counters, wheel, outcomes, hedgeDelay);
        renewals = new TokenRenewals(clock, outcomes);
        RetryPolicy retries = new RetryPolicy(clock, counters, outcomes, pauses, stragglers, renewals);
        PodExchange.Handlers handlers = new PodExchange.Handlers(
                permits,
                new WriteGate(host, permits, clock, counters, wheel, discovery, outcomes),
                stragglers,
                new ResponseHandler(counters, retries, discovery, coalescer, outcomes));
        dispatcher = new RequestDispatcher(host, authority, clock, wheel, outcomes, handlers);
    }

    /** Loads what {@link #submitWaiter} reads for {@code waiters}. */
    public void prefetchWaiters(List<Waiter> waiters) {
        prefetcher.prefetchAdmissions(waiters);
    }

    /** Returns the prefetcher for the exchanges that this scheduler sends. */
    public ExchangePrefetcher getExchangePrefetcher() {
        return prefetcher;
    }

    public void submitWaiter(Waiter waiter) {
        CompletableFuture<AccessToken> pendingToken = waiter.takePendingToken();
        if (waiter.requester.isClosed()) {
            outcomes.discardWaiter(waiter);
            return;
        }
        OriginRules rules = waiter.location.rules();
        if (rules.blocked()) {
            outcomes.completeWaiter(waiter, new FetchResult.Missed(Reason.BLOCKED_ADDRESS, 0, rules.describeBlock()));
            return;
        }
        Credential credential = waiter.credential;
        if (credential == null || credential.bearerToken() != null || waiter.acceptsAnonymousCopy) {
            admitWaiter(waiter, credential == null ? null : credential.bearerToken());
            return;
        }
        CompletableFuture<AccessToken> token = pendingToken != null
                ? pendingToken
                : credential.requestToken(waiter.url, waiter.requester.context.user(), waiter.requester::isClosed);
        if (!token.isDone()) {
            waiter.pendingToken = token;
            token.whenComplete((issued, error) -> host.resubmitWaiter(waiter));
        } else if (token.isCompletedExceptionally()) {
            outcomes.completeWaiter(
                    waiter, new FetchResult.Missed(Reason.CREDENTIAL_REJECTED, 0, Credential.describeFailure(token)));
        } else {
            admitWaiter(waiter, token.join());
        }
    }

    /** Handles the timeouts, free permits and reviews that are due. */
    public void runTimers() {
        while (wheel.pollDuePods(clock.getNanos(), duePods)) {
            try {
                for (int start = 0; start < duePods.size(); start += StatePrefetcher.MAX_BATCH_SIZE) {
                    List<Pod> batch =
                            duePods.subList(start, Math.min(duePods.size(), start + StatePrefetcher.MAX_BATCH_SIZE));
                    prefetcher.prefetchTimers(batch);
                    batch.forEach(this::servicePod);
                }
            } finally {
                duePods.clear();
            }
        }
        dispatcher.releaseBacklogs();
        renewals.releaseWaiters();
        demand.advanceTime(clock.getNanos());
        refresher.refreshDueDocuments();
        cache.evictResponses();
        permits.removeExpiredOrigins();
    }

    /** Returns a view of the keys of the pods whose permits this scheduler holds. */
    public Set<String> getPodKeys() {
        return pods.getKeys();
    }

    public int getDemandPerSecond() {
        return demand.getDemandPerSecond();
    }

    /** Thread-safe. */
    public List<PodLoad> getHottestPods() {
        return demand.getHottestPods();
    }

    private void admitWaiter(Waiter waiter, @Nullable AccessToken token) {
        Pod pod = waiter.location.matchedPattern()
                ? pods.getOrCreatePod(waiter.location)
                : discovery.getOrCreatePod(waiter.url, waiter.location);

        waiter.joinedAtNanos = clock.getMonotonicNanos();
        demand.recordDemand(pod);
        dispatcher.recordDemand(pod, waiter);
        if (coalescer.tryServeStored(waiter)) {
            return;
        }
        pauses.adoptSharedPauses(pod, waiter);
        if (pauses.isPaused(pod, waiter.scope, waiter.url)) {
            pauses.holdWaiter(pod, waiter);
        } else if (coalescer.prefersAnonymous(pod, waiter)) {
            attachWaiter(pod, waiter, null);
        } else if (waiter.acceptsAnonymousCopy) {
            outcomes.skipWaiter(waiter, Reason.POD_RATE_LIMIT);
        } else {
            attachWaiter(pod, waiter, token);
        }
    }

    private void attachWaiter(Pod pod, Waiter waiter, @Nullable AccessToken token) {
        PodRequest joined =
                coalescer.joinRequest(pod, waiter, token == null ? CredentialScope.ANONYMOUS : waiter.scope);
        if (joined == null) {
            dispatcher.submitRequest(coalescer.createRequest(pod, waiter, token), waiter);
        } else if (joined.state == PodRequest.State.QUEUED) {
            dispatcher.requeueRequest(joined, waiter);
        } else if (waiter.getTimeoutNanos() == joined.getMinTimeoutNanos()) {
            pod.listExchanges().forEach(stragglers::scheduleCheck);
        }
    }

    private void servicePod(Pod pod) {
        if (pod.hasExchanges()) {
            stragglers.checkExchanges(pod, this::sendHedge);
        }
        pauses.releaseWaiters(pod);
        if (pod.queue != null) {
            dispatcher.serviceQueue(pod, pod.queue);
        }
        if (pod.isUnused(clock.getNanos())) {
            pods.removePod(pod);
        } else {
            wheel.schedulePod(pod);
        }
    }

    private void sendHedge(PodRequest request) {
        if (dispatcher.trySendHedge(request)) {
            counters.addCount(FetchCounter.HEDGES, 1);
        }
    }
}
