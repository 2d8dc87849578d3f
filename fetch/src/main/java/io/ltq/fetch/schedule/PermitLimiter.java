package io.ltq.fetch.schedule;

import io.ltq.fetch.PermitGrant;
import io.ltq.fetch.SendAuthority;
import java.util.Arrays;

/**
 * The permits of one pod. A permit is reserved while its request waits for a socket, in use from the write, and free
 * again one second after the request is known to have arrived.
 *
 * <p>Invariant: two requests that use the same permit arrive more than a second apart, whatever the network delays.
 * So no second holds more arrivals than there are permits. The caller passes the current result of
 * {@link SendAuthority#getPermitGrant}, which may change between calls. After a write, at most its {@code maxInTransitCount}
 * requests can still arrive, on which the pod's next owner relies.
 *
 * <p>An <em>unanswered</em> request stays in transit until its origin answers a later one. Once there is one, the last three
 * permits are spent on <em>probes</em>, one at a time and with growing gaps. They exceed {@code maxInTransitCount} only by
 * the requests that the server's process has read, so a paused server's buffers never hold more. Confined to the pod's event loop.
 */
final class PermitLimiter {
    private static final int PROBE_PERMIT_COUNT = 3;

    /** The probes follow each other by 10 and 50 s, so one is open until the longest pause if a proxy gives up after 60 s. */
    private static final long FIRST_PROBE_GAP_NANOS = 10 * SendAuthority.WINDOW_NANOS;

    private static final int PROBE_GAP_FACTOR = 5;

    private final int requestRate;

    /** The latest arrival times of the requests whose permits are not yet free, in ascending order. */
    private long[] arrivalTimes = new long[SendAuthority.POD_PERMIT_COUNT];

    private int arrivedCount;
    private int reservedCount;
    private int inTransitCount;

    /** Is part of {@link #inTransitCount}. */
    private int unansweredCount;

    /** The part of {@link #unansweredCount} that the server's process has read. */
    private int unansweredReadCount;

    private int probeCount;
    private long nextProbeNanos;

    /** The mean time from the write of an answered request until its arrival was known. */
    private long meanArrivalNanos = SendAuthority.WINDOW_NANOS / 10;

    /** {@code requestRate} scales all permit counts, if it is not {@link SendAuthority#POD_PERMIT_COUNT}. */
    PermitLimiter(int requestRate) {
        this.requestRate = requestRate;
    }

    int getRequestRate() {
        return requestRate;
    }

    /** Returns how many more permits can be reserved. */
    int getFreeCount(PermitGrant grant, long nowNanos) {
        return getUsableCount(grant, nowNanos) - reservedCount;
    }

    /** Returns how many requests in transit leave no permit to reserve. */
    int getMaxInTransitCount(PermitGrant grant) {
        return scaleCount(Math.min(grant.permitCount(), grant.maxInTransitCount()));
    }

    /** Reserves a permit that {@link #getFreeCount} reported. */
    void reservePermit() {
        reservedCount++;
    }

    boolean hasReservations() {
        return reservedCount > 0;
    }

    void cancelReservation() {
        reservedCount--;
    }

