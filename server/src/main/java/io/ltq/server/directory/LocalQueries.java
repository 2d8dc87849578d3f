package io.ltq.server.directory;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.common.collect.Comparators;
import io.ltq.cluster.log.QueryLogStore.LogWriter;
import io.ltq.engine.execution.QueryHandle;
import io.ltq.engine.memory.MemoryAccount;
import io.ltq.engine.spi.TimeSource;
import java.time.Duration;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The queries in this node's memory: all that run here, and a cache of ended ones. Only its log says what became of an
 * abandoned query, so the cache has one only as it was read from its log, and under that log's writer. Thread-safe.
 */
public final class LocalQueries {
    /** Readers of a log see its last record slightly after its writer, so the newest entries are never evicted. */
    private static final long MIN_RESIDENCE_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** A log understates its age by less than this plus a tenth of that age. */
    private static final Duration LOG_AGE_MARGIN = Duration.ofSeconds(10);

    private static final int MAX_END_TIME_COUNT = 100_000;
    private static final long ENTRY_OVERHEAD_BYTES = 4096;

    /** {@code writer} is null unless the query is interrupted. */
    private record CacheKey(String queryId, @Nullable LogWriter writer) {}

    private record EndedQuery(QueryLocation.Local location, long sizeBytes, long addedAtNanos, long lifetimeNanos) {
        boolean isExpired(long nowNanos) {
            return nowNanos - addedAtNanos >= lifetimeNanos;
        }
    }

    private final Duration retention;
    private final MemoryAccount memory;
    private final TimeSource time;

    private final Map<String, QueryLocation.Local> runningQueries = new HashMap<>();
    private final Map<String, CompletableFuture<Void>> registrationsById = new ConcurrentHashMap<>();
    private final Map<CacheKey, EndedQuery> endedQueries = new LinkedHashMap<>();
    /** When this node's own queries ended, which their logs tell only within seconds. It outlasts their retention. */
    private final Cache<String, Long> endNanosById;

    private long endedBytes;

    public LocalQueries(Duration retention, long maxEndedBytes, TimeSource time) {
        this.retention = retention;
        memory = MemoryAccount.ofCache("ended_queries", maxEndedBytes);
        this.time = time;
        endNanosById = Caffeine.newBuilder()
                .expireAfterWrite(retention.plus(retention.dividedBy(10)).plus(LOG_AGE_MARGIN))
                .maximumSize(MAX_END_TIME_COUNT)
                .ticker(time::getNanos)
                .executor(Runnable::run)
                .build();
    }

    public synchronized List<QueryHandle> listRunningQueries() {
        return runningQueries.values().stream().map(QueryLocation.Local::query).toList();
    }

    public MemoryAccount getMemoryAccount() {
        return memory;
    }

    public synchronized long getEndedBytes() {
        return endedBytes;
    }

    /** Evicts the oldest ended queries while they are past retention or exceed the memory bound. */
    public synchronized void evictQueries() {

        long nowNanos = time.getNanos();
        for (Iterator<EndedQuery> iterator = endedQueries.values().iterator(); iterator.hasNext(); ) {
            EndedQuery oldest = iterator.next();
            boolean exceedsBound =
                    endedBytes > memory.getLimitBytes() && nowNanos - oldest.addedAtNanos() >= MIN_RESIDENCE_NANOS;
            if (!exceedsBound && !oldest.isExpired(nowNanos)) {
                return;
            }
            iterator.remove();
            endedBytes -= oldest.sizeBytes();
            oldest.location().query().releaseDocuments();
        }
    }

    synchronized QueryLocation.@Nullable Local findQuery(String queryId) {
        QueryLocation.Local ended = findCachedQuery(new CacheKey(queryId, null));
        return ended == null ? runningQueries.get(queryId) : ended;
    }

    /** Returns the query as {@code writer} left it. That is its state for as long as its log has that writer. */
    synchronized QueryLocation.@Nullable Local findInterruptedQuery(String queryId, LogWriter writer) {
        return findCachedQuery(new CacheKey(queryId, writer));
    }

    synchronized void retainInterruptedQuery(QueryLocation.Local location, LogWriter writer) {
        cacheQuery(location, writer, retention.toNanos());
    }

    private QueryLocation.@Nullable Local findCachedQuery(CacheKey key) {
        EndedQuery cached = endedQueries.get(key);
        return cached == null || cached.isExpired(time.getNanos()) ? null : cached.location();
    }

    /** Declares a new query, which is running or has failed to start once {@code registration} completes. */
    void addStartingQuery(String queryId, CompletableFuture<Void> registration) {
        registrationsById.put(queryId, registration);
        registration.thenRun(() -> registrationsById.remove(queryId));
    }

    /** Returns a future that is complete unless {@code queryId} is starting here. */
    CompletableFuture<Void> awaitStart(String queryId) {
        return registrationsById.getOrDefault(queryId, CompletableFuture.completedFuture(null));
    }

    void addRunningQuery(QueryLocation.Local location) {
        synchronized (this) {
            runningQueries.put(location.query().getAccepted().id(), location);
        }
        location.query().getStopFuture().thenRun(() -> removeStoppedQuery(location));
    }

    /**
     * Caches a query that was read from its log, if it has ended. Returns false if it is past retention.
     *
     * @param logAge a lower bound of the time since the last record of the log
     * @param logRetention the retention under which the query was accepted, which a lower one of this node does not shorten
     */
    synchronized boolean retainLoggedQuery(QueryLocation.Local location, Duration logAge, Duration logRetention) {
        QueryHandle query = location.query();
        // The log does not say when an interrupted query lost its node, so that query expires with its log.
        if (query.isAbandoned()) {
            return true;
        }
        Long endNanos = endNanosById.getIfPresent(query.getAccepted().id());
        Duration age = endNanos == null ? logAge : Duration.ofNanos(time.getNanos() - endNanos);
        long lifetimeNanos = Comparators.max(retention, logRetention).minus(age).toNanos();
        if (lifetimeNanos > 0) {
            cacheQuery(location, null, lifetimeNanos);
        }
        return lifetimeNanos > 0;
    }

    /** Leaves the age of the ended queries to their logs, which do not count the time in which they cannot be read. */
    public void recordOutage() {
        endNanosById.invalidateAll();
    }

    private synchronized void removeStoppedQuery(QueryLocation.Local location) {
        runningQueries.remove(location.query().getAccepted().id(), location);
        if (!location.query().isAbandoned()) {
            endNanosById.put(location.query().getAccepted().id(), time.getNanos());
            cacheQuery(location, null, retention.toNanos());
        }
    }

    private void cacheQuery(QueryLocation.Local location, @Nullable LogWriter writer, long lifetimeNanos) {
        long sizeBytes = ENTRY_OVERHEAD_BYTES + location.query().getRetainedBytes();
        EndedQuery replaced = endedQueries.put(
                new CacheKey(location.query().getAccepted().id(), writer),
                new EndedQuery(location, sizeBytes, time.getNanos(), lifetimeNanos));
        endedBytes += sizeBytes;
        if (replaced != null) {
            endedBytes -= replaced.sizeBytes();
            replaced.location().query().releaseDocuments();
        }
        evictQueries();
    }
}
