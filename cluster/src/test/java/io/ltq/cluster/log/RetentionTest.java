package io.ltq.cluster.log;

import static io.ltq.cluster.log.LogCluster.appendRecords;
import static io.ltq.cluster.log.LogCluster.assertFailure;
import static io.ltq.cluster.log.LogCluster.createRecords;
import static io.ltq.cluster.log.LogCluster.waitUntil;

import io.ltq.api.ErrorCode;
import io.ltq.cluster.log.QueryLogStore.WritableLog;
import java.io.File;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class RetentionTest extends LogClusterTestBase {
    @BeforeEach
    void startSingleNode() throws IOException {
        cluster.setCopyCount(1);
        cluster.startNodes("a");
    }

    @Test
    void keepsRunningQueryAndNeverRevivesSupersededLog() {
        WritableLog longRunning = cluster.writeLog("a", RECORDS.subList(0, 2));
        WritableLog abandoned = cluster.writeLog("a", RECORDS.subList(0, 1));
        abandoned.log().close();
        cluster.advanceClockUntil(
                Duration.ofSeconds(10),
                () -> cluster.getMetadata().listChildren("/ledgers").size() > 1);
        cluster.claimLog("a", abandoned.queryId()).log().close();

        cluster.advanceClockUntil(
                Duration.ofHours(1), () -> cluster.getNode("a").getStatistics().deletedLedgerCount() > 0);

        appendRecords(longRunning, RECORDS.subList(2, 5));
        cluster.assertReadable("a", longRunning.queryId(), RECORDS);
        assertFailure(cluster.getNode("a").readRecords(abandoned.queryId()), ErrorCode.QUERY_NOT_FOUND);

        longRunning.log().close();
        cluster.advanceClockUntil(
                Duration.ofHours(1),
                () -> cluster.getMetadata().listChildren("/claims").isEmpty());
        assertFailure(cluster.getNode("a").readRecords(longRunning.queryId()), ErrorCode.QUERY_NOT_FOUND);
    }

    @Test
    void reclaimsDiskAfterRetentionAndNotBefore() throws IOException {
        List<byte[]> records = createRecords(80 << 20);
        WritableLog log = cluster.writeLog("a", records);
        log.log().close();
        cluster.advanceClockUntil(
                Duration.ofSeconds(2),
                () -> cluster.findFirstLedger(log.queryId()).orElseThrow().isClosed());
        waitUntil(() -> cluster.findFirstLedger(log.queryId())
                .orElseThrow()
                .getCustomMetadata()
                .containsKey("verified"));
        cluster.advanceClock(LogCluster.RETENTION.minusMinutes(1));
        cluster.assertReadable("a", log.queryId(), records);
        long initialBytes = measureDiskUsage(cluster.getDirectory("a").toFile());

        cluster.advanceClock(Duration.ofMinutes(1));

        waitUntil(() -> measureDiskUsage(cluster.getDirectory("a").toFile()) < initialBytes - (60 << 20));
        assertFailure(cluster.getNode("a").findWriter(log.queryId()), ErrorCode.QUERY_NOT_FOUND);
    }

    /** Tolerates files that are deleted meanwhile. */
    private static long measureDiskUsage(File file) {
        File[] children = file.listFiles();
        return children == null
                ? file.length()
                : Stream.of(children).mapToLong(RetentionTest::measureDiskUsage).sum();
    }
}
