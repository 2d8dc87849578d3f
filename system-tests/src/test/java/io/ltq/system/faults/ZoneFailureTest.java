package io.ltq.system.faults;

import static org.assertj.core.api.Assertions.assertThat;

import io.ltq.bench.record.QueryRecord;
import io.ltq.server.operator.ClusterStatus;
import io.ltq.system.fixture.ClusterProcess;
import io.ltq.system.fixture.Commands;
import io.ltq.system.fixture.Deployment;
import io.ltq.system.fixture.TestCluster;
import io.ltq.system.harness.FaultRun;
import io.ltq.system.harness.Faults;
import io.ltq.system.harness.PrivateNamespaces;
import io.ltq.system.harness.VirtualNetwork;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;

/** One of three zones fails with its two nodes and its coordinator. It returns only after its queries have ended elsewhere. */
@Tag("slow")
class ZoneFailureTest {
    private static final int NODE_COUNT = 6;

    @Test
    void survivesTheCrashOfAZone(@TempDir Path directory) throws Exception {
        try (Deployment deployment = Deployment.start(directory, NODE_COUNT, FaultRun.WORLD, "--zones=3")) {
            TestCluster cluster = deployment.cluster();
            waitUntilZonesAreSafeToStop(cluster);
            assertThat(checkSafeToStop(cluster, "Zone-1"))
                    .as("the exit code with three zones")
                    .isZero();

            List<QueryRecord> records = FaultRun.verifyScenario(deployment, run -> {
                String zone = run.findStreamingQuery().executor().getZone();
                ClusterProcess.killProcesses(cluster.listProcesses(zone));
                run.waitForOpenQueries();
                run.waitForProgress();
                assertThat(checkSafeToStop(cluster, zone.equals("zone-0") ? "zone-1" : "zone-0"))
                        .as("the exit code with two zones")
                        .isOne();
                Faults.restoreCluster(cluster);
                waitUntilZonesAreSafeToStop(cluster);
            });

            assertThat(records).anyMatch(QueryRecord::wasResumed);
        }
    }

    @Test
    @ExtendWith(PrivateNamespaces.class)
    void survivesThePartitionOfAZone(@TempDir Path directory) throws Exception {
        try (VirtualNetwork network =
                new VirtualNetwork(directory, NODE_COUNT, FaultRun.WORLD, VirtualNetwork.Option.ZONES)) {
            TestCluster cluster = network.getDeployment().cluster();
            waitUntilZonesAreSafeToStop(cluster);

            List<QueryRecord> records = FaultRun.verifyScenario(network.getDeployment(), run -> {
                List<ClusterProcess> zone = cluster.listProcesses(
                        run.findStreamingQuery().executor().getZone());
                List<ClusterProcess> others = new ArrayList<>(cluster.listProcesses());
                others.removeAll(zone);
                network.partitionNetwork(zone, others);
                run.waitForOpenQueries();
                run.waitForProgress();
                network.healNetwork();
                waitUntilZonesAreSafeToStop(cluster);
            });

            assertThat(records).anyMatch(QueryRecord::wasResumed);
        }
    }

    /** That holds only once the logs that were written to two zones have a copy in the third. */
    private static void waitUntilZonesAreSafeToStop(TestCluster cluster) {
        cluster.waitForStatus(
                "all three zones are safe to stop",
                status -> status.nodes().size() == NODE_COUNT
                        && status.zoneWarnings().isEmpty()
                        && status.zones().stream()
                                        .filter(ClusterStatus.ZoneStatus::safeToStop)
                                        .count()
                                == 3);
    }

    private static int checkSafeToStop(TestCluster cluster, String zone) throws IOException, InterruptedException {
        return Commands.createLtqProcess(
                        List.of("cluster", "status", "--data-dir=" + cluster.getDirectory(), "--safe-to-stop=" + zone))
                .redirectErrorStream(true)
                .redirectOutput(ProcessBuilder.Redirect.appendTo(
                        cluster.getDirectory().resolve("status.log").toFile()))
                .start()
                .waitFor();
    }
}
