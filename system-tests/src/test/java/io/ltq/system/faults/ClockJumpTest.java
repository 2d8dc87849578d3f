package io.ltq.system.faults;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.ltq.api.Json;
import io.ltq.bench.record.QueryRecord;
import io.ltq.system.fixture.ClusterProcess;
import io.ltq.system.fixture.Conditions;
import io.ltq.system.fixture.Deployment;
import io.ltq.system.fixture.TestCluster;
import io.ltq.system.harness.FaultRun;
import io.ltq.system.harness.Faults;
import io.ltq.system.harness.PromiseAssertions;
import io.ltq.system.harness.UserQuery;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import javax.net.SocketFactory;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** libfaketime steps the wall clocks of single processes; their monotonic clocks and the machine's clock stay right. */
@Tag("slow")
class ClockJumpTest {
    /** Exceeds the retention period and every cache lifetime, but not the validity of the users' tokens. */
    private static final Duration JUMP = Duration.ofHours(1);

    @TempDir
    private Path directory;

    @Test
    void takesOverQueriesBetweenNodesWhoseClocksJump() throws Exception {
        Optional<Path> library = findLibrary();
        assumeTrue(library.isPresent(), "this test needs the package libfaketime");
        try (Deployment deployment = Deployment.start(directory, 3, FaultRun.WORLD)) {
            TestCluster cluster = deployment.cluster();
            restartWithFakeClocks(cluster, library.get());

            List<QueryRecord> records = FaultRun.recordScenario(
                    deployment, random -> UserQuery.sampleHomepage(deployment.getWorld(), random), run -> {
                        for (ClusterProcess process : cluster.listProcesses()) {
                            setClockOffset(process, JUMP);
                        }
                        run.waitForProgress();
                        ClusterProcess laggingNode = run.findStreamingQuery().executor();
                        setClockOffset(laggingNode, JUMP.negated());
                        setClockOffset(Faults.findLeader(cluster, SocketFactory.getDefault()), JUMP.negated());
                        run.waitForOpenQueries();
                        Conditions.waitUntil(
                                laggingNode + " runs a query",
                                () -> run.findStreamingQuery().executor().equals(laggingNode));
                        laggingNode.killProcess();
                    });

            List<QueryRecord> accepted = PromiseAssertions.requireAcceptedQueries(records);
            PromiseAssertions.assertComplete(PromiseAssertions.assertPromisesKept(
                    deployment,
                    accepted.stream().map(ClockJumpTest::correctFetchTimes).toList()));
            PromiseAssertions.assertResultsRetained(deployment, accepted);
            assertThat(accepted.stream()
                            .anyMatch(record ->
                                    !correctFetchTimes(record).manifest().equals(record.manifest())))
                    .as("a clock has jumped")
                    .isTrue();
        }
    }

    private static Optional<Path> findLibrary() throws IOException {
        try (Stream<Path> directories = Files.list(Path.of("/usr/lib"))) {
            return directories
                    .map(path -> path.resolve("faketime/libfaketimeMT.so.1"))
                    .filter(Files::exists)
                    .findFirst();
        }
    }

    private void restartWithFakeClocks(TestCluster cluster, Path library) throws IOException {
        ClusterProcess.killProcesses(cluster.listProcesses());
        for (ClusterProcess process : cluster.listProcesses()) {
            setClockOffset(process, Duration.ZERO);
            process.startProcess(
                    "env",
                    "LD_PRELOAD=" + library,
                    "FAKETIME_TIMESTAMP_FILE=" + getOffsetFile(process),
                    "FAKETIME_CACHE_DURATION=0",
                    "FAKETIME_DONT_FAKE_MONOTONIC=1",
                    "FAKETIME_FORCE_MONOTONIC_FIX=0");
        }
        cluster.waitUntilReady();
    }

    private void setClockOffset(ClusterProcess process, Duration offset) throws IOException {
        Path pendingFile =
                Files.writeString(directory.resolve("offset.pending"), "%+d%n".formatted(offset.toSeconds()));
        Files.move(pendingFile, getOffsetFile(process), StandardCopyOption.ATOMIC_MOVE);
    }

    private Path getOffsetFile(ClusterProcess process) {
        return directory.resolve(process.getId() + ".offset");
    }

    /** {@code fetchedAt} is read from a node's wall clock, so it may be wrong by whole jumps, and by nothing else. */
    private static QueryRecord correctFetchTimes(QueryRecord record) {
        JsonNode tree = Json.MAPPER.valueToTree(record);
        for (JsonNode entry : tree.findParents("fetchedAt")) {
            Instant fetchedAt = Instant.parse(entry.get("fetchedAt").asText());
            long jumpCount = Math.round(
                    (double) (fetchedAt.toEpochMilli() - record.submission().scheduledEpochMillis())
                            / (double) JUMP.toMillis());
            if (jumpCount != 0) {
                ((ObjectNode) entry)
                        .put(
                                "fetchedAt",
                                fetchedAt.minus(JUMP.multipliedBy(jumpCount)).toString());
            }
        }
        return Json.MAPPER.convertValue(tree, QueryRecord.class);
    }
}
