package io.ltq.cluster.log;

import static io.ltq.cluster.log.LogCluster.assertFailure;
import static io.ltq.cluster.log.LogCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.ltq.api.ErrorCode;
import io.ltq.cluster.log.QueryLogStore.WritableLog;
import io.ltq.cluster.log.bookie.DiskSpace;
import io.ltq.cluster.log.metadata.LedgerCatalog;
import io.ltq.cluster.log.metadata.MetadataStore;
import java.io.File;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.List;
import org.apache.commons.io.FileUtils;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** A bookie's files cannot be written, or are damaged. */
class StorageFailureTest extends LogClusterTestBase {
    private static final String LEDGER_DIRECTORY = "bookie/ledgers/current";

    @Test
    void replaysJournalAfterFailedFlush() throws IOException {
        startSingleNode();
        // A file in place of the index directory fails the next flush.
        Path obstacle = Files.createFile(
                cluster.getDirectory("a").resolve(LEDGER_DIRECTORY).resolve("0"));
        WritableLog log = cluster.writeLog("a", RECORDS);
        cluster.assertReadable("a", log.queryId(), RECORDS);
        cluster.setDiskSpace("a", DiskSpace.EXHAUSTED);
        cluster.advanceClockUntil(
                Duration.ofMillis(500), () -> !cluster.readRegistration("a").isRunning());

        Files.delete(obstacle);
        cluster.setDiskSpace("a", DiskSpace.SUFFICIENT);

        cluster.assertReadable("a", log.queryId(), RECORDS);
    }

    @Test
    void freesFullDiskOnceItsLedgersHaveExpired() throws IOException {
        startSingleNode();
        String queryId = cluster.writeLog("a", RECORDS).queryId();
        cluster.stopNodes("a");
        cluster.setDiskSpace("a", DiskSpace.EXHAUSTED);
        cluster.startNode("a");
        Path storage = cluster.getDirectory("a").resolve("bookie");
        assertThat(storage).exists();

        cluster.advanceClockUntil(Duration.ofMinutes(1), () -> Files.notExists(storage));

        assertThat(cluster.findFirstLedger(queryId)).isEmpty();
    }

    @Test
    void freesEntryLogsOfExpiredLedgersWhileAnotherLedgerRemains() throws IOException {
        startSingleNode();
        String expiredId = cluster.writeLog("a", List.of("expired row".getBytes(StandardCharsets.UTF_8)))
                .queryId();
        cluster.stopNodes("a");
        cluster.startNodes("a");
        String keptId = cluster.writeLog("a", RECORDS).queryId();
        cluster.stopNodes("a");
        // Moves the records from the journal to an entry log.
        cluster.startNodes("a");
        cluster.stopNodes("a");
        assertThat(cluster.containsText("a", LEDGER_DIRECTORY, "expired row")).isTrue();

        new LedgerCatalog(cluster.getMetadata())
                .deleteLedger(QueryId.parseId(expiredId).location().ledgerId());
        cluster.setDiskSpace("a", DiskSpace.EXHAUSTED);
        cluster.startNode("a");

        waitUntil(() -> !cluster.containsText("a", LEDGER_DIRECTORY, "expired row"));
        cluster.setDiskSpace("a", DiskSpace.SUFFICIENT);
        cluster.assertReadable("a", keptId, RECORDS);
    }

    @Test
    void expiresCurrentLedgerThatCannotBeReplaced() throws IOException {
        startSingleNode();
        WritableLog log = cluster.writeLog("a", RECORDS);
        log.log().close();
        cluster.setDiskSpace("a", DiskSpace.LOW);
        waitUntil(() -> !cluster.getNode("a").isReady());

        cluster.advanceClockUntil(
                Duration.ofMinutes(1),
                () -> cluster.findFirstLedger(log.queryId()).isEmpty());
    }

    @Test
    void startsEmptyOnceLedgersOfUnreadableJournalHaveExpired() throws IOException {
        startSingleNode();
        String queryId = cluster.writeLog("a", RECORDS).queryId();
        cluster.stopNodes("a");
        // The replay mark names a journal file that does not exist.
        Files.write(
                cluster.getDirectory("a").resolve(LEDGER_DIRECTORY).resolve("lastMark"),
                ByteBuffer.allocate(16).putLong(1).array());
        BookKeeperLogStore store = cluster.startNode("a");

        cluster.advanceClockUntil(Duration.ofMinutes(1), store::isReady);

        assertThat(cluster.findFirstLedger(queryId)).isEmpty();
    }

