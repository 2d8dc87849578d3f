package io.ltq.fetch.schedule;

import static io.ltq.fetch.FetchTimes.QUERY_LIFETIME_NANOS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.ltq.engine.spi.FetchContext;
import io.ltq.engine.spi.FetchPriority;
import io.ltq.fetch.RunningClock;
import io.ltq.fetch.SendAuthority;

/**
 * Spaces a pod's background requests. A used permit is gone for over a second, so the order of a queue does not protect a
 * request that arrives just after a burst; only the absence of bursts does. Pacing applies only while queries delay each
 * other on this event loop, so a query that runs alone has all permits. See journal/background-requests.md. Confined to
 * the scheduler's event loop.
 */
final class BackgroundPacer {
    /** The mean time between background requests. Two may be sent together. */
    private static final long INTERVAL_NANOS = MILLISECONDS.toNanos(250);

    /** The query's age at which its background requests are promoted, unless a third of its timeout passes first. */
    private static final long MAX_PROMOTION_AGE_NANOS = MILLISECONDS.toNanos(3000);

    /** Orders the requests that are not promotable behind all others, and among themselves by arrival. */
    private static final long NEVER_NANOS = Long.MAX_VALUE / 4;

    private final RunningClock clock;
    private long activeUntilNanos;

    BackgroundPacer(RunningClock clock) {
        this.clock = clock;
    }

    /** Records the demand of {@code waiter}, whether or not it needs a request. */
    void recordDemand(Pod pod, Waiter waiter) {
        long requesterId = waiter.requester.id;
        pod.hasSeveralRequesters |= pod.lastRequesterId != 0 && pod.lastRequesterId != requesterId;
        pod.lastRequesterId = requesterId;
        if (waiter.isUrgent() && isActive()) {
            // The permits are kept for the links that the response will bring.
            pod.nextBackgroundNanos = clock.getNanos() + 2 * INTERVAL_NANOS;
        }
    }

    /** Records that the request of {@code waiter} found no permit. */
    void recordDelay(Pod pod, Waiter waiter) {
        if (!waiter.isBackground() && pod.hasSeveralRequesters) {
            activeUntilNanos = clock.getNanos() + QUERY_LIFETIME_NANOS;
        }
    }

    /** Records that a request of any priority has taken a permit. */
    void recordRequest(Pod pod) {
        if (isActive()) {
            long nowNanos = clock.getNanos();
            long intervalNanos = INTERVAL_NANOS * SendAuthority.POD_PERMIT_COUNT / pod.limiter.getRequestRate();
            long nextNanos = Math.max(pod.nextBackgroundNanos, nowNanos - intervalNanos) + intervalNanos;
            pod.nextBackgroundNanos = Math.min(nextNanos, nowNanos + 2 * intervalNanos);
        }
    }

    /** Returns false for the priorities that yield to all others however long they wait, and are never shed. */
    static boolean isPromotable(FetchPriority priority) {
        return priority != FetchPriority.BATCH && priority != FetchPriority.PREFETCH;
    }

    /** Returns until when the request of {@code waiter} yields to others; not after now if it does not. */
    long getPromotionNanos(Waiter waiter) {
        if (!waiter.isBackground()) {
            return 0;
        }
        if (!isPromotable(waiter.priority)) {
            return clock.getNanos() + (waiter.priority == FetchPriority.BATCH ? NEVER_NANOS : 2 * NEVER_NANOS);
        }
        FetchContext context = waiter.requester.context;
        long timeoutNanos = context.deadlineNanos() - context.acceptedAtNanos();
        long nowNanos = clock.getMonotonicNanos();
        // The last half of a large query's timeout remains for the requests that have yielded.
        long remainingNanos = waiter.priority == FetchPriority.BULK
                ? Math.min(MAX_PROMOTION_AGE_NANOS, waiter.requester.getDeadlineNanos() - nowNanos - timeoutNanos / 2)
                : Math.min(MAX_PROMOTION_AGE_NANOS, timeoutNanos / 3) - (nowNanos - context.acceptedAtNanos());
        return clock.getNanos() + remainingNanos;
    }

    private boolean isActive() {
        return clock.getNanos() < activeUntilNanos;
    }
}
