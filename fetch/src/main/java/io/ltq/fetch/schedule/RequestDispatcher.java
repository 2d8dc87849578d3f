package io.ltq.fetch.schedule;

import static io.ltq.fetch.FetchTimes.MAX_TICK_NANOS;
import static io.ltq.fetch.FetchTimes.QUEUE_REVIEW_NANOS;
import static java.util.Objects.requireNonNull;

import io.ltq.engine.spi.FetchPriority;
import io.ltq.fetch.PermitGrant;
import io.ltq.fetch.RunningClock;
import io.ltq.fetch.SendAuthority;
import io.ltq.fetch.http.HeaderField;
import java.util.List;

/** Assigns a pod's permits to its requests, and queues those that must wait. Confined to the scheduler's event loop. */
final class RequestDispatcher {

    /** A hedge leaves this many permits for the documents that the slow one links to. */
    private static final int HEDGE_RESERVE_PERMITS = 4;

    private static final int HALF_PERMIT_COUNT = SendAuthority.POD_PERMIT_COUNT / 2;

    /** How often a pod that waits for its server is examined, for closed sessions and a change of owner. */
    private static final long BACKLOG_REVIEW_NANOS = 2 * QUEUE_REVIEW_NANOS;

    private final SchedulerHost host;
    private final SendAuthority authority;
    private final RunningClock clock;
    private final TimingWheel wheel;
    private final WaiterOutcomes outcomes;
    private final PodExchange.Handlers handlers;
    private final BackgroundPacer pacer;
    private final LoadShedder shedder;
    private final ServerBacklogs backlogs;

    RequestDispatcher(
            SchedulerHost host,
            SendAuthority authority,
            RunningClock clock,
            TimingWheel wheel,
            WaiterOutcomes outcomes,
            PodExchange.Handlers handlers) {
        this.host = host;
        this.authority = authority;
        this.clock = clock;
        this.wheel = wheel;
        this.outcomes = outcomes;
        this.handlers = handlers;
        pacer = new BackgroundPacer(clock);
        shedder = new LoadShedder(clock, outcomes);
        backlogs = new ServerBacklogs(host, clock);
    }

    /** Records the demand of {@code waiter}, whether or not it needs a request. */
    void recordDemand(Pod pod, Waiter waiter) {
        pacer.recordDemand(pod, waiter);
    }

    /** Sends or queues the new {@code request} of {@code waiter}. */
    void submitRequest(PodRequest request, Waiter waiter) {
        Pod pod = request.pod;
        long nowNanos = clock.getNanos();
        long promotionNanos = pacer.getPromotionNanos(waiter);
        boolean awaitsServer = waiter.isBackground() && backlogs.findBacklog(pod) != null;
        boolean isBackground = promotionNanos > nowNanos || awaitsServer;
        boolean mayGoFirst = !isBackground
                ? !pod.hasBacklog()
                : pod.queue == null
                        && !awaitsServer
                        && nowNanos >= getBackgroundSendNanos(pod, waiter.priority == FetchPriority.PREFETCH);
        if (mayGoFirst && !request.paced && pod.limiter.getFreeCount(getGrant(pod), nowNanos) > 0) {
            sendRequest(request);
            return;
        }
        pacer.recordDelay(pod, waiter);
        boolean isNewQueue = pod.queue == null;
        PodQueue queue = pod.queue == null ? new PodQueue(pod) : pod.queue;
        pod.queue = queue;
        boolean followsPrefetch = queue.hasPrefetches;
        queue.hasPrefetches |= waiter.priority == FetchPriority.PREFETCH;
        waiter.setFaultDelayed(queue.faultDelayed, clock.getMonotonicNanos());
        if (isBackground) {
            queue.addBackgroundRequest(request, promotionNanos);
        } else {
            queue.addForegroundRequest(request, waiter.isBackground() ? promotionNanos : nowNanos, nowNanos);
        }
        if (request.shared && !request.isForIssuer()) {
            queue.recordSharedWaiter(pod, waiter, nowNanos);
        }
        if (isNewQueue) {
            serviceQueue(pod, queue);
        } else {
            boolean keepsSchedule = isBackground && !awaitsServer && pod.silence == null && !followsPrefetch;
            wheel.schedulePod(pod, keepsSchedule ? promotionNanos : nowNanos);
        }
    }

