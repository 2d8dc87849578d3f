package io.ltq.fetch.schedule;

import static io.ltq.fetch.FetchTimes.LATE_NANOS;
import static io.ltq.fetch.FetchTimes.MAX_TICK_NANOS;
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

    final ServerOverload overload = new ServerOverload();

    private final SendQuota quota;
    private final PriorityQueue<Entry> entries = new PriorityQueue<>(comparingLong(Entry::promotionNanos));

    /** The longest wait of a first entry, less the time that has passed since. */
    private long waitNanos;

    private long lastReportNanos;
    private boolean widespread;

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
        if (isLate() && nowNanos / MAX_TICK_NANOS != lastReportNanos / MAX_TICK_NANOS) {
            widespread = quota.isBacklogWidespread();
        }
        lastReportNanos = nowNanos;
        quota.recordBacklog(first == null ? 0 : waitNanos);
    }

    boolean isEmpty() {
        return peekEntry() == null;
    }

    /** Returns whether pods wait for so long that requests which have waited for permits are not mistaken for overdue. */
    boolean isLate() {
        return waitNanos >= LATE_NANOS;
    }

    boolean isWidespread() {
        return widespread;
    }

    @SuppressWarnings("ReferenceEquality") // A replaced entry may have the same components.
    private @Nullable Entry peekEntry() {
        while (!entries.isEmpty() && entries.peek().pod().backlogEntry != entries.peek()) {
            entries.remove();
        }
        return entries.peek();
    }
}
