package io.ltq.fetch.http;

import static io.ltq.fetch.FetchTimes.LATE_NANOS;
import static io.ltq.fetch.FetchTimes.QUEUE_REVIEW_NANOS;
import static io.ltq.fetch.FetchTimes.SILENCE_NANOS;

import io.ltq.fetch.BacklogExtent;
import io.ltq.fetch.SendAuthority;
import io.ltq.fetch.http.congestion.PoolBacklog;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * Periodically tells the exchanges that wait in one event loop's pools why they wait, and reports the backlog for admission.
 * An exchange that gets a connection between two reviews costs nothing here. Confined to its event loop.
 */
final class BacklogMonitor {

    /** Extended deadlines let a backlog grow. One that admission ignores must not take the memory that other origins need. */
    private static final int MAX_UNREGULATED_WAITING_COUNT = 10_000;

    private final PodHttpClient client;
    private final Set<OriginPool> monitoredPools = new LinkedHashSet<>();
    private final Set<OriginPool> namedPools = new LinkedHashSet<>();

    BacklogMonitor(PodHttpClient client) {
        this.client = client;
    }

    void addPool(OriginPool pool) {
        if (pool.rules.named()) {
            namedPools.add(pool);
        }
    }

    void removePool(OriginPool pool) {
        namedPools.remove(pool);
    }

    /** Reviews {@code pool} until its queue is empty and its server accepts connections. */
    void monitorPool(OriginPool pool) {
        monitoredPools.add(pool);
    }

    void reviewPools(long nowNanos) {
        monitoredPools.removeIf(pool -> pool.getWaitingCount() == 0
                && !pool.acceptProbe.needsReview()
                && !pool.evidence.acceptQueue.hadRecentBacklog(nowNanos));
        client.resources.reportBacklog(client, measureBacklog(nowNanos));
        int waitingCount =
                monitoredPools.stream().mapToInt(OriginPool::getWaitingCount).sum();
        int maxExcusedCount = waitingCount <= MAX_UNREGULATED_WAITING_COUNT
                        || client.resources.getBacklogExtent() == BacklogExtent.WIDESPREAD
                ? waitingCount
                : MAX_UNREGULATED_WAITING_COUNT / monitoredPools.size();
        for (OriginPool pool : List.copyOf(monitoredPools)) {
            reviewExchanges(
                    pool, pool.getWaitingCount() <= maxExcusedCount && isLimitedByNode(pool, nowNanos), nowNanos);
            pool.acceptProbe.reviewConnections(nowNanos);
            pool.releaseIdleConnections(nowNanos);
            pool.removeIfUnused();
        }
    }

    private static void reviewExchanges(OriginPool pool, boolean excused, long nowNanos) {
        long silenceNanos = pool.opener.measureSilenceNanos(nowNanos);
        pool.opener.retestSilentOrigin();
        pool.client.silentServers.recordSilence(pool.endpoint, silenceNanos);
        long intervalNanos = nowNanos - Math.max(pool.lastReviewNanos, pool.backlogStartNanos);
        if (silenceNanos == 0 && intervalNanos < QUEUE_REVIEW_NANOS) {
            return;
        }
        pool.lastReviewNanos = nowNanos;
        pool.longestWaitNanos = 0;
        pool.queue.retainExchanges(exchange -> {
            pool.longestWaitNanos = Math.max(pool.longestWaitNanos, exchange.getWaitNanos());
            if (excused) {
                exchange.onPoolDelay(intervalNanos);
            }
            return exchange.reviewWait(silenceNanos);
        });
    }

    /**
     * Returns whether {@code pool} waits because other origins have exhausted the node's connection limit. Any other wait is due
     * to its own server, which accepts or answers slowly or not at all, and extends no deadline.
     */
    private boolean isLimitedByNode(OriginPool pool, long nowNanos) {
        int heldCount = pool.getEstablishedCount() + pool.opener.getAttemptCount();
        int maxShareCount = Math.max(SendAuthority.POD_PERMIT_COUNT, client.getBusyCount() / 2);
        return pool.opener.wasRecentlyRefused(nowNanos)
                && (heldCount == 0 || (pool.evidence.isResponding(nowNanos) && heldCount <= maxShareCount));
    }

    /** A pool that is still growing has none; one that has not caught up after a silence is limited by its server. */
    private boolean hasSustainedBacklog(OriginPool pool, long nowNanos) {
        long durationNanos = pool.getWaitingCount() == 0 ? 0 : nowNanos - pool.backlogStartNanos;
        // Without keep-alive, even the queue for a healthy server is never empty, but each wait is short.
        boolean isLimitedByServer = (durationNanos >= SILENCE_NANOS && pool.longestWaitNanos >= LATE_NANOS)
                || pool.quota.getLateDurationNanos(nowNanos) >= SILENCE_NANOS;
        return pool.evidence.acceptQueue.hadBacklogWithin(LATE_NANOS, nowNanos)
                || isLimitedByServer
                || (durationNanos >= LATE_NANOS && client.isNearLimit());
    }

    private PoolBacklog measureBacklog(long nowNanos) {
        Set<String> origins = new HashSet<>();
        Set<String> backloggedOrigins = new HashSet<>();
        int respondingBusyCount = 0;
        for (OriginPool pool : namedPools) {
            origins.add(pool.rules.origin());
            if (pool.evidence.isResponding(nowNanos)) {
                respondingBusyCount += pool.getBusyCount();
                if (hasSustainedBacklog(pool, nowNanos)) {
                    backloggedOrigins.add(pool.rules.origin());
                }
            }
        }
        return new PoolBacklog(origins, backloggedOrigins, respondingBusyCount, client.getBusyCount());
    }
}
