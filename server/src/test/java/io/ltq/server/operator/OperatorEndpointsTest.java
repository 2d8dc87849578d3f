package io.ltq.server.operator;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import io.ltq.cluster.Member;
import io.ltq.cluster.log.ReplicationReport;
import io.ltq.server.operator.ClusterStatus.ZoneStatus;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class OperatorEndpointsTest {
    @Test
    void nodeIsNotSafeToStopWhileAnotherAwaitsItsKeys() {
        Member importer = new Member("importer", 1, "127.0.0.1", 0, 0, "");
        Member source = new Member("source", 1, "127.0.0.1", 0, 0, "");
        Map<Member, NodeLoad> loads = Map.of(importer, createLoad("source"), source, createLoad());

        ClusterStatus status = OperatorEndpoints.createClusterStatus(
                List.of(importer, source), List.of(), loads, createReport(), List.of(), List.of());

        assertThat(status.nodes())
                .filteredOn(ClusterStatus.NodeStatus::safeToStop)
                .extracting(ClusterStatus.NodeStatus::id)
                .containsExactly("importer");
        assertThat(status.zones()).isNull();
        assertThat(status.zoneWarnings()).isNull();
    }

    @Test
    void approvesEachOfThreeZones() {
        ClusterStatus status = createStatus("a a b b c", "a b c", createReport());

        assertThat(status.zoneWarnings()).isEmpty();
        assertThat(status.zones())
                .containsExactly(
                        new ZoneStatus("a", 2, 1, true),
                        new ZoneStatus("b", 2, 1, true),
                        new ZoneStatus("c", 1, 1, true));
    }

    @Test
    void approvesNoZoneThatALogNeeds() {
        assertThat(listSafeZones(createStatus("a b c", "a b c", createReport("b"))))
                .containsExactly("a", "c");
    }

    @Test
    void approvesOnlyTheZoneOfANodeThatDoesNotAnswer() {
        assertThat(listSafeZones(createStatus("a a! b c", "a b c", createReport())))
                .containsExactly("a");
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "a a b b | a b c | c | 0 of 4 nodes run outside a and b",
                "a a a | a b c | b c | 0 of 3 nodes run outside a,",
                "a a a a a a b b b b b b c | a b c | '' | 1 of 13 nodes run outside a and b",
                "a b c | a a b | b c | the loss of a would stop the cluster, because only 1 of 3 coordinators",
                "a b c | a b c! | c | the coordinator coordinator-2 does not answer",
                "a b c | a b - | a b c | the coordinator coordinator-2 has no --zone",
                "a b c | -! | a b c | its only coordinator",
                "a b c - | a b c | a b c | 1 of 4 nodes have no --zone"
            })
    void warnsOfLayout(String nodeZones, String coordinatorZones, String safeZones, String expectedWarning) {
        ClusterStatus status = createStatus(nodeZones, coordinatorZones, createReport());

        assertThat(status.zoneWarnings()).anyMatch(warning -> warning.contains(expectedWarning));
        assertThat(String.join(" ", listSafeZones(status))).isEqualTo(safeZones);
    }

    /** Each word is the zone of one process, or a hyphen for none. The suffix ! marks a process that does not answer. */
    private static ClusterStatus createStatus(String nodeZones, String coordinatorZones, ReplicationReport report) {
        List<Member> members = new ArrayList<>();
        Map<Member, NodeLoad> loads = new HashMap<>();
        for (String word : Splitter.on(' ').split(nodeZones)) {
            Member member = new Member("node-" + members.size(), 1, "127.0.0.1", 0, 0, "", parseZone(word));
            members.add(member);
            if (!word.endsWith("!")) {
                loads.put(member, createLoad());
            }
        }
        List<ZoneLayout.Coordinator> coordinators = new ArrayList<>();
        for (String word : Splitter.on(' ').split(coordinatorZones)) {
            boolean isVoting = !word.endsWith("!");
            coordinators.add(new ZoneLayout.Coordinator(
                    "coordinator-" + coordinators.size(), isVoting ? parseZone(word) : null, isVoting));
        }
        return OperatorEndpoints.createClusterStatus(members, List.of(), loads, report, coordinators, List.of());
    }

    private static String parseZone(String word) {
        return word.startsWith("-") ? null : word.substring(0, 1);
    }

    private static List<String> listSafeZones(ClusterStatus status) {
        return status.zones().stream()
                .filter(ZoneStatus::safeToStop)
                .map(ZoneStatus::name)
                .toList();
    }

    private static ReplicationReport createReport(String... requiredZones) {
        return new ReplicationReport(0, 0, Set.of(), Set.of(), Set.of(requiredZones));
    }

    private static NodeLoad createLoad(String... awaitedKeySources) {
        return new NodeLoad(true, 0, 0, 0, List.of(), List.of(awaitedKeySources));
    }
}
