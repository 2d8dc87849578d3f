package io.ltq.system.faults;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import io.ltq.cluster.ClusterCertificates;
import io.ltq.cluster.coordinator.CoordinatorClients;
import io.ltq.system.fixture.ClusterProcess;
import io.ltq.system.fixture.Commands;
import io.ltq.system.fixture.TestCluster;
import io.ltq.system.harness.FaultRun;
import io.ltq.system.harness.Faults;
import io.ltq.system.harness.PrivateNamespaces;
import io.ltq.system.harness.VirtualNetwork;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;

/** The documented rotation of the cluster's certificates, one zone at a time. Its nine restarts take minutes, so it runs only on request. */
@Tag("slow")
@EnabledIfSystemProperty(named = "ltq.rotateCertificates", matches = "true")
@ExtendWith(PrivateNamespaces.class)
class CertificateRotationTest {
    @Test
    void replacesTheCertificatesUnderLoad(@TempDir Path directory) throws Exception {
        try (VirtualNetwork network = new VirtualNetwork(directory, 3, FaultRun.WORLD, VirtualNetwork.Option.ZONES)) {
            TestCluster cluster = network.getDeployment().cluster();
            Path installed = network.getCertificates().directory();
            Path steps = directory.resolve("rotation");
            Commands.runCommand(Commands.createLtqCommand(
                            List.of("cluster", "certificates", "--rotate-from=" + installed, "--output-dir=" + steps))
                    .toArray(String[]::new));

            FaultRun.verifyScenario(network.getDeployment(), run -> {
                for (String step : List.of("step-1", "step-2", "step-3")) {
                    Commands.runCommand("cp", "-a", steps.resolve(step) + "/.", installed.toString());
                    for (String zone : List.of("zone-0", "zone-1", "zone-2")) {
                        restartZone(cluster, zone);
                    }
                }
            });

            Faults.findLeader(
                    cluster, network.getCertificates().createJdkContext().getSocketFactory());
            CoordinatorClients outdated = new CoordinatorClients(
                    cluster.getCoordinators().get(0).getUrl().getAuthority(),
                    new ClusterCertificates(steps.resolve("step-1")));
            assertThat(outdated.fetchStatus(outdated.getAddresses().get(0)))
                    .as("the reply to the old certificate")
                    .isNull();
        }
    }

    private static void restartZone(TestCluster cluster, String zone) throws IOException {
        cluster.waitForStatus(
                zone + " is safe to stop",
                status -> status.zones().stream()
                        .anyMatch(candidate -> candidate.name().equals(zone) && candidate.safeToStop()));
        List<ClusterProcess> processes = cluster.listProcesses(zone);
        Lists.reverse(processes).forEach(ClusterProcess::terminateProcess);
        for (ClusterProcess process : processes) {
            process.startProcess();
        }
        cluster.waitUntilReady();
    }
}
