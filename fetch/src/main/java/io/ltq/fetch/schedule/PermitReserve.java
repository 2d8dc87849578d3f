package io.ltq.fetch.schedule;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.ltq.engine.spi.FetchContext;
import io.ltq.engine.spi.FetchPriority;
import io.ltq.fetch.RunningClock;
import io.ltq.fetch.SendAuthority;

/**
 * Withholds permits from background requests. A used permit is gone for over a second, so the order of a queue does
 * not protect a request that arrives just after a burst. The reserve applies only while queries delay each other on
 * this event loop, so a query that runs alone has all permits. See journal/background-requests.md.
 */
final class PermitReserve {
    private static final int BACKGROUND_PERMIT_COUNT = SendAuthority.POD_PERMIT_COUNT / 2;

    /** For how long after a collision of two queries the reserve applies. */
    private static final long ACTIVE_NANOS = SECONDS.toNanos(10);

    /** For how long after an urgent request all permits of its pod are reserved, for the links that it will bring. */
    private static final long URGENT_RESERVATION_NANOS = MILLISECONDS.toNanos(450);

    /** The query's age at which its background requests are promoted, unless a third of its timeout passes first. */
    private static final long MAX_PROMOTION_AGE_NANOS = MILLISECONDS.toNanos(2500);

    private final RunningClock clock;
    private long activeUntilNanos;

    PermitReserve(RunningClock clock) {
        this.clock = clock;
    }

    /** Records the demand of {@code waiter}, whether or not it needs a request. */
    void recordDemand(Pod pod, Waiter waiter) {
        pod.recordRequester(waiter.requester);
        if (waiter.isUrgent()) {
            pod.reservedUntilNanos = clock.getNanos() + URGENT_RESERVATION_NANOS;
        }
    }

    /** Records that the request of {@code waiter} found no permit. */
    void recordDelay(Pod pod, Waiter waiter) {
        if (!waiter.isBackground() && pod.hasSeveralRequesters()) {
            activeUntilNanos = clock.getNanos() + ACTIVE_NANOS;
        }
    }

    /** Makes the new {@code request} of a background waiter a background request, unless its promotion is due. */
    void classifyRequest(PodRequest request, Waiter waiter) {
        if (waiter.isBackground()) {
            long remainingNanos = computeNanosToPromotion(waiter);
            request.background = remainingNanos > 0;
            request.promotionNanos = clock.getNanos() + remainingNanos;
        }
    }

    private long computeNanosToPromotion(Waiter waiter) {
        FetchContext context = waiter.requester.context;
        long timeoutNanos = context.deadlineNanos() - context.acceptedAtNanos();
        long nowNanos = clock.getMonotonicNanos();
        if (waiter.priority == FetchPriority.BULK) {
            // The last half of the timeout remains for the requests that have yielded.
            return Math.min(MAX_PROMOTION_AGE_NANOS, waiter.requester.getDeadlineNanos() - nowNanos - timeoutNanos / 2);
        }
        return Math.min(MAX_PROMOTION_AGE_NANOS, timeoutNanos / 3) - (nowNanos - context.acceptedAtNanos());
    }

    boolean isActive() {
        return clock.getNanos() < activeUntilNanos;
    }

    /** Returns the number of permits in use from which a background request waits. */
    int getBackgroundPermitCount(Pod pod, int permitCount) {
        if (!isActive()) {
            return permitCount;
        }
        if (clock.getNanos() < pod.reservedUntilNanos) {
            return 0;
        }
        // Unanswered requests keep their permits for seconds. A periodic probe shows whether the pod has recovered.
        boolean isProbeDue = !pod.openExchanges.isEmpty()
                && clock.getNanos() - pod.lastSendNanos >= PermitLimiter.RELEASE_DELAY_NANOS;
        return isProbeDue ? permitCount : Math.min(permitCount, BACKGROUND_PERMIT_COUNT);
    }
}
