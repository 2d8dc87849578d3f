package io.ltq.cluster.log;

import static io.ltq.cluster.log.LogCluster.appendRecords;
import static io.ltq.cluster.log.LogCluster.assertFailure;
import static io.ltq.cluster.log.LogCluster.createRecords;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import com.google.common.primitives.Ints;
import io.ltq.api.ErrorCode;
import io.ltq.cluster.log.QueryLogStore.WritableLog;
import io.ltq.cluster.log.metadata.BookieRegistry;
import io.ltq.cluster.log.metadata.LedgerAttributes;
import io.ltq.cluster.log.metadata.LedgerCatalog;
import io.ltq.cluster.log.metadata.Registration;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.apache.bookkeeper.net.BookieId;
import org.junit.jupiter.api.Test;

/** The log of a query that outlasts the others in its ledger. */
class LogMoveTest extends LogClusterTestBase {
    private static final Duration CLOCK_STEP = Duration.ofMillis(500);

    @Test
    void keepsLedgerIfANewOneWouldHaveNoMoreCopies() throws IOException {
        cluster.startNodes("a", "b", "c");
        String queryId = cluster.writeLog("a", RECORDS).queryId();
        cluster.stopNodes("b");

        // Beyond the delay for a lacking copy, and before that for a shared ledger.
        cluster.advanceClock(LogTuning.DEFAULT.moveDelay().plusMillis(1));
        cluster.awaitMaintenance();

        assertThat(cluster.getCurrentLedger(queryId).getEnsembleSize()).isEqualTo(3);
    }

