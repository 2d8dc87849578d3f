package io.ltq.cluster.log;

import static io.ltq.cluster.log.LogCluster.appendRecords;
import static io.ltq.cluster.log.LogCluster.assertFailure;
import static io.ltq.cluster.log.LogCluster.createRecords;
import static io.ltq.cluster.log.LogCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Maps;
import io.ltq.api.ErrorCode;
import io.ltq.cluster.coordinator.VolatileDisk;
import io.ltq.cluster.log.QueryLogStore.WritableLog;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Kills and pauses node processes under load, and checks that every acknowledged record is recovered. */
@Tag("slow")
class ProcessFaultTest extends LogClusterTestBase {
    private static final int QUERIES_PER_SECOND = 10;

    private final List<WorkloadProcess> processes = new ArrayList<>();

    @AfterEach
    void killProcesses() {
        processes.forEach(WorkloadProcess::killProcess);
        processes.forEach(WorkloadProcess::close);
    }

    @Test
    void recoversAfterAllNodesAreKilledInMidWrite() throws Exception {
        killAllNodesInMidWrite();

        assertRecoveredAfterRestart();
    }

    @Test
    void recoversAfterAllNodesLoseUnsyncedWrites() throws Exception {
        VolatileDisk disk = new VolatileDisk(directory);
        cluster.getProcessEnvironment().putAll(disk.getEnvironment());
        killAllNodesInMidWrite();
        for (String nodeId : List.of("a", "b", "c")) {
            disk.dropUnsyncedWrites(cluster.getDirectory(nodeId));
        }

        assertRecoveredAfterRestart();
    }

    @Test
    void acknowledgesNothingAfterTakeoverFromPausedWriter() throws Exception {
        cluster.startNodes("a", "b");
        WorkloadProcess writer = startProcess("c");
        writer.awaitNewQueries(30);
        writer.sendSignal("STOP");

        Map<String, List<byte[]>> recovered = claimLogs("a", writer);
        writer.sendSignal("CONT");
        writer.awaitNewQueries(30);

        assertRecovered(writer, recovered);
    }

    @Test
    void keepsWritingPastPausedBookieAndFillsItsGaps() throws Exception {
        cluster.startNodes("a", "b");
        WorkloadProcess paused = startProcess("c");
        cluster.awaitEnsembleSize("a", 3);
        List<byte[]> records = createRecords(100, 30 << 20);
        WritableLog log = cluster.writeLog("a", records.subList(0, 1));
        paused.sendSignal("STOP");
        appendRecords(log, records.subList(1, 2));
        paused.sendSignal("CONT");
        log.log().close();
        cluster.advanceClock(Duration.ofSeconds(20));

        waitUntil(() -> cluster.findFirstLedger(log.queryId())
                .orElseThrow()
                .getCustomMetadata()
                .containsKey("verified"));

        cluster.stopNodes("a", "b");
        cluster.startNode("d");
        cluster.assertReadable("d", log.queryId(), records);
    }

    @Test
    void deletesLedgersOfKilledNodeThatNobodyResumes() throws Exception {
        cluster.startNodes("a", "b");
        WorkloadProcess writer = startProcess("c");
        writer.awaitNewQueries(5);
        writer.close();
        Set<String> queryIds = writer.getRecordCounts().keySet();

        cluster.advanceClockUntil(
                Duration.ofMinutes(1),
                () -> queryIds.stream().map(cluster::findFirstLedger).allMatch(Optional::isEmpty));

        queryIds.forEach(queryId -> assertFailure(cluster.getNode("a").findWriter(queryId), ErrorCode.QUERY_NOT_FOUND));
    }

    @Test
    void reclaimsDiskUnderLoad() throws Exception {
        for (String nodeId : List.of("a", "b", "c")) {
            startProcess(nodeId, "-DretentionSeconds=2");
        }
        Path storage = cluster.getDirectory("a").resolve("bookie");
        Path firstEntryLog = storage.resolve("ledgers/current/0.log");
        waitUntil(() -> Files.exists(firstEntryLog));
        File[] firstJournals = storage.resolve("journal/current").toFile().listFiles();

        waitUntil(() -> Files.notExists(firstEntryLog));

        assertThat(firstJournals).isNotEmpty().noneMatch(File::exists);
    }

    private void killAllNodesInMidWrite() throws IOException {
        for (String nodeId : List.of("a", "b", "c")) {
            startProcess(nodeId);
        }
        processes.forEach(process -> process.awaitNewQueries(20));
        killProcesses();
    }

    private void assertRecoveredAfterRestart() throws IOException {
        cluster.startNodes("a", "b", "c");
        for (WorkloadProcess process : processes) {
            assertRecovered(
                    process,
                    Maps.toMap(
                            process.getRecordCounts().keySet(),
                            queryId -> cluster.awaitClaim("a", queryId).earlierRecords()));
        }
    }

    private WorkloadProcess startProcess(String nodeId, String... jvmOptions) throws IOException {
        WorkloadProcess process = new WorkloadProcess(cluster, nodeId, QUERIES_PER_SECOND, jvmOptions);
        processes.add(process);
        return process;
    }

    private Map<String, List<byte[]>> claimLogs(String nodeId, WorkloadProcess writer) {
        return Maps.toMap(
                writer.getRecordCounts().keySet(),
                queryId -> cluster.claimLog(nodeId, queryId).earlierRecords());
    }

    private static void assertRecovered(WorkloadProcess writer, Map<String, List<byte[]>> recovered) {
        Map<String, Integer> acknowledgedCounts = writer.getRecordCounts();
        assertThat(recovered).isNotEmpty().allSatisfy((queryId, records) -> {
            assertThat(records.size()).isGreaterThanOrEqualTo(acknowledgedCounts.get(queryId));
            for (int index = 0; index < records.size(); index++) {
                assertThat(records.get(index)).isEqualTo(LogWorkload.createRecord(queryId, index));
            }
        });
    }
}
