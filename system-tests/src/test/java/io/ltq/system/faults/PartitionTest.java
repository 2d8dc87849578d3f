package io.ltq.system.faults;

import io.ltq.system.fixture.ClusterProcess;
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
import javax.net.SocketFactory;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;

/** Packets between nodes and coordinators are lost, while every node still reaches pods and clients. */
@Tag("slow")
@ExtendWith(PrivateNamespaces.class)
class PartitionTest {
    private interface Partition {
        void applyRules(List<ClusterProcess> target, List<ClusterProcess> others) throws IOException;
    }

    @Test
    void survivesPartitionsOfANode(@TempDir Path directory) throws Exception {
        try (VirtualNetwork network = new VirtualNetwork(directory, 4, FaultRun.WORLD)) {
            TestCluster cluster = network.getDeployment().cluster();
            List<Partition> partitions = new ArrayList<>(listIsolatingPartitions(network));
            partitions.add((target, others) -> network.partitionNetwork(target, cluster.getCoordinators()));
            partitions.add((target, others) -> network.partitionNetwork(target, cluster.getNodes()));
            partitions.add(
                    (target, others) -> network.partitionNetwork(target, List.of(others.get(others.size() - 1))));

            FaultRun.verifyScenario(network.getDeployment(), run -> {
                for (Partition partition : partitions) {
                    applyPartition(
                            network, run, partition, run.findStreamingQuery().executor());
                }
            });
        }
    }

    @Test
    void survivesPartitionsOfTheLeadingCoordinator(@TempDir Path directory) throws Exception {
        try (VirtualNetwork network = new VirtualNetwork(directory, 3, FaultRun.WORLD)) {
            Deployment deployment = network.getDeployment();
            SocketFactory sockets = network.getCertificates().createJdkContext().getSocketFactory();

            FaultRun.verifyScenario(deployment, run -> {
                for (Partition partition : listIsolatingPartitions(network)) {
                    applyPartition(network, run, partition, Faults.findLeader(deployment.cluster(), sockets));
                }
            });
        }
    }

    @Test
    void survivesASplitThatLeavesTheLeaderWithHalfOfTheNodes(@TempDir Path directory) throws Exception {
        try (VirtualNetwork network = new VirtualNetwork(directory, 4, FaultRun.WORLD)) {
            TestCluster cluster = network.getDeployment().cluster();
            SocketFactory sockets = network.getCertificates().createJdkContext().getSocketFactory();
            FaultRun.verifyScenario(network.getDeployment(), run -> {
                List<ClusterProcess> leaderSide =
                        new ArrayList<>(cluster.getNodes().subList(0, 2));
                leaderSide.add(Faults.findLeader(cluster, sockets));
                List<ClusterProcess> quorumSide = new ArrayList<>(cluster.listProcesses());
                quorumSide.removeAll(leaderSide);
                network.partitionNetwork(leaderSide, quorumSide);
                Thread.sleep(FaultRun.LONG_OUTAGE.toMillis());
                network.healNetwork();
            });
        }
    }

    /** Returns the loss of all of a target's packets, of those that it sends, and of those that it receives. */
    private static List<Partition> listIsolatingPartitions(VirtualNetwork network) {
        return List.of(
                network::partitionNetwork,
                network::dropPackets,
                (target, others) -> network.dropPackets(others, target));
    }

    /** Heals the partition only after the queries that it interrupted have ended. */
    private static void applyPartition(VirtualNetwork network, FaultRun run, Partition partition, ClusterProcess target)
            throws Exception {
        TestCluster cluster = network.getDeployment().cluster();
        partition.applyRules(
                List.of(target),
                cluster.listProcesses().stream()
                        .filter(process -> !process.equals(target))
                        .toList());
        run.waitForOpenQueries();
        run.waitForProgress();
        network.healNetwork();
        cluster.waitUntilReady();
    }
}
