package io.ltq.system.faults;

import static org.assertj.core.api.Assertions.assertThat;

import io.ltq.bench.record.QueryRecord;
import io.ltq.cluster.coordinator.VolatileDisk;
import io.ltq.system.fixture.ClusterProcess;
import io.ltq.system.fixture.Deployment;
import io.ltq.system.fixture.TestCluster;
import io.ltq.system.harness.FaultRun;
import io.ltq.system.harness.Faults;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** All nodes and coordinators stop at once, and their files keep only what was synced. */
@Tag("slow")
class ClusterPowerLossTest {
    @Test
    void keepsEveryAcceptedQueryAndEveryRowSent(@TempDir Path directory) throws Exception {
        VolatileDisk disk = new VolatileDisk(directory);
        try (Deployment deployment = Deployment.start(directory, 3, FaultRun.WORLD)) {
            TestCluster cluster = deployment.cluster();
            restartOnVolatileDisk(cluster, disk);

            List<QueryRecord> records = FaultRun.verifyScenario(deployment, run -> {
                run.findStreamingQuery();
                ClusterProcess.killProcesses(cluster.listProcesses());
                for (ClusterProcess process : cluster.listProcesses()) {
                    disk.dropUnsyncedWrites(process.getDataDirectory());
                }
                Faults.restoreCluster(cluster);
            });

            assertThat(records.stream().filter(QueryRecord::wasResumed).count()).isPositive();
        }
    }

    /** Syncs each process's existing files through {@code disk} before the process starts. */
    private static void restartOnVolatileDisk(TestCluster cluster, VolatileDisk disk) throws IOException {
        ClusterProcess.killProcesses(cluster.listProcesses());
        for (ClusterProcess process : cluster.listProcesses()) {
            List<String> commandPrefix = new ArrayList<>(List.of("env"));
            disk.getEnvironment().forEach((name, value) -> commandPrefix.add(name + "=" + value));
            commandPrefix.addAll(List.of(
                    "sh",
                    "-c",
                    "find \"$0\" -type f -exec sync {} + && exec \"$@\"",
                    process.getDataDirectory().toString()));
            process.startProcess(commandPrefix.toArray(String[]::new));
        }
        cluster.waitUntilReady();
    }
}
