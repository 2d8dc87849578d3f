package io.ltq.server.idempotency;

import com.google.common.collect.Maps;
import io.ltq.engine.spi.TimeSource;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/**
 * For each registrar, its <i>missed sources</i>: the nodes that may have made bindings while it was no member, and from
 * which it has not imported since it joined. Each has its registrar id and the time at which it last counted as a member. Guarded by its {@link Registrar}.
 */
final class MissedImports {
    private final TimeSource time;
    private final Map<String, Long> ownSourceNanos = new HashMap<>();
    private final Map<String, Map<String, Long>> sourceNanosByNodeId = new HashMap<>();

    MissedImports(String selfId, TimeSource time) {
        this.time = time;
        sourceNanosByNodeId.put(selfId, ownSourceNanos);
    }

    /** Adds a missed source of this node, which counted as a member {@code ageMillis} ago. */
    void addSource(String sourceId, long ageMillis) {
        ownSourceNanos.merge(sourceId, convertAgeToNanos(ageMillis), Math::max);
    }

    /** A node that has changed its zone still has its bindings. */
    void removeSource(String nodeId) {
        ownSourceNanos
                .keySet()
                .removeIf(sourceId -> Rendezvous.parseNodeId(sourceId).equals(nodeId));
    }

    /** Returns the ages in milliseconds of this node's missed sources, without those older than {@code maxAge}. */
    Map<String, Long> createReport(Duration maxAge) {
        return Map.copyOf(Maps.transformValues(
                selectRecentSources(ownSourceNanos, maxAge),
                nanos -> TimeUnit.NANOSECONDS.toMillis(time.getNanos() - nanos)));
    }

    /** Stores the result of {@link #createReport} on the node {@code nodeId}. */
    void recordReport(String nodeId, Map<String, Long> report) {
        sourceNanosByNodeId.put(nodeId, Map.copyOf(Maps.transformValues(report, this::convertAgeToNanos)));
    }

    /** Removes the reports of all nodes but {@code memberIds}, which must include this node. */
    void retainReports(Set<String> memberIds) {
        sourceNanosByNodeId.keySet().retainAll(memberIds);
    }

    /** Returns the missed sources of {@code nodeId} that counted as members within the last {@code maxAge}. */
    Set<String> listSourceIds(String nodeId, Duration maxAge) {
        return selectRecentSources(sourceNanosByNodeId.getOrDefault(nodeId, Map.of()), maxAge)
                .keySet();
    }

    private Map<String, Long> selectRecentSources(Map<String, Long> sourceNanos, Duration maxAge) {
        long nowNanos = time.getNanos();
        return Maps.filterValues(sourceNanos, nanos -> nowNanos - nanos < maxAge.toNanos());
    }

    private long convertAgeToNanos(long ageMillis) {
        return time.getNanos() - TimeUnit.MILLISECONDS.toNanos(ageMillis);
    }
}