    /** Adapts the position of the queued {@code request} to {@code waiter}, who has joined it. */
    void requeueRequest(PodRequest request, Waiter waiter) {
        PodQueue queue = requireNonNull(request.pod.queue);
        waiter.setFaultDelayed(queue.faultDelayed, clock.getMonotonicNanos());
        boolean becomesShared = !request.shared
                && !request.isForIssuer()
                && request.scope.isAnonymous()
                && !waiter.hasUser(request.user);
        request.shared |= becomesShared;
        if (request.shared && !request.isForIssuer()) {
            queue.recordSharedWaiter(request.pod, waiter, clock.getNanos());
        }
        if (request.priority == FetchPriority.PREFETCH && waiter.priority == FetchPriority.BATCH) {
            request.priority = waiter.priority;
            wheel.schedulePod(request.pod, clock.getNanos());
        } else if (request.background
                && (!waiter.isBackground()
                        || (BackgroundPacer.isPromotable(waiter.priority)
                                && !BackgroundPacer.isPromotable(request.priority)))) {
            request.priority = waiter.priority;
            queue.addForegroundRequest(request, clock.getNanos());
            wheel.schedulePod(request.pod, clock.getNanos());
        } else if (becomesShared && !request.background) {
            queue.addForegroundRequest(request, clock.getNanos());
        }
    }

    /** Repeats the slow {@code request} if its pod has permits to spare, and returns whether it has. */
    boolean trySendHedge(PodRequest request) {
        Pod pod = request.pod;
        return pod.queue == null
                && pod.pauses == null
                && pod.limiter.getFreeCount(getGrant(pod), clock.getNanos()) > HEDGE_RESERVE_PERMITS
                && sendRequest(request.createHedge());
    }

    /** Sends what {@code pod} may receive now, sheds what it cannot serve, and schedules the next call. */
    void serviceQueue(Pod pod, PodQueue queue) {
        long nowNanos = clock.getNanos();
        PermitGrant grant = getGrant(pod);
        int permitCount = grant.permitCount();
        // After a failover, a stalled pod would otherwise cost one timeout for each stage in which its permits return.
        // A former owner does not wait, because it would pass the queue on before the timeout.
        boolean awaitsResponse = queue.faultDelayed
                && !isHandingOver(grant)
                && !queue.hasIssuerRequests()
                && StragglerMonitor.mayBecomeUnavailable(pod);
        if (queue.faultDelayed && permitCount > 0) {
            shedder.skipIfUnavailable(pod);
        }
        // A promoted request would pass its server's backlog, and take a permit.
        long dueNanos = backlogs.findBacklog(pod) == null ? queue.promoteDueRequests(nowNanos) : Long.MAX_VALUE;
        dueNanos = Math.min(dueNanos, sendQueuedRequests(pod, queue, awaitsResponse ? PermitGrant.NONE : grant));
        if (queue.hasIssuerRequests() && permitCount > 0) {
            dueNanos = Math.min(
                    dueNanos, handlers.stragglers().preemptExchange(pod, grant, queue.hasListedIssuerRequests()));
        }
        setFaultDelayed(queue, awaitsResponse || isHeldUpByGrant(pod, queue, grant));
        if (!queue.faultDelayed) {
            shedder.skipIfUnavailable(pod);
        } else if (permitCount == 0 && authority.isOwnedElsewhere(pod.shard)) {
            for (PodRequest request : queue.listRequests()) {
                request.removeWaiters(waiter -> waiter.requester.returnListener != null, outcomes::returnWaiter);
            }
        }
        if (queue.faultDelayed || queue.hasForegroundRequests()) {
            dueNanos = Math.min(dueNanos, shedder.reviewQueue(pod, queue));
        }
        if (queue.isEmpty()) {
            pod.queue = null;
        } else {
            boolean awaitsAuthority = queue.faultDelayed || permitCount < SendAuthority.POD_PERMIT_COUNT;
            wheel.schedulePod(pod, awaitsAuthority ? Math.min(dueNanos, nowNanos + MAX_TICK_NANOS) : dueNanos);
        }
    }

    /** Sends the background requests that their servers can take now. */
    void releaseBacklogs() {
        backlogs.releasePods(pod -> {
            if (pod.queue != null) {
                serviceQueue(pod, pod.queue);
            }
        });
    }

