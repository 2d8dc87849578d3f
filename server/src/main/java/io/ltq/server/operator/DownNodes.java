package io.ltq.server.operator;

import io.ltq.cluster.Member;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Remembers the nodes whose membership this process saw end, until they rejoin or a day has passed. Thread-safe. */
final class DownNodes {
    private static final Duration RETENTION = Duration.ofDays(1);

    private final Map<String, ClusterStatus.DownNode> nodesById = new TreeMap<>();
    private List<Member> previousMembers = List.of();

    synchronized void recordMembers(List<Member> members, Instant now) {
        for (Member member : previousMembers) {
            nodesById.put(
                    member.nodeId(),
                    new ClusterStatus.DownNode(member.nodeId(), member.url(), member.zone(), now.toString()));
        }
        members.forEach(member -> nodesById.remove(member.nodeId()));
        previousMembers = members;
    }

    synchronized List<ClusterStatus.DownNode> listNodes(Instant now) {
        nodesById
                .values()
                .removeIf(node -> Instant.parse(node.since()).plus(RETENTION).isBefore(now));
        return List.copyOf(nodesById.values());
    }
}
