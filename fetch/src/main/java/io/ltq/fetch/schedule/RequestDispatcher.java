package io.ltq.fetch.schedule;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElseGet;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.ltq.fetch.RunningClock;
import io.ltq.fetch.SendAuthority;
import io.ltq.fetch.http.HeaderField;
import io.ltq.fetch.schedule.PodRequest.State;
import java.util.List;

/** Assigns a pod's permits to its requests, and queues those that must wait. Confined to the scheduler's event loop. */
final class RequestDispatcher {
    private static final long AUTHORITY_POLL_NANOS = MILLISECONDS.toNanos(25);
    /** With fewer permits than this, a queue is held up by a handover rather than by the pod limit. */
    private static final int MIN_REGULAR_PERMIT_COUNT = SendAuthority.POD_PERMIT_COUNT / 2 + 1;

    /** A background queue up to this length is serviced with each new request, while it is in the processor's cache. */
    private static final int MAX_EAGER_QUEUE_LENGTH = 16;

    private final PodScheduler scheduler;
    private final RunningClock clock;
    private final SendAuthority authority;
    private final PermitReserve reserve;
    private final LoadShedder shedder;

    RequestDispatcher(PodScheduler scheduler, RunningClock clock, SendAuthority authority, PermitReserve reserve) {
        this.scheduler = scheduler;
        this.clock = clock;
        this.authority = authority;
        this.reserve = reserve;
        shedder = new LoadShedder(scheduler);
    }

    /** Sends or queues the new {@code request} of {@code waiter}. */
    void submitRequest(PodRequest request, Waiter waiter) {
        reserve.classifyRequest(request, waiter);
        if (!request.paced && canSendAtOnce(request, 0)) {
            sendRequest(request);
        } else {
            enqueueRequest(request, waiter);
        }
    }

    /** Returns whether {@code request} can take a permit without passing another, and leave {@code spareCount} free. */
    boolean canSendAtOnce(PodRequest request, int spareCount) {
        Pod pod = request.pod;
        return pod.queue == null
                && clock.getNanos() >= pod.pausedUntilNanos
                && countFreePermits(pod, scheduler.getPermitCount(pod.shard), request.background) > spareCount;
    }

    void sendRequest(PodRequest request) {
        List<HeaderField> credentialFields =
                request.token == null ? List.of() : request.token.createHeaderFields(request.url);
        if (credentialFields == null) {
            if (request.hedgedRequest == null) {
                scheduler.coalescer.endRequest(request, scheduler.outcomes::resubmitWaiter);
            }
            return;
        }
        PodExchange exchange = new PodExchange(scheduler, request, credentialFields);
        request.pod.limiter.reservePermit();
        request.pod.lastSendNanos = clock.getNanos();
        request.state = State.RESERVED;
        scheduler.host.sendExchange(exchange);
    }

    /** An arrival lets another request be in transit, which is of no use to those that wait for the reserve. */
    void onArrivalBounded(Pod pod, long latestArrivalNanos) {
        if (pod.queue != null && (!reserve.isActive() || pod.queue.hasForegroundRequests())) {
            scheduler.wheel.schedulePod(pod, latestArrivalNanos);
        }
    }

    void onWaiterJoined(PodRequest request, Waiter waiter) {
        if (request.state == State.QUEUED) {
            waiter.setFaultDelayed(request.pod.faultDelayed, clock.getMonotonicNanos());
            if (request.background && !waiter.isBackground()) {
                requireNonNull(request.pod.queue).promoteRequest(request);
                scheduler.wheel.schedulePod(request.pod, clock.getNanos());
            }
        } else {
            request.pod.openExchanges.forEach(scheduler.stragglers::scheduleCheck);
        }
    }

    private int countFreePermits(Pod pod, int permitCount, boolean isBackground) {
        return pod.limiter.getFreeCount(
                isBackground ? reserve.getBackgroundPermitCount(pod, permitCount) : permitCount, clock.getNanos());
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
            scheduler.wheel.schedulePod(pod, clock.getNanos());
        } else {
            PodQueue queue = requireNonNullElseGet(pod.queue, PodQueue::new);
            queue.addRequest(request);
            pod.queue = queue;
            pod.nextSheddingNanos = clock.getNanos() + LoadShedder.FIRST_REVIEW_NANOS;
            serviceQueue(pod, queue);
        }
    }

    void serviceQueue(Pod pod, PodQueue queue) {
        long nowNanos = clock.getNanos();
        int permitCount = scheduler.getPermitCount(pod.shard);
        // After a failover, a stalled pod would otherwise cost one timeout for each stage in which its permits return.
        boolean awaitsResponse = pod.faultDelayed && StragglerMonitor.mayBecomeUnavailable(pod);
        if (pod.faultDelayed && permitCount > 0) {
            shedder.skipIfUnavailable(pod, queue);
        }
        long nextPromotionNanos = queue.promoteDueRequests(nowNanos);
        long nextSendNanos =
                Math.min(nextPromotionNanos, sendQueuedRequests(pod, queue, awaitsResponse ? 0 : permitCount));
        if (!pod.faultDelayed && !queue.hasForegroundRequests()) {
            pod.nextSheddingNanos = nowNanos + LoadShedder.FIRST_REVIEW_NANOS;
        } else if (nowNanos >= pod.nextSheddingNanos) {
            scheduler.pods.markHot(pod);
        }
        boolean faultDelayed = awaitsResponse || permitCount < MIN_REGULAR_PERMIT_COUNT;
        if (faultDelayed != pod.faultDelayed) {
            pod.faultDelayed = faultDelayed;
            queue.listRequests()
                    .forEach(request -> request.forEachWaiter(
                            waiter -> waiter.setFaultDelayed(faultDelayed, clock.getMonotonicNanos())));
        }
        if (permitCount < MIN_REGULAR_PERMIT_COUNT) {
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
            scheduler.wheel.schedulePod(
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
                scheduler.coalescer.endRequest(request, scheduler.outcomes::discardWaiter);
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
            scheduler.coalescer.removeWaiters(
                    request,
                    waiter ->
                            waiter.requester.isClosed() || (ownedElsewhere && waiter.requester.returnListener != null),
                    scheduler.outcomes::returnWaiter);
        }
    }
}
