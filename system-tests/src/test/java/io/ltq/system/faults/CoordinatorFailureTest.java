package io.ltq.system.faults;

import io.ltq.system.fixture.ClusterProcess;
import io.ltq.system.harness.FaultRun;
import io.ltq.system.harness.Faults;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import javax.net.SocketFactory;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The coordinators lose their leader, their quorum or a disk. */
@Tag("slow")
class CoordinatorFailureTest extends SharedDeploymentTest {
    CoordinatorFailureTest() {
        super(/* nodeCount= */ 3);
    }

    @Test
    void survivesAKilledLeader() throws Exception {
        FaultRun.verifyScenario(deployment, run -> findLeader().killProcess());
    }

    @Test
    void survivesAPausedLeader() throws Exception {
        FaultRun.verifyScenario(deployment, run -> Faults.pauseProcesses(List.of(findLeader()), FaultRun.LONG_OUTAGE));
    }

    @Test
    void doesNotCountAnOutageOfAllCoordinatorsAgainstDeadlines() throws Exception {
        FaultRun.verifyScenario(deployment, run -> {
            Duration queryTimeout =
                    Duration.ofMillis(run.findStreamingQuery().query().request().timeoutMs());
            Faults.pauseProcesses(cluster.getCoordinators(), queryTimeout);
        });
    }

    @Test
    void catchesUpAfterAnEmptyDisk() throws Exception {
        FaultRun.verifyScenario(deployment, run -> {
            for (ClusterProcess coordinator : cluster.getCoordinators()) {
                Faults.eraseDisk(coordinator);
                Faults.restoreCluster(cluster);
            }
        });
    }

    /** The restored leader and the follower that was down form a quorum, and neither has the latest ledgers. */
    @Test
    void doesNotElectALeaderFromAnOldDisk(@TempDir Path snapshot) throws Exception {
        ClusterProcess leader = findLeader();
        List<ClusterProcess> followers = cluster.getCoordinators().stream()
                .filter(coordinator -> !coordinator.equals(leader))
                .toList();
        Faults.takeSnapshot(leader, snapshot);
        followers.get(0).killProcess();
        // A restarted node opens a new ledger.
        cluster.getNodes().get(0).killProcess();
        cluster.getNodes().get(0).startProcess();
        cluster.waitUntilReady();

        FaultRun.verifyScenario(deployment, run -> {
            followers.get(1).killProcess();
            Faults.restoreSnapshot(leader, snapshot);
            leader.startProcess();
            followers.get(0).startProcess();
            Thread.sleep(FaultRun.LONG_OUTAGE.toMillis());
            Faults.restoreCluster(cluster);
        });
    }

    private ClusterProcess findLeader() {
        return Faults.findLeader(cluster, SocketFactory.getDefault());
    }
}
