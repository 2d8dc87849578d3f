package io.ltq.cluster.log;

import static io.ltq.cluster.log.LogCluster.appendRecords;
import static io.ltq.cluster.log.LogCluster.assertFailure;
import static io.ltq.cluster.log.LogCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.ltq.api.ErrorCode;
import io.ltq.cluster.log.QueryLogStore.WritableLog;
import io.ltq.cluster.log.bookie.DiskSpace;
import io.ltq.cluster.log.metadata.LedgerCatalog;
import java.io.File;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import org.apache.bookkeeper.client.api.LedgerMetadata;
import org.apache.bookkeeper.net.BookieId;
import org.apache.bookkeeper.versioning.Versioned;
import org.apache.commons.io.FileUtils;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

class DiskFaultTest extends LogClusterTestBase {
    private static final Duration CLOCK_STEP = Duration.ofMillis(800);
    private static final int JOURNAL_HEADER_BYTES = 512;

    @Test
    void keepsRecordsThroughRestartOfAllNodes() throws IOException {
        cluster.startNodes("a", "b", "c");
        String queryId = cluster.writeLog("a", RECORDS).queryId();

        cluster.stopNodes("a", "b", "c");
        cluster.startNodes("b", "c");

        assertThat(cluster.claimLog("b", queryId).earlierRecords()).containsExactlyElementsOf(RECORDS);
    }

    @Test
    void refusesLogsUntilTwoOfThreeBookiesRunThenAddsThirdCopy() throws IOException {
        BookKeeperLogStore first = cluster.startNode("a");
        assertThat(first.isReady()).isFalse();
        assertFailure(first.createLog(), ErrorCode.UNAVAILABLE);
        cluster.startNodes("b");
        WritableLog log = cluster.writeLog("b", RECORDS);
        log.log().close();
        assertThat(first.reportReplication(process -> true).join().requiredNodeIds())
                .containsExactlyInAnyOrder("a", "b");

        cluster.startNodes("c");
        waitUntil(() -> first.reportReplication(process -> true).join().isSafeToStop("a"));

        cluster.stopNodes("a", "b");
        cluster.assertReadable("c", log.queryId(), RECORDS);
    }

    @Test
    void restoresCopiesOnEmptyDiskAndOnOldDisk() throws IOException {
        cluster.startNodes("a", "b", "c");
        File oldCopy = directory.resolve("old-copy").toFile();
        FileUtils.copyDirectory(cluster.getDirectory("b").toFile(), oldCopy);
        String queryId = cluster.writeLog("a", RECORDS).queryId();
        List<BookieId> originalEnsemble = getEnsemble(queryId);
        cluster.stopNodes("a", "b");
        FileUtils.deleteDirectory(cluster.getDirectory("a").toFile());
        FileUtils.deleteDirectory(cluster.getDirectory("b").toFile());
        FileUtils.moveDirectory(oldCopy, cluster.getDirectory("b").toFile());
        waitUntil(() ->
                !cluster.getNode("c").reportReplication(process -> true).join().isSafeToStop("c"));

        cluster.startNodes("a", "b");
        cluster.advanceClockUntil(
                CLOCK_STEP,
                () -> getEnsemble(queryId).stream()
                                .filter(originalEnsemble::contains)
                                .count()
                        == 1);

        assertThat(getEnsemble(queryId)).hasSize(3);
        cluster.stopNodes("a", "c");
        cluster.assertReadable("b", queryId, RECORDS);
    }

    @Test
    @Tag("slow")
    void startsOnMoreEmptyDisksThanItHasPorts() throws IOException {
        cluster.setCopyCount(2);
        cluster.startNode("a");
        for (int generation = 0; generation <= LogStoreConfig.PORT_COUNT + 1; generation++) {
            cluster.startNodes("b");
            cluster.assertReadable("a", cluster.writeLog("b", RECORDS).queryId(), RECORDS);
            cluster.stopNodes("b");
            FileUtils.deleteDirectory(cluster.getDirectory("b").toFile());
        }
    }

    @Test
    void refusesDirectoryOfAnotherNodeAndKeepsItsData() throws IOException {
        cluster.setCopyCount(1);
        cluster.startNodes("a");
        String queryId = cluster.writeLog("a", RECORDS).queryId();
        cluster.stopNodes("a");
        Files.move(cluster.getDirectory("a"), cluster.getDirectory("b"));

        assertThatThrownBy(() -> cluster.startNode("b"))
                .isInstanceOf(IOException.class)
                .hasMessageContaining("belongs to node 'a'");

        Files.move(cluster.getDirectory("b"), cluster.getDirectory("a"));
        cluster.startNodes("a");
        cluster.assertReadable("a", queryId, RECORDS);
    }

    @Test
    void discardsTornEntryAtEndOfJournal() throws IOException {
        cluster.setCopyCount(1);
        cluster.startNodes("a");
        String queryId = cluster.writeLog("a", RECORDS).queryId();
        LedgerMetadata openLedger = cluster.findFirstLedger(queryId).orElseThrow();
        cluster.stopNodes("a");
        // Recreates the state after a crash: the ledger is open, and the journal ends in the header of a further entry.
        LedgerCatalog catalog = new LedgerCatalog(cluster.getMetadata());
        Versioned<LedgerMetadata> closedLedger =
                catalog.findLedger(openLedger.getLedgerId()).orElseThrow();
        assertThat(catalog.updateLedger(openLedger, closedLedger.getVersion())).isPresent();
        appendTornJournal("a", openLedger.getLedgerId(), closedLedger.getValue().getLastEntryId() + 1);

        cluster.startNodes("a");

        assertThat(cluster.awaitClaim("a", queryId).earlierRecords()).containsExactlyElementsOf(RECORDS);
    }

    @Test
    void writesToOtherBookiesWhileOwnDiskIsFull() throws IOException {
        cluster.startNodes("a", "b");
        cluster.setDiskSpace("c", DiskSpace.EXHAUSTED);
        cluster.startNode("c");
        cluster.awaitEnsembleSize("c", 2);
        cluster.assertReadable("c", cluster.writeLog("c", RECORDS).queryId(), RECORDS);

        cluster.setDiskSpace("c", DiskSpace.SUFFICIENT);
        cluster.awaitEnsembleSize("c", 3);
        WritableLog running = cluster.writeLog("c", RECORDS.subList(0, 2));

        cluster.setDiskSpace("c", DiskSpace.LOW);
        cluster.awaitEnsembleSize("c", 2);
        appendRecords(running, RECORDS.subList(2, 5));
        cluster.assertReadable("a", running.queryId(), RECORDS);
    }

    private void appendTornJournal(String nodeId, long ledgerId, long entryId) throws IOException {
        Path journalDirectory = cluster.getDirectory(nodeId).resolve("bookie/journal/current");
        File lastJournal = Collections.max(List.of(journalDirectory.toFile().listFiles()));
        ByteBuffer journal =
                ByteBuffer.allocate(8192).put(Files.readAllBytes(lastJournal.toPath()), 0, JOURNAL_HEADER_BYTES);
        journal.putInt(1000).putLong(ledgerId).putLong(entryId).putLong(entryId - 1);
        long nextJournalId = Long.parseLong(lastJournal.getName().replace(".txn", ""), 16) + 1;
        Files.write(journalDirectory.resolve(Long.toHexString(nextJournalId) + ".txn"), journal.array());
    }

    private List<BookieId> getEnsemble(String queryId) {
        return cluster.findFirstLedger(queryId).orElseThrow().getEnsembleAt(0);
    }
}
