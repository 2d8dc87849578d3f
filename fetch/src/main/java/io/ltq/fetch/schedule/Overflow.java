package io.ltq.fetch.schedule;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.ltq.fetch.PermitGrant;
import io.ltq.fetch.SendAuthority;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.Queue;

/**
 * Hands requests that find no permit back to their sessions, which send them to the pod's second sender. It estimates that
 * sender's free permits from its own earlier overflow, so an error only delays a request. Confined to the scheduler's event
 * loop. See journal/second-sender.md.
 */
final class Overflow {
    /** The time for a request to reach the second sender through its executor. */
    private static final long FORWARDING_NANOS = MILLISECONDS.toNanos(30);

    private record UsedPermit(long podKeyHash, long releaseNanos) {}

    private final WaiterOutcomes outcomes;
    private final BackgroundPacer pacer;
    private final Long2IntOpenHashMap usedCountsByPod = new Long2IntOpenHashMap();
    private final Queue<UsedPermit> usedPermits =
            new PriorityQueue<>(Comparator.comparingLong(UsedPermit::releaseNanos));

    Overflow(WaiterOutcomes outcomes, BackgroundPacer pacer) {
        this.outcomes = outcomes;
        this.pacer = pacer;
    }

    /** Returns as many requests of {@code queue} as the second sender's {@code permitCount} permits can serve at once, if {@code grant} is used up. */
    void returnRequests(Pod pod, PodQueue queue, PermitGrant grant, int permitCount, long nowNanos) {
        // Requests that wait only for the transit limit of a pod that may be stalled would wait for a second timeout
        // there.
        boolean isResponsive = pod.lastResponseNanos != 0;
        PermitGrant usable = isResponsive ? grant : PermitGrant.of(grant.permitCount(), SendAuthority.POD_PERMIT_COUNT);
        if (pod.silence != null || pod.limiter.getFreeCount(usable, nowNanos) > 0) {
            return;
        }
        releasePermits(nowNanos);
        int requestRate = pod.limiter.getRequestRate();
        int freeCount = permitCount * requestRate / SendAuthority.POD_PERMIT_COUNT - usedCountsByPod.get(pod.keyHash);
        if (freeCount <= 0 || !(queue.hasForegroundRequests() || nowNanos >= pod.nextBackgroundNanos)) {
            return;
        }
        long releaseNanos = nowNanos + FORWARDING_NANOS + pod.limiter.getSendIntervalNanos() * requestRate;
        for (PodRequest request : queue.listRequests()) {
            if (freeCount > 0 && mayOverflow(request, nowNanos)) {
                freeCount--;
                usedCountsByPod.addTo(pod.keyHash, 1);
                usedPermits.add(new UsedPermit(pod.keyHash, releaseNanos));
                pacer.recordRequest(pod);
                request.endRequest(outcomes::returnWaiter);
            }
        }
    }

    /** A request that others may share stays with the cache. Two senders may divide an origin without a pattern differently. */
    private static boolean mayOverflow(PodRequest request, long nowNanos) {
        Waiter waiter = request.findSoleWaiter();
        return waiter != null
                && waiter.requester.returnListener != null
                && !request.shared
                && !request.isForIssuer()
                && request.location.matchedPattern()
                && (!request.background
                        || (BackgroundPacer.isPromotable(request.priority)
                                && nowNanos >= request.pod.nextBackgroundNanos));
    }

    private void releasePermits(long nowNanos) {
        while (!usedPermits.isEmpty() && usedPermits.element().releaseNanos() <= nowNanos) {
            long podKeyHash = usedPermits.remove().podKeyHash();
            if (usedCountsByPod.addTo(podKeyHash, -1) == 1) {
                usedCountsByPod.remove(podKeyHash);
            }
        }
    }
}