    @Test
    void restoresEntriesThatOnlyTheIndexHas() throws IOException {
        cluster.startNodes("a", "b", "c");
        WritableLog log = cluster.writeLog("a", RECORDS);
        log.log().close();
        cluster.awaitVerifiedLedger(log.queryId());
        // The second start moves the journal's entries to an entry log.
        cluster.stopNodes("b");
        cluster.startNodes("b");
        cluster.stopNodes("b");
        for (File entryLog : FileUtils.listFiles(cluster.getDirectory("b").toFile(), new String[] {"log"}, true)) {
            try (FileChannel file = FileChannel.open(entryLog.toPath(), StandardOpenOption.WRITE)) {
                file.truncate(Math.min(file.size(), 30_000));
            }
        }

        cluster.startNodes("b");
        cluster.awaitVerifiedLedger(log.queryId());

        cluster.stopNodes("a", "c");
        assertThat(cluster.getNode("b").readRecords(log.queryId()).join()).containsExactlyElementsOf(RECORDS);
    }

    @Test
    void startsEmptyWithZeroedMarker() throws IOException {
        startSingleNode();
        cluster.stopNodes("a");
        Path marker = cluster.getDirectory("a").resolve("disk-identity");
        Files.write(marker, new byte[(int) Files.size(marker)]);

        cluster.startNodes("a");

        cluster.assertReadable("a", cluster.writeLog("a", RECORDS).queryId(), RECORDS);
    }

    /** Version 0.2.0 wrote no checksum, and kept advancing the marker while the coordinators were down. */
    @Test
    void keepsDataWithMarkerOfEarlierVersion() throws IOException {
        startSingleNode();
        String queryId = cluster.writeLog("a", RECORDS).queryId();
        cluster.stopNodes("a");
        Path file = cluster.getDirectory("a").resolve("disk-identity");
        ByteBuffer marker = ByteBuffer.wrap(Files.readAllBytes(file));
        Files.write(
                file,
                ByteBuffer.allocate(17)
                        .putLong(marker.getLong())
                        .putLong(marker.getLong() + 100)
                        .put((byte) 'a')
                        .array());

        cluster.startNodes("a");

        cluster.assertReadable("a", queryId, RECORDS);
    }

    @Test
    void refusesLogsOfCoordinatorWithOldDirectory() throws Exception {
        startSingleNode();
        String queryId = cluster.writeLog("a", RECORDS).queryId();
        cluster.stopNodes("a");
        MetadataStore store = cluster.getMetadata();
        MetadataStore.Node oldRecord = store.readNode("/disks/a").orElseThrow();
        cluster.startNodes("a");
        waitUntil(() -> store.readNode("/disks/a").orElseThrow().version() > oldRecord.version() + 3);
        cluster.stopNodes("a");
        store.updateNode(
                "/disks/a",
                oldRecord.data(),
                store.readNode("/disks/a").orElseThrow().version());

        cluster.startNodes("a");

        assertFailure(cluster.getNode("a").findWriter(queryId), ErrorCode.QUERY_NOT_FOUND);
    }

    @Test
    @Tag("slow")
    void erasesExpiredRecordsFromEntryLogThatLongQueryKeeps() throws IOException {
        startSingleNode();
        String privateRow = "a row of a private document";
        cluster.writeLog("a", List.of(privateRow.getBytes(StandardCharsets.ISO_8859_1)))
                .log()
                .close();
        // After the restart, the ended log and a running one are in different ledgers but in one entry log.
        cluster.stopNodes("a");
        cluster.startNodes("a");
        WritableLog running = cluster.writeLog("a", RECORDS);
        assertThat(cluster.containsText("a", "bookie", privateRow)).isTrue();

        cluster.advanceClockUntil(Duration.ofSeconds(10), () -> !cluster.containsText("a", "bookie", privateRow));

        cluster.assertReadable("a", running.queryId(), RECORDS);
    }

    private void startSingleNode() throws IOException {
        cluster.setCopyCount(1);
        cluster.startNodes("a");
    }
}
