package io.ltq.fetch.schedule;

import io.ltq.api.Reason;
import io.ltq.engine.spi.FetchResult;
import io.ltq.fetch.FetchCounters;
import io.ltq.fetch.PodLoad;
import io.ltq.fetch.RunningClock;
import io.ltq.fetch.SendAuthority;
import io.ltq.fetch.cache.ResponseCache;
import io.ltq.fetch.cache.ResponseInterpreter;
import io.ltq.fetch.cache.UrlHistory;
import io.ltq.fetch.credential.AccessToken;
import io.ltq.fetch.credential.Credential;
import io.ltq.fetch.pod.PodLocation;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Turns waiters into requests for one event loop's pods, runs their timers, and holds the parts that share those pods' state.
 *
 * <p>Invariant: every pod in the table is due on the timing wheel no later than its next timeout, free permit or
 * review. Confined to its event loop, which updates the clock before it calls.
 */
public final class PodScheduler {
    final SchedulerHost host;
    final RunningClock clock;
    final FetchCounters counters;
    final TimingWheel wheel = new TimingWheel();
    final PodTable pods;
    final ResponseInterpreter interpreter = new ResponseInterpreter();
    final RetryPolicy retries = new RetryPolicy(this);
    final StorageDiscovery discovery = new StorageDiscovery(this);
    final CacheRefresher refresher = new CacheRefresher(this);
    final WaiterOutcomes outcomes;
    final RequestCoalescer coalescer;
    final StragglerMonitor stragglers;
    final RequestDispatcher dispatcher;
    private final PermitReserve reserve;
    private final SendAuthority authority;
    private final WaiterPrefetcher prefetcher;

    public PodScheduler(
            SchedulerHost host,
            SendAuthority authority,
            ResponseCache cache,
            RunningClock clock,
            FetchCounters counters,
            Duration hedgeDelay) {
        this.host = host;
        this.authority = authority;
        this.clock = clock;
        this.counters = counters;
        pods = new PodTable(wheel, authority.getMaxInTransitCount());
        reserve = new PermitReserve(clock);
        dispatcher = new RequestDispatcher(this, clock, authority, reserve);
        outcomes = new WaiterOutcomes(host, clock, counters);
        UrlHistory history = new UrlHistory(clock);
        coalescer = new RequestCoalescer(this, clock, cache, history);
        prefetcher = new WaiterPrefetcher(pods, history);
        stragglers = new StragglerMonitor(this, hedgeDelay);
    }

    /** Makes the following calls of {@link #submitWaiter} for {@code waiters} faster. */
    public void prefetchWaiters(List<Waiter> waiters) {
        prefetcher.prefetchWaiters(waiters);
    }

    public void submitWaiter(Waiter waiter) {
        CompletableFuture<AccessToken> pendingToken = waiter.pendingToken;
        waiter.pendingToken = null;
        // A token must stay with the credential whose scope its response gets.
        if (pendingToken == null) {
            waiter.updateCredential();
        }
        Credential credential = waiter.credential;
        if (waiter.requester.isClosed()) {
            outcomes.discardWaiter(waiter);
        } else if (waiter.location.rules().blocked()) {
            outcomes.completeWaiter(
                    waiter,
                    new FetchResult.Missed(
                            Reason.BLOCKED_ADDRESS, 0, waiter.location.rules().describeBlock()));
        } else if (credential == null) {
            admitWaiter(waiter, null);
        } else if (credential.bearerToken() != null) {
            admitWaiter(waiter, credential.bearerToken());
        } else if (pendingToken != null) {
            submitWithToken(waiter, pendingToken);
        } else {
            submitWithToken(
                    waiter,
                    credential.requestToken(waiter.url, waiter.requester.context.user(), waiter.requester::isClosed));
        }
    }

    /** Handles the timeouts, free permits and reviews that are due. */
    public void runTimers() {
        wheel.runDuePods(clock.getNanos(), this::servicePod);
        pods.advanceDemandWindow(clock.getNanos());
        refresher.refreshDueDocuments();
    }

    /** Returns whether this scheduler holds the permits of the pod {@code podKey}. */
    public boolean containsPod(String podKey) {
        return pods.containsPod(podKey);
    }

    public int getDemandPerSecond() {
        return pods.getDemandPerSecond();
    }

    /** Thread-safe. */
    public List<PodLoad> getHottestPods() {
        return pods.getHottestPods();
    }

    int getPermitCount(int shard) {
        return authority.getPermitCount(shard, clock.getMonotonicNanos());
    }

    private void submitWithToken(Waiter waiter, CompletableFuture<AccessToken> token) {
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

    private void admitWaiter(Waiter waiter, @Nullable AccessToken token) {
        PodLocation location = waiter.location;
        Pod pod = location.matchedPattern()
                ? pods.getOrCreatePod(location.podKey(), location.shard())
                : discovery.getOrCreatePod(waiter.url, location);
        pods.recordDemand(pod);
        reserve.recordDemand(pod, waiter);
        PodRequest request = coalescer.attachWaiter(pod, waiter, token);
        if (request != null) {
            dispatcher.submitRequest(request, waiter);
        }
    }

    private void servicePod(Pod pod) {
        long nowNanos = clock.getNanos();
        if (!pod.openExchanges.isEmpty()) {
            stragglers.checkExchanges(pod, nowNanos);
        }
        if (pod.queue != null) {
            dispatcher.serviceQueue(pod, pod.queue);
        }
        if (pod.isUnused(nowNanos)) {
            pods.removePod(pod);
        } else {
            wheel.schedulePod(pod, nowNanos + PermitLimiter.RELEASE_DELAY_NANOS);
        }
    }
}
