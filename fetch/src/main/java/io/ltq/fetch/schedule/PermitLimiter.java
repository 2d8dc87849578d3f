package io.ltq.fetch.schedule;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.ltq.engine.rdf.Prefetcher;
import io.ltq.fetch.SendAuthority;

/**
 * The permits of one pod. A permit is reserved while its request waits for a socket, in use from the write, and free
 * again one second after the request is known to have arrived.
 *
 * <p>Invariant: two requests that use the same permit arrive more than a second apart, whatever the network delays.
 * So no second holds more arrivals than there are permits. The caller passes the current permit count, which may
 * change between calls. At most {@code maxInTransitCount} requests can still arrive at any time, on which the pod's next
 * owner relies. Confined to the pod's event loop.
 */
final class PermitLimiter {
    /** One second, plus a margin for a pod whose clock is slightly slow or counts whole milliseconds. */
    static final long RELEASE_DELAY_NANOS = MILLISECONDS.toNanos(1005);

    /** When the permits of arrived requests become free, in no order. */
    private final long[] releaseTimes = new long[SendAuthority.POD_PERMIT_COUNT];

    private final int maxInTransitCount;
    private int arrivedCount;

    private int reservedCount;
    private int inTransitCount;

    PermitLimiter(int maxInTransitCount) {
        this.maxInTransitCount = maxInTransitCount;
    }

    /** Returns how many more permits can be reserved. */
    int getFreeCount(int permitCount, long nowNanos) {
        return getUsableCount(permitCount, nowNanos) - reservedCount;
    }

    /** Reserves a permit that {@link #getFreeCount} reported. */
    void reservePermit() {
        reservedCount++;
    }

    void cancelReservation() {
        reservedCount--;
    }

    /** Uses a reserved permit, unless {@code permitCount} has fallen so far that the request must not be sent. */
    boolean tryUseReservation(int permitCount, long nowNanos) {
        if (getUsableCount(permitCount, nowNanos) <= 0) {
            return false;
        }
        reservedCount--;
        inTransitCount++;
        return true;
    }

    /** Counts a request that was sent before it was known to belong to this pod. */
    void adoptRequest() {
        inTransitCount++;
    }

    /** Records that one request in transit arrives by {@code latestArrivalNanos} or never. */
    void recordArrival(long latestArrivalNanos) {
        inTransitCount--;
        releaseTimes[arrivedCount++] = latestArrivalNanos + RELEASE_DELAY_NANOS;
    }

    /** Returns the earliest time at which another permit can become usable without a call of {@link #recordArrival}. */
    long getNextReleaseNanos(long nowNanos) {
        long earliestNanos = nowNanos + RELEASE_DELAY_NANOS;
        for (int index = 0; index < arrivedCount; index++) {
            long arrivalNanos = releaseTimes[index] - RELEASE_DELAY_NANOS;
            if (arrivalNanos > nowNanos) {
                earliestNanos = Math.min(earliestNanos, arrivalNanos);
            } else if (releaseTimes[index] > nowNanos) {
                earliestNanos = Math.min(earliestNanos, releaseTimes[index]);
            }
        }
        return earliestNanos;
    }

    /** Returns whether all permits are free, so that a new limiter could replace this one. */
    boolean isUnused(long nowNanos) {
        return reservedCount == 0 && getUsedCount(nowNanos) == 0;
    }

    void prefetchState(Prefetcher prefetcher) {
        prefetcher.consumeValue((int) releaseTimes[0]);
    }

    private int getUsableCount(int permitCount, long nowNanos) {
        int unusedCount = permitCount - getUsedCount(nowNanos);
        int pendingArrivalCount = inTransitCount;
        for (int index = 0; index < arrivedCount; index++) {
            pendingArrivalCount += releaseTimes[index] - RELEASE_DELAY_NANOS > nowNanos ? 1 : 0;
        }
        return Math.min(unusedCount, maxInTransitCount - pendingArrivalCount);
    }

    private int getUsedCount(long nowNanos) {
        for (int index = arrivedCount - 1; index >= 0; index--) {
            if (releaseTimes[index] <= nowNanos) {
                releaseTimes[index] = releaseTimes[--arrivedCount];
            }
        }
        return inTransitCount + arrivedCount;
    }
}
