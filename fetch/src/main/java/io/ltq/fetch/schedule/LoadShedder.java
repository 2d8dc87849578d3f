package io.ltq.fetch.schedule;

import static io.ltq.fetch.FetchTimes.QUEUE_REVIEW_NANOS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.ltq.api.Reason;
import io.ltq.fetch.FetchConfig;
import io.ltq.fetch.RunningClock;
import io.ltq.fetch.SendAuthority;
import java.util.List;

/**
 * Skips queued waiters that their pod cannot serve in time, so that their queries need not wait for the deadline. A
 * backlog that can be served in time, or that a few users caused, is left to wait.
 *
 * <p>Under a sustained excess a long queue serves nobody more, so it is kept short. That affects only waiters in their first
 * second or with an anonymous copy; any other stays for as long as its deadline allows. See journal/permit-order.md.
 * Confined to the scheduler's event loop.
 */
final class LoadShedder {
    /** The time within which a waiter learns that it is skipped. */
    private static final long DECISION_NANOS = SECONDS.toNanos(1);

    private static final int MIN_USER_COUNT = FetchConfig.MIN_SHEDDING_USER_COUNT;

    /** The limit allows this many requests in 3 s. If they take longer, the cause may be a slow owner, so none is shed. */
    private static final int MIN_KEPT_COUNT = 3 * SendAuthority.POD_PERMIT_COUNT;

    /** The queue length under a sustained excess, which suffices to use every permit until the next review. */
    private static final int SUSTAINED_KEPT_COUNT = MIN_KEPT_COUNT / 2;

    /** The level grows with each review that sheds and shrinks with each other. From this one on, the excess is sustained. */
    private static final int SUSTAINED_LEVEL = 2;

    private final RunningClock clock;
    private final WaiterOutcomes outcomes;

    LoadShedder(RunningClock clock, WaiterOutcomes outcomes) {
        this.clock = clock;
        this.outcomes = outcomes;
    }

    /** Skips the waiters that would time out like the pod's last requests. */
    void skipIfUnavailable(Pod pod) {
        PodSilence silence = pod.silence;
        if (silence != null && silence.getSilenceNanos(clock) > 0 && !silence.awaitsLaterRequest(pod)) {
            for (PodRequest request : pod.listQueuedRequests()) {
                request.removeWaiters(
                        silence::appliesTo, waiter -> outcomes.skipWaiter(waiter, Reason.POD_UNAVAILABLE));
            }
        }
    }

    /** Sheds the excess of {@code queue} if a review is due, and returns when the next one is. */
    long reviewQueue(Pod pod, PodQueue queue) {
        long nowNanos = clock.getNanos();
        if (queue.nextReviewNanos == 0) {
            queue.nextReviewNanos = nowNanos + QUEUE_REVIEW_NANOS;
        } else if (nowNanos >= queue.nextReviewNanos) {
            queue.nextReviewNanos = nowNanos + QUEUE_REVIEW_NANOS;
            // An excess during a handover is no evidence of a sustained one.
            int level = queue.faultDelayed ? 0 : queue.overloadLevel;
            // A few users cannot fill the short queue with one request each, so their deadlines alone decide.
            boolean isSustained = level >= SUSTAINED_LEVEL && queue.countRecentUsers() > SUSTAINED_KEPT_COUNT;
            level += shedExcess(pod, queue, isSustained) ? 1 : -1;
            queue.overloadLevel = Math.max(0, Math.min(level, 4 * SUSTAINED_LEVEL));
        }
        return queue.nextReviewNanos;
    }

    private boolean shedExcess(Pod pod, PodQueue queue, boolean isSustained) {
        if (!queue.faultDelayed && (queue.getLength() <= SUSTAINED_KEPT_COUNT || queue.countUsers() < MIN_USER_COUNT)) {
            return false;
        }
        List<PodRequest> requests = queue.listRequests();
        int minKeptCount = queue.countUsers() < MIN_USER_COUNT
                ? Integer.MAX_VALUE
                : isSustained ? SUSTAINED_KEPT_COUNT : MIN_KEPT_COUNT;
        // The estimate assumes all permits: those that this process lacks are the engine's fault, not the pod's.
        long intervalNanos = pod.limiter.getSendIntervalNanos();
        int sharedCount = 0;
        int keptCount = 0;
        boolean shed = false;
        for (PodRequest request : requests) {
            request.removeWaiters(waiter -> waiter.requester.isClosed(), outcomes::discardWaiter);
            if (!BackgroundPacer.isPromotable(request.priority)) {
                continue;
            }
            if (request.shared) {
                sharedCount++;
                continue;
            }
            if (keptCount >= minKeptCount && request.hasWaiters()) {
                if (request.background) {
                    // It would be promoted before this turn, so the next review judges it by its lane.
                    queue.addForegroundRequest(request, clock.getNanos());
                    continue;
                }
                long delayNanos = (keptCount + Math.min(keptCount, sharedCount) + 1) * intervalNanos;
                request.removeWaiters(
                        waiter -> isExcess(waiter, delayNanos, isSustained), waiter -> shedWaiter(waiter, request));
                shed |= !request.hasWaiters();
            }
            keptCount += request.hasWaiters() ? 1 : 0;
        }
        return shed;
    }

    /** A new waiter needs a margin, so that an error of the estimate does not reverse the decision later. */
    private boolean isExcess(Waiter waiter, long delayNanos, boolean isSustained) {
        long nowNanos = clock.getMonotonicNanos();
        return nowNanos - waiter.joinedAtNanos < DECISION_NANOS
                ? isSustained || !waiter.canWait(delayNanos + delayNanos / 4, nowNanos)
                : (isSustained && waiter.hasAnonymousCopy) || !waiter.canWait(delayNanos, nowNanos);
    }

    /** A waiter whose credential gets no permit is scheduled again, for an anonymous copy. */
    private void shedWaiter(Waiter waiter, PodRequest request) {
        if (request.scope.isAnonymous()) {
            outcomes.skipWaiter(waiter, Reason.POD_RATE_LIMIT);
        } else {
            waiter.acceptsAnonymousCopy = true;
            outcomes.resubmitWaiter(waiter);
        }
    }
}
