package io.ltq.server.operator;

import static org.assertj.core.api.Assertions.assertThat;

import io.ltq.cluster.Member;
import io.ltq.cluster.log.ReplicationReport;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

class OperatorEndpointsTest {
    @Test
    void nodeIsNotSafeToStopWhileAnotherAwaitsItsKeys() {
        Member importer = new Member("importer", 1, "127.0.0.1", 0, 0, "");
        Member source = new Member("source", 1, "127.0.0.1", 0, 0, "");
        Map<Member, NodeLoad> loads = Map.of(importer, createLoad("source"), source, createLoad());

        ClusterStatus status = OperatorEndpoints.createClusterStatus(
                List.of(importer, source), List.of(), loads, new ReplicationReport(0, 0, Set.of(), Set.of()));

        assertThat(status.nodes())
                .filteredOn(ClusterStatus.NodeStatus::safeToStop)
                .extracting(ClusterStatus.NodeStatus::id)
                .containsExactly("importer");
    }

    private static NodeLoad createLoad(String... awaitedKeySources) {
        return new NodeLoad(true, 0, 0, 0, List.of(), List.of(awaitedKeySources));
    }
}