    /** Uses a reserved permit, unless {@code grant} has fallen so far that the request must not be sent. */
    boolean tryUseReservation(PermitGrant grant, long nowNanos) {
        if (getUsableCount(grant, nowNanos) <= 0) {
            return false;
        }
        if (unansweredCount > 0 && getRegularCount(grant, nowNanos) <= 0) {
            nextProbeNanos = nowNanos + FIRST_PROBE_GAP_NANOS * (probeCount++ == 0 ? 1 : PROBE_GAP_FACTOR);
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
        if (arrivedCount == arrivalTimes.length) {
            arrivalTimes = Arrays.copyOf(arrivalTimes, 2 * arrivedCount);
        }
        int index = arrivedCount++;
        for (; index > 0 && arrivalTimes[index - 1] > latestArrivalNanos; index--) {
            arrivalTimes[index] = arrivalTimes[index - 1];
        }
        arrivalTimes[index] = latestArrivalNanos;
    }

    void recordUnanswered() {
        unansweredCount++;
    }

    void recordUnansweredRead() {
        unansweredReadCount++;
    }

    /** Precedes {@link #recordArrival} for an unanswered request. {@code wasRead} says whether it was recorded as read. */
    void releaseUnanswered(boolean wasRead) {
        unansweredReadCount -= wasRead ? 1 : 0;
        if (--unansweredCount == 0) {
            probeCount = 0;
            nextProbeNanos = 0;
        }
    }

    /** Returns whether only unanswered requests hold permits, and no other is usable now. */
    boolean isBlockedByUnanswered(PermitGrant grant, long nowNanos) {
        return grant.permitCount() > 0
                && getUsableCount(grant, nowNanos) <= 0
                && reservedCount + arrivedCount + inTransitCount == unansweredCount;
    }

    void recordArrivalDelay(long delayNanos) {
        meanArrivalNanos += (delayNanos - meanArrivalNanos) / 8;
    }

    /** Returns the mean time between requests when all permits are in constant use. */
    long getSendIntervalNanos() {
        return (SendAuthority.WINDOW_NANOS + meanArrivalNanos) / requestRate;
    }

    /** Returns the earliest time at which another permit can become usable without a call of {@link #recordArrival}. */
    long getNextReleaseNanos(long nowNanos) {
        releasePermits(nowNanos);
        long releaseNanos = (arrivedCount == 0 ? nowNanos : arrivalTimes[0]) + SendAuthority.WINDOW_NANOS;
        int futureCount = countFutureArrivals(nowNanos);
        return futureCount == 0 ? releaseNanos : Math.min(releaseNanos, arrivalTimes[arrivedCount - futureCount]);
    }

    /** Returns whether all permits are free, so that a new limiter could replace this one. */
    boolean isUnused(long nowNanos) {
        releasePermits(nowNanos);
        return reservedCount + inTransitCount + arrivedCount == 0;
    }

    boolean hasHalfInUse(long nowNanos) {
        releasePermits(nowNanos);
        return 2 * (reservedCount + inTransitCount + arrivedCount) >= requestRate;
    }

    /** Returns a value for a prefetcher. */
    int loadState() {
        return (int) (arrivalTimes[0] + arrivalTimes[SendAuthority.POD_PERMIT_COUNT / 2]);
    }

    private int getUsableCount(PermitGrant grant, long nowNanos) {
        int regularCount = getRegularCount(grant, nowNanos);
        boolean allowsProbe = unansweredCount > 0
                && regularCount <= 0
                && nowNanos >= nextProbeNanos
                && grant.maxInTransitCount() > 0
                && scaleCount(grant.maxInTransitCount())
                        > inTransitCount - unansweredReadCount + countFutureArrivals(nowNanos)
                && scaleCount(grant.permitCount()) > arrivedCount + inTransitCount;
        return allowsProbe ? 1 : regularCount;
    }

    /** Returns the number of usable permits other than that of a probe. */
    private int getRegularCount(PermitGrant grant, long nowNanos) {
        releasePermits(nowNanos);
        int maxInTransitCount = unansweredCount == 0
                ? grant.maxInTransitCount()
                : Math.min(grant.maxInTransitCount(), SendAuthority.POD_PERMIT_COUNT - PROBE_PERMIT_COUNT);
        return Math.min(
                        scaleCount(grant.permitCount()) - arrivedCount,
                        scaleCount(maxInTransitCount) - countFutureArrivals(nowNanos))
                - inTransitCount;
    }

    private int scaleCount(int permitCount) {
        return permitCount * requestRate / SendAuthority.POD_PERMIT_COUNT;
    }

    private int countFutureArrivals(long nowNanos) {
        int count = 0;
        while (count < arrivedCount && arrivalTimes[arrivedCount - 1 - count] > nowNanos) {
            count++;
        }
        return count;
    }

    private void releasePermits(long nowNanos) {
        int count = 0;
        while (count < arrivedCount && arrivalTimes[count] + SendAuthority.WINDOW_NANOS <= nowNanos) {
            count++;
        }
        if (count > 0) {
            arrivedCount -= count;
            System.arraycopy(arrivalTimes, count, arrivalTimes, 0, arrivedCount);
        }
    }
}
