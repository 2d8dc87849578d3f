package io.ltq.cluster.membership;

import io.ltq.cluster.membership.view.ClusterView;
import java.util.List;
import java.util.Map;

/**
 * A view to write.
 *
 * @param expectedHeartbeatVersions by registration id, the heartbeats that must not have changed
 * @param removalReasons one description per removed member
 */
record Proposal(ClusterView view, Map<Integer, Integer> expectedHeartbeatVersions, List<String> removalReasons) {
    Proposal(ClusterView view) {
        this(view, Map.of(), List.of());
    }
}
