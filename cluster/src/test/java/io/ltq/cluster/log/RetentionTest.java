package io.ltq.cluster.log;

import static io.ltq.cluster.log.LogCluster.appendRecords;
import static io.ltq.cluster.log.LogCluster.assertFailure;
import static io.ltq.cluster.log.LogCluster.waitUntil;

import io.ltq.api.ErrorCode;
import io.ltq.cluster.log.QueryLogStore.WritableLog;
import io.ltq.cluster.log.maintenance.AssignedLedgers;
import java.io.IOException;
import java.time.Duration;
import org.awaitility.Awaitility;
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
    void deletesLedgerAfterRetentionAndNotBefore() {
        WritableLog log = cluster.writeLog("a", RECORDS);
        log.log().close();
        cluster.advanceClockUntil(
                Duration.ofSeconds(2),
                () -> cluster.findFirstLedger(log.queryId()).orElseThrow().isClosed());
        waitUntil(() -> cluster.findFirstLedger(log.queryId())
                .orElseThrow()
                .getCustomMetadata()
                .containsKey("verified"));
        cluster.advanceClock(LogCluster.RETENTION.minusMinutes(1));
        Awaitility.await()
                .during(AssignedLedgers.REFRESH_INTERVAL.plusMillis(200))
                .atMost(Duration.ofMinutes(1))
                .dontCatchUncaughtExceptions()
                .until(() -> cluster.findFirstLedger(log.queryId()).isPresent());
        cluster.assertReadable("a", log.queryId(), RECORDS);

        cluster.advanceClock(Duration.ofMinutes(1));

        waitUntil(() -> cluster.findFirstLedger(log.queryId()).isEmpty());
        assertFailure(cluster.getNode("a").findWriter(log.queryId()), ErrorCode.QUERY_NOT_FOUND);
    }

    @Test
    void acknowledgesNothingInLedgerThatWasDeletedDuringPause() {
        WritableLog log = cluster.writeLog("a", RECORDS);
        // Without a fence on the bookie, only the writer's lease prevents the acknowledgement.
        cluster.getMetadata()
                .deleteNode(
                        "/ledgers/" + QueryId.parseId(log.queryId()).location().ledgerId(), 0);
        cluster.advanceClock(LogCluster.RETENTION);

        assertFailure(log.log().appendRecord(new byte[1]), ErrorCode.UNAVAILABLE);
    }

    @Test
    void createsAndAppendsWhileZooKeeperIsDown() throws Exception {
        cluster.stopCoordinator();
        WritableLog log = cluster.writeLog("a", RECORDS);
        cluster.startCoordinator();

        cluster.assertReadable("a", log.queryId(), RECORDS);
    }
}
