package io.ltq.system.faults;

import io.ltq.system.fixture.ClusterProcess;
import io.ltq.system.harness.FaultRun;
import io.ltq.system.harness.Faults;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Nodes return with an empty or an old disk. */
@Tag("slow")
class DiskFailureTest extends SharedDeploymentTest {
    DiskFailureTest() {
        super(/* nodeCount= */ 3);
    }

    /** The first results remain readable only if each lost copy was restored before the next disk was lost. */
    @Test
    void restoresCopiesAsEveryDiskIsLostInTurn(@TempDir Path snapshot) throws Exception {
        List<ClusterProcess> nodes = cluster.getNodes();
        Faults.waitUntilReplicated(cluster);
        Faults.takeSnapshot(nodes.get(0), snapshot);

        FaultRun.verifyScenario(deployment, run -> {
            Faults.restoreSnapshot(nodes.get(0), snapshot);
            for (ClusterProcess node : nodes.subList(1, nodes.size())) {
                Faults.restoreCluster(cluster);
                Faults.waitUntilReplicated(cluster);
                Faults.eraseDisk(node);
            }
            Faults.restoreCluster(cluster);
        });
    }
}
