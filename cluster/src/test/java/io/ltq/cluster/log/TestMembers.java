package io.ltq.cluster.log;

import io.ltq.cluster.log.metadata.MemberFilter;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;

/** Counts every process as a member, except those of the nodes that a test has removed. */
public final class TestMembers implements MemberFilter {
    private final Set<String> removedNodeIds = ConcurrentHashMap.newKeySet();
    private final Map<String, String> zones = new ConcurrentHashMap<>();
    private final List<Runnable> listeners = new CopyOnWriteArrayList<>();

    /** Must precede the start of the node. */
    void setZone(String nodeId, String zone) {
        zones.put(nodeId, zone);
    }

    @Override
    public String findZone(String nodeId) {
        return zones.get(nodeId);
    }

    void removeNodes(String... nodeIds) {
        removedNodeIds.addAll(List.of(nodeIds));
        listeners.forEach(Runnable::run);
    }

    @Override
    public boolean isMember(String nodeId, long incarnation) {
        return !removedNodeIds.contains(nodeId);
    }

    @Override
    public void addListener(Runnable listener) {
        listeners.add(listener);
    }
}
