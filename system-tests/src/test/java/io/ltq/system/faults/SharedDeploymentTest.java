package io.ltq.system.faults;

import io.ltq.system.fixture.Deployment;
import io.ltq.system.fixture.TestCluster;
import io.ltq.system.harness.FaultRun;
import io.ltq.system.harness.Faults;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;

/** Starts one deployment for all tests of a subclass, and restores its cluster before each test. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
abstract class SharedDeploymentTest {
    @AutoClose
    Deployment deployment;

    TestCluster cluster;

    private final int nodeCount;

    SharedDeploymentTest(int nodeCount) {
        this.nodeCount = nodeCount;
    }

    @BeforeAll
    void startDeployment(@TempDir Path directory) throws IOException {
        deployment = Deployment.start(directory, nodeCount, FaultRun.WORLD);
        cluster = deployment.cluster();
    }

    @BeforeEach
    void restoreCluster() throws IOException {
        Faults.restoreCluster(cluster);
    }
}
