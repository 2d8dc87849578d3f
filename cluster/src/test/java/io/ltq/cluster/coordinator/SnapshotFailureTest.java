package io.ltq.cluster.coordinator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.apache.zookeeper.server.ExitCode;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SnapshotFailureTest {
    private static final Duration TIMEOUT = Duration.ofMinutes(1);

    @Test
    void leaderThatCannotWriteItsSnapshotExits(@TempDir Path directory) throws IOException {
        int basePort = LocalEnsemble.findFreePortRange(LocalEnsemble.SIZE * CoordinatorAddress.PORT_COUNT);
        List<CoordinatorAddress> addresses = IntStream.range(0, LocalEnsemble.SIZE)
                .mapToObj(
                        index -> new CoordinatorAddress("127.0.0.1", basePort + index * CoordinatorAddress.PORT_COUNT))
                .toList();
        Path leaderDirectory = directory.resolve("leader");
        Path followerDirectory = directory.resolve("follower");
        Coordinator.bootstrap(leaderDirectory);
        Coordinator.bootstrap(followerDirectory);
        // Of two voters with equal logs, the one with the higher index leads.
        Process leader = JavaProcesses.createBuilder(
                        Map.of(),
                        List.of(),
                        PowerLossTest.CoordinatorProcess.class,
                        "--data-dir=" + leaderDirectory,
                        "--index=2",
                        "--trust-data-dir",
                        "--ensemble=" + new CoordinatorClients(addresses, null).getConnectString())
                .redirectOutput(ProcessBuilder.Redirect.DISCARD)
                .start();
        try {
            await().atMost(TIMEOUT).until(() -> Files.exists(leaderDirectory.resolve("version-2/snapshot.0")));
            Files.createDirectory(leaderDirectory.resolve("version-2/snapshot.0.tmp"));

            Coordinator follower =
                    Coordinator.start(new CoordinatorConfig(followerDirectory, addresses, 1, null, true, null));
            try (follower) {
                assertThat(leader.onExit()).succeedsWithin(TIMEOUT);
            }

            assertThat(leader.exitValue()).isEqualTo(ExitCode.TXNLOG_ERROR_TAKING_SNAPSHOT.getValue());
        } finally {
            leader.destroyForcibly().onExit().join();
        }
    }
}
