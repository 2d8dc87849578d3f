package io.ltq.server.operator;

import io.ltq.fetch.PodLoad;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The body of {@code GET /v1/cluster}. */
public record ClusterStatus(
        List<NodeStatus> nodes, List<PodLoad> hottestPods, long ledgerCount, long underReplicatedLedgerCount) {
    /**
     * One member.
     *
     * @param safeToStop whether all query logs stay readable and writable without this node
     * @param load null if the node did not answer
     */
    public record NodeStatus(
            String id,
            String url,
            boolean safeToStop,
            @Nullable NodeLoad load) {}
}
