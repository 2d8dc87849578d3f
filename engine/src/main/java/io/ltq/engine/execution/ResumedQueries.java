package io.ltq.engine.execution;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;

/**
 * The queries that a node has taken over. No admission has made room for them, and their logs do not tell how large they
 * will grow. If they overfill the node, the largest are therefore abandoned, so that no query fails for it. Such a query
 * is taken over again by another node, or by this one once there is room for the size that it had reached. Thread-safe.
 */
final class ResumedQueries {
    private static final int MAX_REMEMBERED_SIZE_COUNT = 10_000;

    /** One running query. Guarded by its {@link ResumedQueries}. */
    static final class Entry {
        private final String queryId;
        private final Runnable abandonAction;
        private long retainedBytes;
        private long restorationBytes;
        private boolean isAbandoned;

        private Entry(String queryId, Runnable abandonAction) {
            this.queryId = queryId;
            this.abandonAction = abandonAction;
        }
    }

    /** The memory and the number of some running queries. */
    record Usage(long retainedBytes, int queryCount) {}

    private final long maxTotalBytes;
    private final EngineStatistics statistics;
    private final Set<Entry> entries = new LinkedHashSet<>();
    private final Cache<String, Long> abandonedBytesById = Caffeine.newBuilder()
            .maximumSize(MAX_REMEMBERED_SIZE_COUNT)
            .executor(Runnable::run)
            .build();

    ResumedQueries(EngineConfig config, EngineStatistics statistics) {
        maxTotalBytes = config.maxTotalMemoryBytes();
        this.statistics = statistics;
    }

    boolean hasRoom(String queryId, long loggedBytes) {
        long expectedBytes =
                Math.max(loggedBytes, Objects.requireNonNullElse(abandonedBytesById.getIfPresent(queryId), 0L));
        return statistics.getRunningQueryCount() == 0 || statistics.getRetainedBytes() + expectedBytes <= maxTotalBytes;
    }

    synchronized Entry addQuery(String queryId, Runnable abandonAction) {
        Entry entry = new Entry(queryId, abandonAction);
        entries.add(entry);
        return entry;
    }

    /** Updates {@code entry} and the node's total together. {@code restorationBytes} is a part of {@code retainedBytes}. */
    synchronized void recordUsage(Entry entry, long retainedBytes, long restorationBytes) {
        statistics.queryMemory.addUsage(retainedBytes - entry.retainedBytes);
        entry.retainedBytes = retainedBytes;
        entry.restorationBytes = restorationBytes;
    }

    synchronized void removeQuery(Entry entry) {
        entries.remove(entry);
    }

    /** Returns the usage of the running queries that were submitted to this node. */
    synchronized Usage measureSubmittedQueries() {
        return new Usage(
                statistics.getRetainedBytes()
                        - entries.stream()
                                .mapToLong(entry -> entry.retainedBytes)
                                .sum(),
                Math.max(1, statistics.getRunningQueryCount() - entries.size()));
    }

    /** Abandons the largest queries until the others fit. */
    void abandonExcessQueries() {
        selectExcessQueries().forEach(entry -> entry.abandonAction.run());
    }

    private synchronized List<Entry> selectExcessQueries() {
        long totalBytes = statistics.getRetainedBytes()
                - entries.stream()
                        .filter(entry -> entry.isAbandoned)
                        .mapToLong(entry -> entry.retainedBytes)
                        .sum();
        List<Entry> candidates = entries.stream()
                .filter(entry -> !entry.isAbandoned && entry.retainedBytes > 0)
                .sorted(Comparator.comparingLong(entry -> -entry.retainedBytes))
                .toList();
        int excessCount = 0;
        for (Entry entry : candidates) {
            // A query that fits without the tables of its restoration must be able to end on some node.
            if (totalBytes - entry.restorationBytes <= maxTotalBytes) {
                break;
            }
            entry.isAbandoned = true;
            abandonedBytesById.put(entry.queryId, entry.retainedBytes - entry.restorationBytes);
            totalBytes -= entry.retainedBytes;
            excessCount++;
        }
        return candidates.subList(0, excessCount);
    }
}
