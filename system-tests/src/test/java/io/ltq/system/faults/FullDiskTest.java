package io.ltq.system.faults;

import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.ltq.system.fixture.ClusterProcess;
import io.ltq.system.fixture.Commands;
import io.ltq.system.fixture.Deployment;
import io.ltq.system.fixture.TestCluster;
import io.ltq.system.harness.FaultRun;
import io.ltq.system.harness.Faults;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A node's disk fills up. */
@Tag("slow")
class FullDiskTest {
    @AutoClose
    private static Deployment deployment;

    private static TestCluster cluster;

    @BeforeAll
    static void startDeployment(@TempDir Path directory) throws IOException {
        deployment = Deployment.start(directory, 3, FaultRun.WORLD);
        cluster = deployment.cluster();
    }

    @Test
    void servesQueriesWithAFullDiskAndUsesItAgainOnceThereIsSpace() throws Exception {
        ClusterProcess node = cluster.getNodes().get(0);
        Path fillerFile = restartOnSmallDisk(node).resolve("filler");

        FaultRun.verifyScenario(deployment, run -> {
            fillDisk(fillerFile);
            Thread.sleep(FaultRun.LONG_OUTAGE.toMillis());
            node.waitUntilReady();
            run.waitForProgress();
            Files.delete(fillerFile);
            Faults.waitUntilReplicated(cluster);
        });
    }

    @Test
    void servesQueriesUntilACoordinatorWithAFullDiskHasSpaceAndRejoins() throws Exception {
        Path fillerFile = restartOnSmallDisk(cluster.getCoordinators().get(0)).resolve("filler");
        FaultRun.verifyScenario(deployment, run -> {
            fillDisk(fillerFile);
            run.waitForProgress();
            // The tmpfs no longer exists if the coordinator has exited.
            Files.deleteIfExists(fillerFile);
            Faults.restoreCluster(cluster);
        });
    }

    private static void fillDisk(Path fillerFile) {
        assertThatThrownBy(() -> Commands.runCommand(
                        "env", "LC_ALL=C", "cp", "--sparse=never", "/dev/zero", fillerFile.toString()))
                .hasMessageContaining("No space left");
    }

    /** Mounts a tmpfs over the data directory, for this process alone. Returns the path at which others see it. */
    private static Path restartOnSmallDisk(ClusterProcess process) throws IOException {
        String[] commandPrefix = {
            "unshare",
            "--map-root-user",
            "--mount",
            "sh",
            "-c",
            "mount -t tmpfs -o size=256m tmpfs \"$0\" && exec \"$@\"",
            process.getDataDirectory().toString()
        };
        assumeTrue(Commands.canRunCommand(commandPrefix), "this test needs Linux user and mount namespaces");
        process.terminateProcess();
        process.startProcess(commandPrefix);
        Faults.restoreCluster(cluster);
        return Path.of("/proc/" + process.getPid() + "/root" + process.getDataDirectory());
    }
}
