package io.ltq.fetch.schedule;

import static io.ltq.fetch.FetchTimes.MIN_TICK_NANOS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.MINUTES;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.ltq.api.QueryRequest;
import io.ltq.engine.spi.FetchPriority;
import io.ltq.engine.spi.FetchResult;
import io.ltq.fetch.FetchCounter;
import io.ltq.fetch.FetchCounters;
import io.ltq.fetch.RunningClock;
import io.ltq.fetch.cache.CacheDirectives;
import io.ltq.fetch.cache.PodResponse;
import io.ltq.fetch.pod.DocumentUrl;
import io.ltq.fetch.pod.PodLocator;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;

/**
 * Keeps the public documents near the seeds of recent queries fresh in the cache. Many links wait behind such a
 * document, so a hit shortens a whole query by a round trip, and leaves a permit to those links. See
 * journal/cache-refresh.md.
 *
 * <p>Invariant: refreshes are anonymous requests, and at most a fixed share of the current demand. A
 * document whose refresh would exceed that share, or fails, is forgotten. Confined to the scheduler's event loop.
 */
final class CacheRefresher {
    private static final int DEMAND_PER_REFRESH = 40;
    private static final int MAX_DOCUMENT_COUNT = 50_000;

    /** For how long after its last use a document is refreshed. */
    private static final long RETENTION_NANOS = MINUTES.toNanos(4);

    private static final long MIN_LIFETIME_NANOS = SECONDS.toNanos(5);

    /** How long before a response expires its refresh begins. */
    private static final long LEAD_TIME_NANOS = MILLISECONDS.toNanos(500);

    /** Times are on the running clock. */
    private static final class Entry {
        final DocumentUrl url;
        /** The policy under which {@link #url} belongs to this event loop. Under any other, its refresh is routed again. */
        final PodLocator locator;

        long lastUseNanos;

        Entry(Waiter waiter) {
            url = waiter.url;
            locator = waiter.locator;
        }
    }

    private final SchedulerHost host;
    private final RunningClock clock;
    private final FetchCounters counters;
    private final DemandMeter demand;
    private final Map<DocumentUrl, Entry> entriesByUrl = new HashMap<>();

    /** The entries whose refresh is not in progress. */
    private final Long2ObjectMap<List<Entry>> entriesByDueTick = new Long2ObjectOpenHashMap<>();

    /** Thread-safe, because a waiter may be passed to another event loop. */
    private final Queue<Runnable> completions = new ConcurrentLinkedQueue<>();

    /** The last tick whose entries have been handled. */
    private long currentTick;

    private long currentSecond;
    private int refreshCountInSecond;

    CacheRefresher(SchedulerHost host, RunningClock clock, FetchCounters counters, DemandMeter demand) {
        this.host = host;
        this.clock = clock;
        this.counters = counters;
        this.demand = demand;
    }

    /** Records that {@code response} has served {@code waiter}, whose document is near a seed. */
    void recordUse(Waiter waiter, PodResponse response) {
        CacheDirectives directives = response.directives();
        if (!(response.result() instanceof FetchResult.Fetched fetched)
                || !(response.canStandIn() || (directives.declaredPublic() && directives.isShareable(response.rules())))
                || SECONDS.toNanos(directives.lifetimeSeconds()) < MIN_LIFETIME_NANOS) {
            return;
        }
        Entry entry = entriesByUrl.get(waiter.url);
        if (entry == null) {
            if (entriesByUrl.size() == MAX_DOCUMENT_COUNT) {
                return;
            }
            entry = new Entry(waiter);
            entriesByUrl.put(waiter.url, entry);
            scheduleRefresh(entry, fetched);
        }
        entry.lastUseNanos = clock.getNanos();
    }

    void refreshDueDocuments() {
        for (Runnable completion = completions.poll(); completion != null; completion = completions.poll()) {
            completion.run();
        }
        long nowNanos = clock.getNanos();
        if (nowNanos / SECONDS.toNanos(1) != currentSecond) {
            currentSecond = nowNanos / SECONDS.toNanos(1);
            refreshCountInSecond = 0;
        }
        while (currentTick < nowNanos / MIN_TICK_NANOS) {
            List<Entry> dueEntries = entriesByDueTick.remove(++currentTick);
            if (dueEntries != null) {
                dueEntries.forEach(this::refreshOrRemove);
            }
        }
    }

    private void refreshOrRemove(Entry entry) {
        if (clock.getNanos() - entry.lastUseNanos < RETENTION_NANOS
                && refreshCountInSecond < demand.getDemandPerSecond() / DEMAND_PER_REFRESH) {
            refreshCountInSecond++;
            startRefresh(entry);
        } else {
            removeEntry(entry);
        }
    }

    /** A response to a credential has no shared lifetime, so its anonymous version is due at once. */
    private void scheduleRefresh(Entry entry, FetchResult.Fetched fetched) {
        long dueNanos = clock.getNanos() + getRemainingNanos(fetched) - LEAD_TIME_NANOS;
        entriesByDueTick
                .computeIfAbsent(Math.max(currentTick + 1, dueNanos / MIN_TICK_NANOS), tick -> new ArrayList<>())
                .add(entry);
    }

    /** Returns for how much longer {@code fetched} serves queries with default settings. */
    private long getRemainingNanos(FetchResult.Fetched fetched) {
        long ageNanos = clock.getMonotonicNanos() - fetched.sentAtNanos();
        return Math.min(fetched.sharedLifetimeNanos(), SECONDS.toNanos(QueryRequest.DEFAULT_MAX_AGE_SECONDS))
                - ageNanos;
    }

    private void startRefresh(Entry entry) {
        // A pod in constant demand has no permit for a background request before the response expires.
        FetchPriority priority = clock.getNanos() - entry.lastUseNanos < LEAD_TIME_NANOS
                ? FetchPriority.NORMAL
                : FetchPriority.BACKGROUND;
        Waiter waiter = Waiter.createInternal(
                entry.url,
                entry.locator,
                priority,
                clock,
                (requestId, result) -> completions.add(() -> finishRefresh(entry, result)));
        waiter.keepsFresh = true;
        counters.addCount(FetchCounter.REFRESHES, 1);
        host.resubmitWaiter(waiter);
    }

    private void finishRefresh(Entry entry, FetchResult result) {
        if (result instanceof FetchResult.Fetched fetched && getRemainingNanos(fetched) >= MIN_LIFETIME_NANOS / 2) {
            scheduleRefresh(entry, fetched);
        } else {
            removeEntry(entry);
        }
    }

    private void removeEntry(Entry entry) {
        entriesByUrl.remove(entry.url);
    }
}
