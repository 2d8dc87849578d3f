package io.ltq.cluster.log;

import static io.ltq.cluster.log.LogCluster.appendRecords;
import static io.ltq.cluster.log.LogCluster.assertFailure;
import static io.ltq.cluster.log.LogCluster.waitUntil;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.ltq.api.ErrorCode;
import io.ltq.cluster.log.QueryLogStore.WritableLog;
import io.ltq.cluster.log.metadata.ClusterClock;
import io.ltq.cluster.log.metadata.LedgerCatalog;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.zookeeper.CreateMode;
import org.awaitility.Awaitility;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

class RetentionTest extends LogClusterTestBase {
    private static final String PRIVATE_ROW = "a row of a private document";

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
    void selectsTheIdOfATakenOverQueryUntilItsLogIsDeleted() {
        WritableLog first = cluster.writeLog("a", RECORDS.subList(0, 1));
        first.log().close();
        Set<String> ids = Set.of(first.queryId(), "malformed");
        assertThat(cluster.getNode("a").selectStoredIds(ids).join()).containsExactly(first.queryId());
        cluster.advanceClockUntil(
                Duration.ofSeconds(10),
                () -> cluster.getMetadata().listChildren("/ledgers").size() > 1);
        WritableLog second = cluster.claimLog("a", first.queryId());

        String firstLedgerName =
                String.valueOf(QueryId.parseId(first.queryId()).location().ledgerId());
        cluster.advanceClockUntil(
                Duration.ofHours(1),
                () -> !cluster.getMetadata().listChildren("/ledgers").contains(firstLedgerName));
        assertThat(cluster.getNode("a").selectStoredIds(ids).join()).containsExactly(first.queryId());

        second.log().close();
        cluster.advanceClockUntil(
                Duration.ofHours(1),
                () -> cluster.getNode("a").selectStoredIds(ids).join().isEmpty());
    }

    @Test
    void deletesClaimsThatAreTooManyForOneReply() {
        // Like the names of 20,000 claims, these exceed ZooKeeper's limit of 1 MiB per reply.
        for (int index = 0; index < 20; index++) {
            cluster.getMetadata()
                    .createNode("/claims/" + index + "x".repeat(60_000), new byte[0], CreateMode.PERSISTENT);
        }
        WritableLog abandoned = cluster.writeLog("a", RECORDS.subList(0, 1));
        abandoned.log().close();
        cluster.claimLog("a", abandoned.queryId()).log().close();
        String claimPath = "/claims/" + abandoned.queryId();
        assertThat(cluster.getMetadata().readNode(claimPath)).isPresent();

        cluster.advanceClockUntil(
                Duration.ofHours(1),
                () -> cluster.getMetadata().readNode(claimPath).isEmpty());
        waitUntil(() -> cluster.getMetadata().listChildren("/claims-by-ledger").isEmpty());
    }

    @Test
    void deletesLedgerAfterRetentionAndNotBefore() {
        WritableLog log = cluster.writeLog("a", RECORDS);
        log.log().close();
        cluster.awaitVerifiedLedger(log.queryId());
        cluster.advanceClusterClock(LogCluster.RETENTION.minusMinutes(1));
        Awaitility.await()
                .during(LedgerCatalog.POLL_INTERVAL.plusMillis(200))
                .atMost(Duration.ofMinutes(1))
                .dontCatchUncaughtExceptions()
                .until(() -> cluster.findFirstLedger(log.queryId()).isPresent());
        cluster.assertReadable("a", log.queryId(), RECORDS);

        cluster.advanceClusterClock(Duration.ofMinutes(1));

        waitUntil(() -> cluster.findFirstLedger(log.queryId()).isEmpty());
        assertFailure(cluster.getNode("a").findWriter(log.queryId()), ErrorCode.QUERY_NOT_FOUND);
    }

    @Test
    void keepsAgeOfLogAndLedgerThroughRestart() throws IOException {
        WritableLog log = cluster.writeLog("a", RECORDS);
        log.log().close();
        cluster.awaitVerifiedLedger(log.queryId());
        cluster.advanceClusterClock(Duration.ofMinutes(3));
        cluster.stopNodes("a");
        // Time in which no node runs does not count.
        cluster.advanceClock(Duration.ofHours(1));
        cluster.startNodes("a");

        BookKeeperLogStore store = cluster.getNode("a");
        Duration age = store.findWriter(log.queryId())
                .thenCompose(writer -> store.recoverRecords(log.queryId(), writer))
                .join()
                .age();
        assertThat(age).isBetween(Duration.ofMinutes(3), LogCluster.RETENTION);

        cluster.advanceClusterClock(Duration.ofMinutes(2));
        waitUntil(() -> cluster.findFirstLedger(log.queryId()).isEmpty());
    }

    @Test
    void ageGrowsBetweenReadingsOfClusterClockAndNeverExceedsRealTime() throws IOException {
        cluster.stopNodes("a");
        AtomicLong nowNanos = new AtomicLong();
        ClusterClock clock = new ClusterClock(cluster.getMetadata(), nowNanos::get, LogTuning.DEFAULT.maxClockStep());
        long earlierTimestamp = clock.createTimestamp();
        nowNanos.set(Duration.ofSeconds(1).toNanos());
        clock.synchronizeClock();
        nowNanos.set(Duration.ofMillis(1900).toNanos());

        assertThat(clock.measureAge(earlierTimestamp)).hasMillis(1900);
        assertThat(clock.measureAge(clock.createTimestamp())).isZero();
    }

    @Test
    @Tag("slow")
    void erasesExpiredRecordsFromDiskOfIdleNode() throws IOException {
        cluster.writeLog("a", List.of(PRIVATE_ROW.getBytes(ISO_8859_1))).log().close();
        assertThat(containsPrivateRow("bookie")).isTrue();

        cluster.advanceClockUntil(Duration.ofSeconds(10), () -> !containsPrivateRow("bookie"));
    }

    @Test
    void replaysErasedJournalFromItsBeginning() throws IOException {
        List<byte[]> records = List.of(PRIVATE_ROW.getBytes(ISO_8859_1), new byte[] {1});
        WritableLog log = cluster.writeLog("a", records.subList(0, 1));
        cluster.advanceClockUntil(Duration.ofMillis(500), () -> !containsPrivateRow("bookie/journal"));
        appendRecords(log, records.subList(1, 2));

        // Recreates the state after a crash during a checkpoint: the second record is only in the journal.
        Path copy = cluster.copyStorage("a");
        Files.write(copy.resolve("ledgers/current/lastMark"), new byte[0]);
        cluster.crashWriter("a", log.queryId());
        cluster.restoreStorage("a", copy);
        cluster.startNodes("a");

        assertThat(cluster.awaitClaim("a", log.queryId()).earlierRecords()).containsExactlyElementsOf(records);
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

    private boolean containsPrivateRow(String subdirectory) throws IOException {
        return cluster.containsText("a", subdirectory, PRIVATE_ROW);
    }
}
