package io.ltq.system.faults;

import static org.assertj.core.api.Assertions.assertThat;

import io.ltq.api.QueryStatus;
import io.ltq.bench.record.QueryRecord;
import io.ltq.server.operator.ClusterStatus;
import io.ltq.system.fixture.ClusterProcess;
import io.ltq.system.harness.FaultRun;
import io.ltq.system.harness.Faults;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Planned and unplanned restarts of the smallest replicated cluster. */
@Tag("slow")
class RestartTest extends SharedDeploymentTest {
    RestartTest() {
        super(/* nodeCount= */ 3);
    }

    @Test
    void drainsOnSigterm() throws Exception {
        FaultRun.verifyScenario(deployment, run -> {
            FaultRun.StreamingQuery query = run.findStreamingQuery();

            query.executor().terminateProcess();

            QueryStatus status = deployment.createClient(query.query().viewer()).getStatus(query.id());
            assertThat(status.state()).isEqualTo(QueryStatus.State.ENDED);
            assertThat(status.node()).isEqualTo(query.executor().getId());
        });
    }

    @Test
    void survivesARollingRestart() throws Exception {
        FaultRun.verifyScenario(deployment, run -> {
            for (ClusterProcess process : cluster.listProcesses()) {
                if (cluster.getNodes().contains(process)) {
                    Faults.waitUntilSafeToStop(cluster, process);
                }
                process.terminateProcess();
                Faults.restoreCluster(cluster);
            }
        });
    }

    @Test
    void reportsNoOtherNodeSafeToStopFromTheMomentOfAKill() throws Exception {
        FaultRun.verifyScenario(deployment, run -> {
            ClusterProcess killed = cluster.getNodes().get(2);
            Faults.waitUntilSafeToStop(cluster, cluster.getNodes().get(0));

            killed.killProcess();

            ClusterStatus status = cluster.fetchStatus().orElseThrow();
            assertThat(status.nodes())
                    .filteredOn(node -> !node.id().equals(killed.getId()))
                    .hasSize(2)
                    .noneMatch(ClusterStatus.NodeStatus::safeToStop);
            assertThat(status.underReplicatedLedgerCount()).isPositive();
            Faults.restoreCluster(cluster);
        });
    }

    @Test
    void losesNothingWhenEveryProcessIsKilled() throws Exception {
        List<QueryRecord> records = FaultRun.verifyScenario(deployment, run -> {
            run.findStreamingQuery();
            ClusterProcess.killProcesses(cluster.listProcesses());
            Faults.restoreCluster(cluster);
        });

        assertThat(records.stream().filter(QueryRecord::wasResumed).count()).isPositive();
    }

    @Test
    void handsOverPodsAsNodesJoinAndLeave() throws Exception {
        FaultRun.verifyScenario(deployment, run -> {
            List<ClusterProcess> addedNodes = List.of(cluster.addNode(), cluster.addNode());
            cluster.waitUntilReady();
            for (ClusterProcess node : addedNodes) {
                run.waitForProgress();
                Faults.waitUntilSafeToStop(cluster, node);
                cluster.removeNode(node);
            }
            cluster.waitForStatus(
                    "three members remain", status -> status.nodes().size() == 3);
            Faults.waitUntilReplicated(cluster);
        });
    }
}
