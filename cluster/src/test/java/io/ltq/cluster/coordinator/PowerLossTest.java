package io.ltq.cluster.coordinator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.apache.curator.framework.CuratorFramework;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import picocli.CommandLine;

/** All coordinators lose their unsynced writes at once. */
@Tag("slow")
class PowerLossTest {
    private static final int POWER_LOSS_COUNT = 3;
    private static final Duration TIMEOUT = Duration.ofMinutes(2);

    private final List<Process> processes = new ArrayList<>();

    @TempDir
    Path directory;

    /** Runs one coordinator until the parent process exits, which ends standard input. */
    static final class CoordinatorProcess {
        private CoordinatorProcess() {}

        public static void main(String[] arguments) throws IOException {
            new Thread(() -> Runtime.getRuntime().halt(new CommandLine(new CoordinatorCommand()).execute(arguments)))
                    .start();
            System.in.readAllBytes();
            Runtime.getRuntime().halt(0);
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void keepsCommittedWrites(int ensembleSize) throws Exception {
        VolatileDisk disk = new VolatileDisk(directory);
        int basePort = LocalEnsemble.findFreePortRange(ensembleSize * CoordinatorAddress.PORT_COUNT);
        List<CoordinatorAddress> addresses = new ArrayList<>();
        for (int index = 0; index < ensembleSize; index++) {
            addresses.add(new CoordinatorAddress("127.0.0.1", basePort + index * CoordinatorAddress.PORT_COUNT));
            Coordinator.bootstrap(getDataDirectory(index));
        }
        CoordinatorClients clients = new CoordinatorClients(addresses, null);
        List<String> committedNames = new ArrayList<>();

        for (int run = 0; run <= POWER_LOSS_COUNT; run++) {
            startProcesses(disk, clients);
            try (CuratorFramework client = clients.createCurator()) {
                String name = "run-" + run;
                await().atMost(TIMEOUT)
                        .failFast(
                                "a coordinator has exited",
                                () -> !processes.stream().allMatch(Process::isAlive))
                        .ignoreExceptions()
                        .until(() -> client.create().orSetData().forPath("/" + name) != null);
                committedNames.add(name);
                assertThat(client.getChildren().forPath("/")).containsAll(committedNames);
            }
            killProcesses();
            disk.dropUnsyncedWrites(directory.resolve("data"));
        }
    }

    @AfterEach
    void killProcesses() {
        processes.forEach(Process::destroyForcibly);
        processes.forEach(process -> process.onExit().join());
        processes.clear();
    }

    private void startProcesses(VolatileDisk disk, CoordinatorClients clients) throws IOException {
        for (int index = 0; index < clients.getAddresses().size(); index++) {
            processes.add(JavaProcesses.createBuilder(
                            disk.getEnvironment(),
                            List.of(),
                            CoordinatorProcess.class,
                            "--data-dir=" + getDataDirectory(index),
                            "--index=" + index,
                            "--ensemble=" + clients.getConnectString())
                    .redirectOutput(directory.resolve(index + ".log").toFile())
                    .start());
        }
    }

    private Path getDataDirectory(int index) {
        return directory.resolve("data/" + index);
    }
}