    /** Returns the earliest time at which the pod may receive more. */
    private long sendQueuedRequests(Pod pod, PodQueue queue, PermitGrant grant) {
        long nowNanos = clock.getNanos();
        while (!queue.isEmpty() && pod.limiter.getFreeCount(grant, nowNanos) > 0) {
            PodRequest yielding = queue.findNextBackgroundRequest();
            if (yielding != null) {
                long sendNanos = Math.min(
                        yielding.promotionNanos,
                        getBackgroundSendNanos(pod, yielding.priority == FetchPriority.PREFETCH));
                if (nowNanos < sendNanos) {
                    return sendNanos;
                }
                ServerBacklog backlog = backlogs.findBacklog(pod);
                if (backlog != null && yielding.isNeeded() && !backlog.tryTakeTurn(yielding, nowNanos)) {
                    return nowNanos + BACKLOG_REVIEW_NANOS;
                }
            }
            if (queue.isNextPaced()) {
                if (nowNanos < pod.nextPacedNanos) {
                    return pod.nextPacedNanos;
                }
                long intervalNanos =
                        pod.limiter.getSendIntervalNanos() * SendAuthority.POD_PERMIT_COUNT / grant.permitCount();
                pod.nextPacedNanos = nowNanos + queue.releasePacedRequests() * intervalNanos;
            }
            PodRequest request = queue.removeNext(nowNanos);
            if (queue.faultDelayed) {
                request.forEachWaiter(waiter -> waiter.setFaultDelayed(false, clock.getMonotonicNanos()));
            }
            if (!request.isNeeded()) {
                request.endRequest(outcomes::discardWaiter);
            } else if (request.hasOutdatedCredential()) {
                // Some pods treat an expired token as none, and answer without a 401.
                request.endRequest(outcomes::resubmitWaiter);
            } else {
                sendRequest(request);
            }
        }
        return pod.limiter.getNextReleaseNanos(nowNanos);
    }

    /** Returns the earliest time for a request that yields. A prefetch leaves half of the permits to the links that are reached. */
    private long getBackgroundSendNanos(Pod pod, boolean isPrefetch) {
        if (!isPrefetch) {
            return pod.nextBackgroundNanos;
        }
        long nowNanos = clock.getNanos();
        return pod.limiter.hasHalfInUse(nowNanos) ? pod.limiter.getNextReleaseNanos(nowNanos) : nowNanos;
    }

    /** Returns false if the request has ended instead, because its waiters need another token. */
    private boolean sendRequest(PodRequest request) {
        List<HeaderField> fields = request.createHeaderFields();
        if (fields == null) {
            request.endRequest(outcomes::resubmitWaiter);
            return false;
        }
        request.pod.limiter.reservePermit();
        request.state = PodRequest.State.RESERVED;
        pacer.recordRequest(request.pod);
        host.sendExchange(new PodExchange(handlers, request, fields, clock.getNanos()));
        return true;
    }

    private void setFaultDelayed(PodQueue queue, boolean faultDelayed) {
        if (faultDelayed != queue.faultDelayed) {
            queue.faultDelayed = faultDelayed;
            for (PodRequest request : queue.listRequests()) {
                request.forEachWaiter(waiter -> waiter.setFaultDelayed(faultDelayed, clock.getMonotonicNanos()));
            }
        }
    }

    /** Returns whether {@code queue} waits because of a change of owner, rather than for the pod limit or the pacer. */
    private boolean isHeldUpByGrant(Pod pod, PodQueue queue, PermitGrant grant) {
        long nowNanos = clock.getNanos();
        if (!grant.hasMostPermits()) {
            return queue.hasForegroundRequests() || pod.limiter.getFreeCount(grant, nowNanos) <= 0;
        }
        return isHandingOver(grant)
                && pod.limiter.getFreeCount(grant, nowNanos) <= 0
                && pod.limiter.getFreeCount(PermitGrant.ALL, nowNanos) > 0;
    }

    /** Only an owner that hands a pod over lowers its requests in transit this far. */
    private static boolean isHandingOver(PermitGrant grant) {
        return grant.maxInTransitCount() < HALF_PERMIT_COUNT;
    }

    private PermitGrant getGrant(Pod pod) {
        return handlers.permits().getGrant(pod.shard, pod.rules);
    }
}
