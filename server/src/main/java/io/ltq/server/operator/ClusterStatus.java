package io.ltq.server.operator;

import io.ltq.fetch.PodLoad;
import io.ltq.fetch.PodPatternAdvice;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The body of {@code GET /v1/cluster}. A node of version 0.1.0 sends no {@code downNodes}.
 *
 * @param zones null if no member has a zone
 * @param zoneWarnings why the loss of a zone would stop the cluster; null if no member has a zone
 * @param podPatternAdvice the missing pod patterns, the most useful first; null from a node of version 0.3.0
 */
public record ClusterStatus(
        List<NodeStatus> nodes,
        @Nullable List<DownNode> downNodes,
        List<PodLoad> hottestPods,
        long ledgerCount,
        long underReplicatedLedgerCount,
        @Nullable List<ZoneStatus> zones,
        @Nullable List<String> zoneWarnings,
        @Nullable List<PodPatternAdvice> podPatternAdvice) {
    /**
     * One member.
     *
     * @param safeToStop whether all query logs stay readable and writable without this node, and no member
     *     still has to import keys from it
     * @param load null if the node did not answer
     */
    public record NodeStatus(
            String id,
            String url,
            @Nullable String zone,
            boolean safeToStop,
            @Nullable NodeLoad load) {}

    /**
     * One zone with a member or a coordinator that answers.
     *
     * @param safeToStop whether logs, keys and the coordinators keep their quorums without all processes of the zone
     */
    public record ZoneStatus(String name, int nodeCount, int coordinatorCount, boolean safeToStop) {}

    /** A former member, which stopped or was removed at the RFC 3339 time {@code since}. */
    public record DownNode(String id, String url, @Nullable String zone, String since) {}
}