    @Test
    void keepsLedgerIfANodeIsRemovedDuringTheInspection() throws Exception {
        cluster.startNodes("a", "c");
        try (ServerSocket hungBookie = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());
                BookieRegistry registry = new BookieRegistry(cluster.getMetadata(), cluster.getMembers())) {
            registry.registerNode(new Registration(
                    "b", 1, "disk-b", LogCluster.HOST, hungBookie.getLocalPort(), Registration.State.WRITABLE));
            cluster.awaitEnsembleSize("a", 3);
            String queryId = cluster.writeLog("a", RECORDS).queryId();

            cluster.advanceClock(LogTuning.DEFAULT.moveDelay());
            // An inspection starts within 1 s and waits 2 s for b. A removal at another time must keep three copies
            // too.
            Thread.sleep(1500);
            cluster.getMembers().removeNodes("b");
            cluster.awaitMaintenance();

            assertThat(cluster.getCurrentLedger(queryId).getEnsembleSize()).isEqualTo(3);
        }
    }

    @Test
    void addsThirdCopySoonAfterItsNodeHasReturned() throws IOException {
        cluster.setMoveDelay(Duration.ofHours(8));
        cluster.startNodes("a", "b");
        String queryId = cluster.writeLog("a", RECORDS).queryId();
        cluster.startNodes("c");

        cluster.advanceClock(Duration.ofHours(1));

        LogCluster.waitUntil(() -> cluster.getCurrentLedger(queryId).getEnsembleSize() == 3);
        cluster.assertReadable("c", queryId, RECORDS);
    }

    @Test
    void releasesSharedLedgerWhileQueryKeepsAppending() throws IOException {
        cluster.setCopyCount(1);
        cluster.startNodes("a");
        // More entries than two chunks have pointers.
        List<byte[]> records =
                new ArrayList<>(createRecords(IntStream.range(70_000, 70_080).toArray()));
        WritableLog running = cluster.writeLog("a", records);
        cluster.writeLog("a", RECORDS).log().close();
        List<CompletableFuture<Void>> appends = new ArrayList<>();

        cluster.advanceClockUntil(CLOCK_STEP, () -> {
            records.add(Ints.toByteArray(records.size()));
            appends.add(running.log().appendRecord(Iterables.getLast(records)));
            return cluster.findFirstLedger(running.queryId()).orElseThrow().isClosed();
        });
        cluster.advanceClockUntil(
                Duration.ofMinutes(1),
                () -> cluster.findFirstLedger(running.queryId()).isEmpty());

        assertThat(appends).allSatisfy(append -> assertThat(append).succeedsWithin(Duration.ofMinutes(1)));
        appendRecords(running, RECORDS);
        records.addAll(RECORDS);
        assertThat(cluster.claimLog("a", running.queryId()).earlierRecords()).containsExactlyElementsOf(records);
    }

    @Test
    void replacesLostCopyOfIdleLog() throws IOException {
        cluster.startNodes("a", "b", "c");
        String queryId = cluster.writeLog("a", RECORDS).queryId();
        cluster.startNodes("d");
        BookieId lostBookie = cluster.getBookie("b");

        cluster.stopNodes("b");
        cluster.advanceClockUntil(
                CLOCK_STEP,
                () -> !LedgerAttributes.listBookies(cluster.getCurrentLedger(queryId))
                        .contains(lostBookie));

        cluster.stopNodes("a", "c");
        cluster.assertReadable("d", queryId, RECORDS);
    }

    @Test
    void doesNotCountCopyWithGap() throws IOException {
        writeLogWithGapOnB();
        cluster.awaitMaintenance();

        assertThat(cluster.reportReplication("c").requiredNodeIds()).contains("a", "c");
    }

    @Test
    void replacesCopyWithGap() throws IOException {
        String queryId = writeLogWithGapOnB();

        cluster.advanceClockUntil(
                CLOCK_STEP,
                () -> cluster.reportReplication("c").requiredNodeIds().isEmpty());

        cluster.assertReadable("b", queryId, RECORDS);
        assertThat(cluster.getCurrentLedger(queryId).getLedgerId())
                .isNotEqualTo(QueryId.parseId(queryId).location().ledgerId());
    }

    @Test
    void reportsFenceToIdleLog() throws IOException {
        cluster.startNodes("a", "b", "c");
        WritableLog idle = cluster.writeLog("a", RECORDS);
        CompletableFuture<Void> failure = new CompletableFuture<>();
        idle.log().addFailureListener(() -> failure.complete(null));

        cluster.claimLog("b", idle.queryId());

        assertThat(failure).succeedsWithin(Duration.ofMinutes(1));
    }

    @Test
    void failsLogWhoseClaimAnotherNodeHasTaken() throws IOException {
        cluster.setCopyCount(1);
        cluster.startNodes("a");
        WritableLog log = cluster.writeLog("a", RECORDS);
        CompletableFuture<Void> failure = new CompletableFuture<>();
        log.log().addFailureListener(() -> failure.complete(null));
        QueryId id = QueryId.parseId(log.queryId());
        QueryLogStore.LogWriter other = new QueryLogStore.LogWriter("b", 0, 1);
        new ClaimStore(cluster.getMetadata(), new LedgerCatalog(cluster.getMetadata()))
                .storeClaim(id, new ClaimStore.Claim(id.location(), other));
        cluster.writeLog("a", RECORDS).log().close();

        cluster.advanceClockUntil(CLOCK_STEP, failure::isDone);

        assertFailure(log.log().appendRecord(new byte[1]), ErrorCode.UNAVAILABLE);
        assertThat(cluster.getNode("a").findWriter(log.queryId()).join()).isEqualTo(other);
    }

    /** Restarts node b while an open log is written, and returns the query's id. */
    private String writeLogWithGapOnB() throws IOException {
        cluster.startNodes("a", "b", "c");
        WritableLog log = cluster.writeLog("a", RECORDS.subList(0, 2));
        cluster.stopNodes("b");
        appendRecords(log, RECORDS.subList(2, 5));
        cluster.assertReadable("c", log.queryId(), RECORDS);
        cluster.startNodes("b");
        return log.queryId();
    }
}
