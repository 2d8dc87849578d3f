package io.ltq.fetch.schedule;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.ltq.api.Reason;
import io.ltq.engine.spi.FetchResult;
import io.ltq.fetch.FetchCounter;
import io.ltq.fetch.SendAuthority;
import java.util.List;
import java.util.function.Predicate;

/**
 * Skips queued waiters that their pod cannot serve in time, so that their queries need not wait for the deadline. A
 * backlog that can be served in time, or that a few users caused, is left to wait. See journal/hot-pods.md.
 */
final class LoadShedder {
    /** The age of a backlog at its first review. */
    static final long FIRST_REVIEW_NANOS = SECONDS.toNanos(1);

    private static final long REVIEW_INTERVAL_NANOS = MILLISECONDS.toNanos(250);
    private static final int MIN_USER_COUNT = 4;

    /** The limit allows this many requests in 3 s. If they take longer, the cause may be a slow owner, so none is shed. */
    private static final int MIN_KEPT_REQUEST_COUNT = 3 * SendAuthority.POD_PERMIT_COUNT;
    /**
     * From this level on the excess is sustained, and a waiter is kept only if it is served in half its time: a longer
     * queue serves nobody more, and leaves those it serves no time for the document's links.
     */
    private static final int SUSTAINED_OVERLOAD_LEVEL = 4;

    private static final FetchResult RATE_LIMITED = new FetchResult.Missed(Reason.POD_RATE_LIMIT, 0);
    private static final FetchResult UNAVAILABLE = new FetchResult.Missed(Reason.POD_UNAVAILABLE, 0);

    private final PodScheduler scheduler;

    LoadShedder(PodScheduler scheduler) {
        this.scheduler = scheduler;
    }

    /** Skips the waiters that would time out like the pod's last requests. */
    void skipIfUnavailable(Pod pod, PodQueue queue) {
        if (pod.getRemainingUnavailableNanos(scheduler.clock) > 0) {
            for (PodRequest request : queue.listRequests()) {
                skipWaiters(
                        request,
                        waiter -> MILLISECONDS.toNanos(waiter.requester.context.fetchTimeoutMs()) <= pod.silenceNanos,
                        UNAVAILABLE);
            }
        }
    }

    /** Reviews a queue that waits for the pod, not for authority. */
    void reviewQueue(Pod pod, PodQueue queue, long nowNanos) {
        skipIfUnavailable(pod, queue);
        if (nowNanos < pod.pausedUntilNanos) {
            FetchResult result = pod.pauseStatus == RetryPolicy.TOO_MANY_REQUESTS ? RATE_LIMITED : UNAVAILABLE;
            for (PodRequest request : queue.listRequests()) {
                skipWaiters(request, waiter -> isTooLate(waiter, pod.pausedUntilNanos - nowNanos, 1), result);
            }
        }
        if (nowNanos >= pod.nextSheddingNanos) {
            pod.nextSheddingNanos = nowNanos + REVIEW_INTERVAL_NANOS;
            int change = shedExcess(pod, queue) ? 1 : -1;
            pod.overloadLevel = Math.max(0, Math.min(pod.overloadLevel + change, 2 * SUSTAINED_OVERLOAD_LEVEL));
        }
    }

    private boolean shedExcess(Pod pod, PodQueue queue) {
        if (queue.getUserCount() < MIN_USER_COUNT) {
            return false;
        }
        List<PodRequest> requests = queue.listRequests();
        boolean manyUsers = queue.getUserCount() >= MIN_USER_COUNT;
        int waitDivisor = pod.overloadLevel >= SUSTAINED_OVERLOAD_LEVEL ? 2 : 1;
        // The estimate assumes all permits: those that this process lacks are the engine's fault, not the pod's.
        long intervalNanos = pod.getSendIntervalNanos(SendAuthority.POD_PERMIT_COUNT);
        int keptCount = 0;
        boolean shed = false;
        for (PodRequest request : requests) {
            scheduler.coalescer.removeWaiters(
                    request, waiter -> waiter.requester.isClosed(), scheduler.outcomes::discardWaiter);
            if (manyUsers && keptCount >= MIN_KEPT_REQUEST_COUNT && !request.shared && request.hasWaiters()) {
                long expectedDelayNanos = pod.meanResponseNanos + keptCount * intervalNanos;
                skipWaiters(request, waiter -> isTooLate(waiter, expectedDelayNanos, waitDivisor), RATE_LIMITED);
                shed |= !request.hasWaiters();
            }
            keptCount += request.hasWaiters() ? 1 : 0;
        }
        return shed;
    }

    private boolean isTooLate(Waiter waiter, long expectedDelayNanos, int waitDivisor) {
        long nowNanos = scheduler.clock.getMonotonicNanos();
        return nowNanos + expectedDelayNanos - waiter.joinedAtNanos > waiter.getMaxWaitNanos(waitDivisor, nowNanos);
    }

    private void skipWaiters(PodRequest request, Predicate<Waiter> filter, FetchResult result) {
        scheduler.coalescer.removeWaiters(request, filter, waiter -> {
            scheduler.counters.addCount(
                    result.equals(RATE_LIMITED) ? FetchCounter.SKIPPED_RATE_LIMIT : FetchCounter.SKIPPED_UNAVAILABLE,
                    1);
            scheduler.outcomes.completeWaiter(waiter, result);
        });
    }
}
