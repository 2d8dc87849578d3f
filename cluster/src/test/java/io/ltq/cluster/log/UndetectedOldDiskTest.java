package io.ltq.cluster.log;

import static io.ltq.cluster.log.LogCluster.appendRecords;
import static io.ltq.cluster.log.LogCluster.assertFailure;
import static io.ltq.cluster.log.LogCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.ltq.api.ErrorCode;
import io.ltq.cluster.log.QueryLogStore.LogWriter;
import io.ltq.cluster.log.QueryLogStore.WritableLog;
import io.ltq.cluster.log.ledger.RawLedger;
import io.ltq.cluster.log.metadata.LedgerAttributes;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import org.apache.bookkeeper.client.BKException;
import org.apache.bookkeeper.net.BookieId;
import org.apache.commons.io.FileUtils;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A bookie restarts on a copy of its disk that is younger than its last contact with ZooKeeper. */
class UndetectedOldDiskTest extends LogClusterTestBase {
    @BeforeEach
    void startNodes() throws IOException {
        cluster.startNodes("a", "b", "c");
    }

    @Test
    void waitsForOnlyCopyOfAcknowledgedRecords() throws IOException {
        WritableLog log = cluster.writeLog("a", RECORDS.subList(0, 2));
        cluster.stopNodes("c");
        Path oldCopy = cluster.copyStorage("b");
        appendRecords(log, RECORDS.subList(2, 5));
        cluster.stopNodes("b");
        cluster.crashWriter("a", log.queryId());
        cluster.restoreStorage("b", oldCopy);

        cluster.startNodes("b", "c");
        BookKeeperLogStore successor = cluster.getNode("c");
        LogWriter writer = successor.findWriter(log.queryId()).join();
        for (int attempt = 0; attempt < 20; attempt++) {
            assertFailure(successor.claimLog(log.queryId(), writer), ErrorCode.UNAVAILABLE);
        }

        cluster.startNodes("a");
        assertThat(cluster.awaitClaim("c", log.queryId()).earlierRecords()).containsExactlyElementsOf(RECORDS);
    }

    @Test
    void doesNotWaitForReplacedDisk() throws IOException {
        String queryId = cluster.writeLog("a", RECORDS).queryId();
        cluster.crashWriter("a", queryId);
        cluster.stopNodes("b", "c");
        FileUtils.deleteDirectory(cluster.getDirectory("a").toFile());

        cluster.startNodes("a", "b", "c");

        assertThat(cluster.awaitClaim("b", queryId).earlierRecords()).containsExactlyElementsOf(RECORDS);
    }

    @Test
    void doesNotWaitForNodeThatStoppedInOrder() throws IOException {
        WritableLog log = cluster.writeLog("a", RECORDS.subList(0, 2));
        drainNode("c");
        appendRecords(log, RECORDS.subList(2, 5));
        cluster.crashWriter("a", log.queryId());
        cluster.stopNodes("b");

        cluster.startNodes("a", "b");

        assertThat(cluster.awaitClaim("b", log.queryId()).earlierRecords()).containsExactlyElementsOf(RECORDS);
    }

    @Test
    void waitsForOnlyCopyOnNodeThatStoppedInOrder() throws IOException {
        WritableLog log = cluster.writeLog("a", RECORDS.subList(0, 2));
        cluster.stopNodes("c");
        Path oldCopy = cluster.copyStorage("a");
        appendRecords(log, RECORDS.subList(2, 5));
        BookieId bookie = cluster.getBookie("b");
        cluster.crashWriter("a", log.queryId());
        drainNode("b");
        cluster.restoreStorage("a", oldCopy);
        assertThat(LedgerAttributes.findLastEntryId(cluster.getCurrentLedger(log.queryId()), bookie))
                .isPresent();

        cluster.startNodes("a", "c");
        BookKeeperLogStore successor = cluster.getNode("c");
        LogWriter writer = successor.findWriter(log.queryId()).join();
        for (int attempt = 0; attempt < 20; attempt++) {
            assertFailure(successor.claimLog(log.queryId(), writer), ErrorCode.UNAVAILABLE);
        }

        cluster.startNodes("b");
        assertThat(cluster.awaitClaim("c", log.queryId()).earlierRecords()).containsExactlyElementsOf(RECORDS);
    }

    @Test
    void withdrawsRecordOfStopAtNextStart() throws IOException {
        String queryId = cluster.writeLog("a", RECORDS).queryId();
        BookieId bookie = cluster.getBookie("c");
        drainNode("c");
        assertThat(LedgerAttributes.findLastEntryId(cluster.getCurrentLedger(queryId), bookie))
                .isPresent();

        cluster.startNodes("c");

        waitUntil(() -> cluster.readRegistration("c").isRunning());
        assertThat(LedgerAttributes.findLastEntryId(cluster.getCurrentLedger(queryId), bookie))
                .isEmpty();
    }

    private void drainNode(String nodeId) {
        cluster.getNode(nodeId).markDrained();
        cluster.stopNodes(nodeId);
    }

    @Test
    void countsRestartedBookieOnceIdleWriterHasReachedIt() throws IOException {
        String queryId = cluster.writeLog("a", RECORDS).queryId();
        cluster.assertReadable("c", queryId, RECORDS);
        cluster.stopNodes("b");
        long entryCount = cluster.getNode("a").getStatistics().entryCount();
        cluster.startNodes("b");
        // The requested entry and its confirmation.
        waitUntil(() -> cluster.getNode("a").getStatistics().entryCount() >= entryCount + 2);

        cluster.crashWriter("a", queryId);

        assertThat(cluster.awaitClaim("c", queryId).earlierRecords()).containsExactlyElementsOf(RECORDS);
    }

    @Test
    void keepsFenceThatDiskHasLost() throws Exception {
        try (RawLedger ledger = new RawLedger(cluster.getMetadata(), 3)) {
            ledger.writeEntry(0).join();
            Path oldCopy = cluster.copyStorage("b");
            cluster.stopNodes("c");
            ledger.recoverLedger().join();
            cluster.stopNodes("a", "b");
            cluster.restoreStorage("b", oldCopy);

            cluster.startNodes("b", "c");

            assertThat(ledger.writeEntry(1))
                    .failsWithin(Duration.ofMinutes(1))
                    .withThrowableThat()
                    .withCauseInstanceOf(BKException.BKLedgerFencedException.class);
        }
    }

    @Test
    void restoresEntriesOfVerifiedLedger() throws IOException {
        Path oldCopy = cluster.copyStorage("b");
        WritableLog log = cluster.writeLog("a", RECORDS);
        log.log().close();
        cluster.awaitVerifiedLedger(log.queryId());
        cluster.stopNodes("b");
        cluster.restoreStorage("b", oldCopy);

        cluster.startNodes("b");
        cluster.awaitVerifiedLedger(log.queryId());

        cluster.stopNodes("a", "c");
        cluster.assertReadable("b", log.queryId(), RECORDS);
    }
}
