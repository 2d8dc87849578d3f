package io.ltq.cluster.coordinator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.ltq.cluster.ClusterTimes;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.FutureTask;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class AutoBootstrapTest {
    private static final Duration TIMEOUT = Duration.ofMinutes(1);

    private final int basePort = LocalEnsemble.findFreePortRange(3 * CoordinatorAddress.PORT_COUNT);
    private final List<CoordinatorAddress> addresses = IntStream.range(0, 3)
            .mapToObj(index -> new CoordinatorAddress("127.0.0.1", basePort + index * CoordinatorAddress.PORT_COUNT))
            .toList();

    @TempDir
    Path directory;

    @Test
    void startsANewEnsembleOfEmptyMembers() throws Exception {
        List<FutureTask<Coordinator>> starts = IntStream.range(0, 3)
                .mapToObj(index -> startTask(() -> {
                    AutoBootstrap.bootstrapIfNew(createConfig(index));
                    return Coordinator.start(createConfig(index));
                }))
                .toList();

        assertThat(starts).allSatisfy(start -> assertThat(start).succeedsWithin(TIMEOUT));
        try (Coordinator first = starts.get(0).get();
                Coordinator second = starts.get(1).get();
                Coordinator third = starts.get(2).get()) {
            await().atMost(TIMEOUT).until(() -> first.isServing() && second.isServing() && third.isServing());
        }
    }

    @Test
    void twoEmptyMembersWaitForTheThirdAndDoNotOutvoteItsData() throws Exception {
        List<FutureTask<Boolean>> decisions = IntStream.range(0, 2)
                .mapToObj(index -> startTask(() -> {
                    AutoBootstrap.bootstrapIfNew(createConfig(index));
                    return Files.exists(createConfig(index).dataDirectory().resolve("initialize"));
                }))
                .toList();
        await().atMost(TIMEOUT)
                .during(ClusterTimes.SIGNAL_LIFETIME)
                .until(() -> addresses.subList(0, 2).stream()
                        .allMatch(address -> ReplicaStatusEndpoint.fetchStatus(address, null) != null));
        assertThat(decisions).noneMatch(FutureTask::isDone);

        try (ReplicaStatusEndpoint third = new ReplicaStatusEndpoint(createConfig(2))) {
            third.startServing(() -> new ReplicaStatus(1, 1L << 32, false));

            assertThat(decisions)
                    .allSatisfy(decision ->
                            assertThat(decision).succeedsWithin(TIMEOUT).isEqualTo(false));
        }
    }

    private CoordinatorConfig createConfig(int index) {
        return new CoordinatorConfig(directory.resolve("coordinator-" + index), addresses, index, null, false, null);
    }

    private static <T> FutureTask<T> startTask(Callable<T> action) {
        FutureTask<T> task = new FutureTask<>(action);
        new Thread(task).start();
        return task;
    }
}
