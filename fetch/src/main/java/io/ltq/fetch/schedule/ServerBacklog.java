package io.ltq.fetch.schedule;

import static java.util.Comparator.comparingLong;

import io.ltq.fetch.http.SendQuota;
import java.util.PriorityQueue;
import org.jspecify.annotations.Nullable;

/**
 * The pods whose background requests wait for one server's {@link SendQuota}, in the order of those requests: the oldest query
 * first, then batch queries, then prefetches. The requests stay in their {@link PodQueue}, so they hold no permit, gain waiters,
 * and move to the foreground when one of those needs them. See journal/slow-servers.md.
 *
 * <p>Times are on the running clock. Confined to the scheduler's event loop.
 */
final class ServerBacklog {
    /** A pod's position. It is valid while it is the pod's {@link Pod#backlogEntry}. */
    record Entry(Pod pod, long promotionNanos, long addedNanos, boolean isPromotable) {}

    private final SendQuota quota;
    private final PriorityQueue<Entry> entries = new PriorityQueue<>(comparingLong(Entry::promotionNanos));

    /** The longest wait of a first entry, less the time that has passed since. */
    private long waitNanos;

    private long lastReportNanos;

    ServerBacklog(SendQuota quota) {
        this.quota = quota;
    }

    /** Returns whether it is the turn of the background {@code request}. If not, its pod gets a position. */
    boolean tryTakeTurn(PodRequest request, long nowNanos) {
        Entry first = peekEntry();
        if ((first == null || request.promotionNanos <= first.promotionNanos()) && quota.getFreeCount() > 0) {
            return true;
        }
        Pod pod = request.pod;
        if (pod.backlogEntry == null || request.promotionNanos < pod.backlogEntry.promotionNanos()) {
            pod.backlogEntry =
                    new Entry(pod, request.promotionNanos, nowNanos, BackgroundPacer.isPromotable(request.priority));
            entries.add(pod.backlogEntry);
        }
        return false;
    }

    /** Removes the first pod if the server can take a request. */
    @Nullable
    Pod pollPod() {
        Entry first = peekEntry();
        if (first == null || quota.getFreeCount() <= 0) {
            return null;
        }
        first.pod().backlogEntry = null;
        return first.pod();
    }

    void reportWait(long nowNanos) {
        Entry first = peekEntry();
        waitNanos = Math.max(
                first != null && first.isPromotable() ? nowNanos - first.addedNanos() : 0,
                waitNanos - (nowNanos - lastReportNanos));
        lastReportNanos = nowNanos;
        quota.recordBacklog(first == null ? 0 : waitNanos);
    }

    boolean isEmpty() {
        return peekEntry() == null;
    }

    @SuppressWarnings("ReferenceEquality") // A replaced entry may have the same components.
    private @Nullable Entry peekEntry() {
        while (!entries.isEmpty() && entries.peek().pod().backlogEntry != entries.peek()) {
            entries.remove();
        }
        return entries.peek();
    }
}
