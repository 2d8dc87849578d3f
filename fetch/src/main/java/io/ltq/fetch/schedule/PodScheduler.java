package io.ltq.fetch.schedule;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElseGet;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.ltq.api.Reason;
import io.ltq.engine.spi.FetchPriority;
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
import io.ltq.fetch.schedule.PodRequest.State;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Assigns the permits of one event loop's pods to their requests, and holds the parts that share those pods' state.
 *
 * <p>Invariant: every pod in the table is due on the timing wheel no later than its next timeout, free permit or
 * review. Confined to its event loop, which updates the clock before it calls.
 */
public final class PodScheduler {
    private static final long AUTHORITY_POLL_NANOS = MILLISECONDS.toNanos(25);
    /** With fewer permits than this, a queue is held up by a handover rather than by the pod limit. */
    private static final int MIN_REGULAR_PERMIT_COUNT = SendAuthority.POD_PERMIT_COUNT / 2;

    /** A background queue up to this length is serviced with each new request, while it is in the processor's cache. */
    private static final int MAX_EAGER_QUEUE_LENGTH = 16;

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
    private final LoadShedder shedder = new LoadShedder(this);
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
        Credential credential = waiter.credential;
        if (waiter.requester.isClosed()) {
            outcomes.discardWaiter(waiter);
        } else if (waiter.location.rules().blocked()) {
            outcomes.completeWaiter(waiter, new FetchResult.Missed(Reason.BLOCKED_ADDRESS, 0));
        } else if (credential == null) {
            admitWaiter(waiter, null);
        } else if (credential.bearerToken() != null) {
            admitWaiter(waiter, credential.bearerToken());
        } else {
            submitWithToken(waiter, credential.tokenSource().getToken());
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

    /** Returns whether {@code request} can take a permit without passing another, and leave {@code spareCount} free. */
    boolean canSendAtOnce(PodRequest request, int spareCount) {
        Pod pod = request.pod;
        return pod.queue == null
                && clock.getNanos() >= pod.pausedUntilNanos
                && countFreePermits(pod, getPermitCount(pod.shard), request.background) > spareCount;
    }

    void sendRequest(PodRequest request) {
        PodExchange exchange = new PodExchange(this, request);
        request.pod.limiter.reservePermit();
        request.pod.lastSendNanos = clock.getNanos();
        request.state = State.RESERVED;
        host.sendExchange(exchange);
    }

    /** An arrival lets another request be in transit, which is of no use to those that wait for the reserve. */
    void onArrivalBounded(Pod pod, long latestArrivalNanos) {
        if (pod.queue != null && (!reserve.isActive() || pod.queue.hasForegroundRequests())) {
            wheel.schedulePod(pod, latestArrivalNanos);
        }
    }

    void onWaiterJoined(PodRequest request, Waiter waiter) {
        if (request.state == State.QUEUED) {
            waiter.setFaultDelayed(request.pod.faultDelayed, clock.getMonotonicNanos());
            if (request.background && waiter.priority != FetchPriority.BACKGROUND) {
                requireNonNull(request.pod.queue).promoteRequest(request);
                wheel.schedulePod(request.pod, clock.getNanos());
            }
        } else {
            request.pod.openExchanges.forEach(stragglers::scheduleCheck);
        }
    }

    private int countFreePermits(Pod pod, int permitCount, boolean isBackground) {
        return pod.limiter.getFreeCount(
                isBackground ? reserve.getBackgroundPermitCount(pod, permitCount) : permitCount, clock.getNanos());
    }

    private void submitWithToken(Waiter waiter, CompletableFuture<AccessToken> token) {
        if (!token.isDone()) {
            token.whenComplete((issued, error) -> host.resubmitWaiter(waiter));
        } else if (token.isCompletedExceptionally()) {
            outcomes.completeWaiter(waiter, new FetchResult.Missed(Reason.CREDENTIAL_REJECTED, 0));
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
        if (request == null) {
            return;
        }
        reserve.classifyRequest(request, waiter);
        if (!request.paced && canSendAtOnce(request, 0)) {
            sendRequest(request);
        } else {
            enqueueRequest(request, waiter);
        }
    }

    private void enqueueRequest(PodRequest request, Waiter waiter) {
        Pod pod = request.pod;
        reserve.recordDelay(pod, waiter);
        waiter.setFaultDelayed(pod.faultDelayed, clock.getMonotonicNanos());
        if (pod.queue != null
                && (pod.faultDelayed
                        || pod.queue.hasForegroundRequests()
                        || pod.queue.estimateLength() > MAX_EAGER_QUEUE_LENGTH)) {
            pod.queue.addRequest(request);
            wheel.schedulePod(pod, clock.getNanos());
        } else {
            PodQueue queue = requireNonNullElseGet(pod.queue, PodQueue::new);
            queue.addRequest(request);
            pod.queue = queue;
            pod.nextSheddingNanos = clock.getNanos() + LoadShedder.FIRST_REVIEW_NANOS;
            serviceQueue(pod, queue);
        }
    }

    private void servicePod(Pod pod) {
        long nowNanos = clock.getNanos();
        if (!pod.openExchanges.isEmpty()) {
            stragglers.checkExchanges(pod, nowNanos);
        }
        if (pod.queue != null) {
            serviceQueue(pod, pod.queue);
        }
        if (pod.isUnused(nowNanos)) {
            pods.removePod(pod);
        } else {
            wheel.schedulePod(pod, nowNanos + PermitLimiter.RELEASE_DELAY_NANOS);
        }
    }

    private void serviceQueue(Pod pod, PodQueue queue) {
        long nowNanos = clock.getNanos();
        int permitCount = getPermitCount(pod.shard);
        // After a failover, a stalled pod would otherwise cost one timeout for each stage in which its permits return.
        boolean awaitsResponse = pod.faultDelayed && StragglerMonitor.mayBecomeUnavailable(pod);
        if (pod.faultDelayed && permitCount > 0) {
            shedder.skipIfUnavailable(pod, queue, nowNanos);
        }
        long nextPromotionNanos = queue.promoteDueRequests(nowNanos);
        long nextSendNanos =
                Math.min(nextPromotionNanos, sendQueuedRequests(pod, queue, awaitsResponse ? 0 : permitCount));
        if (!pod.faultDelayed && !queue.hasForegroundRequests()) {
            pod.nextSheddingNanos = nowNanos + LoadShedder.FIRST_REVIEW_NANOS;
        } else if (nowNanos >= pod.nextSheddingNanos) {
            pods.markHot(pod);
        }
        boolean faultDelayed = awaitsResponse || permitCount < MIN_REGULAR_PERMIT_COUNT;
        if (faultDelayed != pod.faultDelayed) {
            pod.faultDelayed = faultDelayed;
            queue.listRequests()
                    .forEach(request -> request.forEachWaiter(
                            waiter -> waiter.setFaultDelayed(faultDelayed, clock.getMonotonicNanos())));
        }
        if (permitCount <= MIN_REGULAR_PERMIT_COUNT) {
            // An excess during a handover is no evidence of a sustained one.
            pod.overloadLevel = 0;
        }
        if (faultDelayed) {
            releaseFaultDelayedWaiters(pod, queue, permitCount == 0 && authority.isOwnedElsewhere(pod.shard));
        } else {
            shedder.reviewQueue(pod, queue, nowNanos);
        }
        if (queue.isEmpty()) {
            pod.queue = null;
            pod.faultDelayed = false;
            pod.overloadLevel = 0;
        } else {
            wheel.schedulePod(
                    pod,
                    Math.min(nextSendNanos, faultDelayed ? nowNanos + AUTHORITY_POLL_NANOS : pod.nextSheddingNanos));
        }
    }

    /** Sends what the pod may receive now, and returns the earliest time at which it may receive more. */
    private long sendQueuedRequests(Pod pod, PodQueue queue, int permitCount) {
        long nowNanos = clock.getNanos();
        if (nowNanos < pod.pausedUntilNanos) {
            return pod.pausedUntilNanos;
        }
        while (countFreePermits(pod, permitCount, !queue.hasForegroundRequests()) > 0 && !queue.isEmpty()) {
            if (queue.isNextPaced()) {
                if (nowNanos < pod.nextPacedNanos) {
                    return pod.nextPacedNanos;
                }
                pod.nextPacedNanos = nowNanos + queue.releasePacedRequests() * pod.getSendIntervalNanos(permitCount);
            }
            PodRequest request = queue.removeNext();
            if (request.isNeeded()) {
                request.forEachWaiter(waiter -> waiter.setFaultDelayed(false, clock.getMonotonicNanos()));
                sendRequest(request);
            } else {
                coalescer.endRequest(request, outcomes::discardWaiter);
            }
        }
        long releaseNanos = pod.limiter.getNextReleaseNanos(nowNanos);
        return pod.reservedUntilNanos > nowNanos ? Math.min(pod.reservedUntilNanos, releaseNanos) : releaseNanos;
    }

    /** Returns the waiters of a shard that has moved, and now and then drops those of closed sessions. */
    private void releaseFaultDelayedWaiters(Pod pod, PodQueue queue, boolean ownedElsewhere) {
        if (!ownedElsewhere && clock.getNanos() < pod.nextSheddingNanos) {
            return;
        }
        pod.nextSheddingNanos = clock.getNanos() + LoadShedder.FIRST_REVIEW_NANOS;
        for (PodRequest request : queue.listRequests()) {
            coalescer.removeWaiters(
                    request,
                    waiter ->
                            waiter.requester.isClosed() || (ownedElsewhere && waiter.requester.returnListener != null),
                    outcomes::returnWaiter);
        }
    }
}
