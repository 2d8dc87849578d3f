package io.ltq.cluster.log;

import static io.ltq.cluster.log.LogCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import io.ltq.cluster.ClusterTimes;
import io.ltq.cluster.log.bookie.DiskSpace;
import io.ltq.cluster.log.metadata.ClusterClock;
import io.ltq.cluster.log.metadata.LedgerAttributes;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.bookkeeper.client.api.LedgerMetadata;
import org.apache.commons.io.FileUtils;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Time in which a query cannot be resumed does not count toward its retention. */
class OutageTest extends LogClusterTestBase {
    @Test
    void keepsLedgerThatAwaitsMissingNode() throws IOException {
        String queryId = blockRecovery();

        cluster.advanceClusterClock(Duration.ofHours(1));
        cluster.awaitMaintenance();
        cluster.startNodes("b");
        cluster.awaitMaintenance();

        BookKeeperLogStore store = cluster.getNode("c");
        QueryLogStore.LogWriter writer = store.findWriter(queryId).join();
        waitUntil(() -> store.recoverRecords(queryId, writer).join() != null);
        QueryLogStore.RecoveredLog log = store.recoverRecords(queryId, writer).join();
        assertThat(log.records()).containsExactlyElementsOf(RECORDS);
        assertThat(log.age()).isLessThan(LogCluster.RETENTION);
        cluster.advanceClockUntil(
                Duration.ofSeconds(10), () -> cluster.findFirstLedger(queryId).isEmpty());
    }

    @Test
    void recordsOutageOfOpenLedgerFromBeforeItsDetection() throws IOException {
        cluster.startNodes("a", "b", "c");
        String queryId = cluster.writeLog("a", RECORDS).queryId();
        cluster.stopNodes("b");
        // The writer stays registered, so no node closes its ledger.
        cluster.getMembers().removeNodes("a");

        waitUntil(() -> LedgerAttributes.findOutageStart(cluster.getCurrentLedger(queryId))
                .isPresent());

        LedgerMetadata ledger = cluster.getCurrentLedger(queryId);
        assertThat(ledger.getState()).isEqualTo(LedgerMetadata.State.OPEN);
        assertThat(LedgerAttributes.measureOutages(ledger, createClock(new AtomicLong())))
                .isGreaterThan(ClusterTimes.COORDINATOR_TIMEOUT);
    }

    @Test
    void clockStandsStillUntilANodeServes() throws IOException {
        cluster.setCopyCount(1);
        cluster.startNodes("a");
        cluster.getNode("a").pauseRetentionWhile(() -> true);
        cluster.awaitMaintenance();

        cluster.advanceClock(Duration.ofHours(1));
        cluster.awaitMaintenance();

        assertThat(createClock(new AtomicLong()).createTimestamp())
                .isLessThan(Duration.ofHours(1).toMillis());
    }

    @Test
    void deletesLedgerWhoseNodeNeverReturns() throws IOException {
        String queryId = blockRecovery();

        cluster.advanceClusterClock(Duration.ofHours(25));

        waitUntil(() -> cluster.findFirstLedger(queryId).isEmpty());
    }

    @Test
    void keepsRenewedLedgerWithoutLoweringAgeOfItsLogs() throws IOException {
        cluster.setCopyCount(1);
        cluster.startNodes("a");
        String queryId = cluster.writeLog("a", RECORDS).queryId();
        cluster.crashWriter("a", queryId);
        cluster.startNodes("a");
        BookKeeperLogStore store = cluster.getNode("a");
        waitUntil(() -> cluster.getCurrentLedger(queryId).isClosed());
        cluster.awaitMaintenance();

        for (int step = 0; step < 3; step++) {
            cluster.advanceClusterClock(LogCluster.RETENTION.multipliedBy(2).dividedBy(5));
            cluster.awaitMaintenance();
            waitUntil(() -> {
                store.renewRetention(queryId, (first, last) -> true).join();
                return LedgerAttributes.findStateTimestamp(cluster.getCurrentLedger(queryId))
                                .orElseThrow()
                        > cluster.readClusterMillis() - LogCluster.RETENTION.toMillis() / 5;
            });
        }

        QueryLogStore.RecoveredLog log =
                store.recoverRecords(queryId, store.findWriter(queryId).join()).join();
        assertThat(log.records()).containsExactlyElementsOf(RECORDS);
        assertThat(log.age()).isGreaterThan(LogCluster.RETENTION);
        cluster.advanceClockUntil(
                Duration.ofSeconds(10), () -> cluster.findFirstLedger(queryId).isEmpty());
    }

    @Test
    void expiresLedgerWhoseRecordsDoNotJustifyARenewal() throws IOException {
        String queryId = writeClosedLedger();
        List<byte[]> testedRecords = new CopyOnWriteArrayList<>();

        cluster.advanceClusterClock(LogCluster.RETENTION.dividedBy(2));
        long timestamp = readStateTimestamp(queryId);
        waitUntil(() -> {
            cluster.getNode("a")
                    .renewRetention(queryId, (first, last) -> !testedRecords.addAll(List.of(first, last)))
                    .join();
            return !testedRecords.isEmpty();
        });

        assertThat(testedRecords).containsExactly(RECORDS.get(0), Iterables.getLast(RECORDS));
        assertThat(readStateTimestamp(queryId)).isEqualTo(timestamp);
    }

    @Test
    @Tag("slow")
    void keepsRenewedLogFromAgingWhileItsBookieIsStopped() throws IOException {
        String queryId = writeClosedLedger();
        cluster.stopNodes("a");
        cluster.setDiskSpace("a", DiskSpace.EXHAUSTED);
        BookKeeperLogStore store = cluster.startNode("a");

        for (int step = 0; step < 12; step++) {
            cluster.advanceClusterClock(LogCluster.RETENTION.dividedBy(9));
            waitUntil(() -> {
                store.renewRetention(queryId, (first, last) -> false).join();
                return readStateTimestamp(queryId) > cluster.readClusterMillis() - LogCluster.RETENTION.toMillis() / 10;
            });
            waitUntil(() -> LedgerAttributes.findOutageStart(cluster.getCurrentLedger(queryId))
                    .isEmpty());
        }
        cluster.setDiskSpace("a", DiskSpace.SUFFICIENT);

        QueryLogStore.RecoveredLog log = cluster.recoverLog("a", queryId);
        assertThat(log.records()).containsExactlyElementsOf(RECORDS);
        assertThat(log.age()).isLessThan(LogCluster.RETENTION);
    }

    @Test
    void expiresLostLogDespiteRenewals() throws IOException {
        String queryId = writeClosedLedger();
        cluster.stopNodes("a");
        FileUtils.deleteDirectory(cluster.getDirectory("a").toFile());
        cluster.startNodes("a");

        cluster.advanceClockUntil(LogCluster.RETENTION.dividedBy(20), () -> {
            cluster.getNode("a")
                    .renewRetention(queryId, (first, last) -> true)
                    .exceptionally(failure -> null)
                    .join();
            return cluster.findFirstLedger(queryId).isEmpty();
        });
    }

    @Test
    void clockSkipsTimeWithoutCoordinators() {
        AtomicLong nowNanos = new AtomicLong();
        ClusterClock clock = createClock(nowNanos);
        long timestamp = clock.createTimestamp();
        nowNanos.addAndGet(Duration.ofSeconds(1).toNanos());
        clock.synchronizeClock();

        nowNanos.addAndGet(Duration.ofHours(1).toNanos());
        assertThat(clock.measureAge(timestamp)).isLessThan(Duration.ofSeconds(10));
        clock.synchronizeClock();
        assertThat(clock.measureAge(timestamp)).isLessThan(Duration.ofSeconds(10));
    }

    @Test
    void clockRecoversFromSuspensionOfItsMachine() {
        AtomicLong runningNanos = new AtomicLong();
        ClusterClock suspended = createClock(new AtomicLong());
        ClusterClock running = createClock(runningNanos);
        for (int second = 0; second < 30; second++) {
            runningNanos.addAndGet(Duration.ofSeconds(1).toNanos());
            running.synchronizeClock();
        }

        suspended.synchronizeClock();

        assertThat(running.measureAge(suspended.createTimestamp())).isZero();
    }

    /** Returns the id of a query whose only copy is on node a, which has not read it yet. */
    private String writeClosedLedger() throws IOException {
        cluster.setCopyCount(1);
        cluster.startNodes("a");
        String queryId = cluster.writeLog("a", RECORDS).queryId();
        cluster.stopNodes("a");
        cluster.startNodes("a");
        waitUntil(() -> LedgerAttributes.findStateTimestamp(cluster.getCurrentLedger(queryId))
                .isPresent());
        return queryId;
    }

    private long readStateTimestamp(String queryId) {
        return LedgerAttributes.findStateTimestamp(cluster.getCurrentLedger(queryId))
                .orElseThrow();
    }

    private ClusterClock createClock(AtomicLong nowNanos) {
        return new ClusterClock(cluster.getMetadata(), nowNanos::get, LogTuning.DEFAULT.maxClockStep());
    }

    /** Crashes two of three nodes and restarts only the writer; returns the id of its query. */
    private String blockRecovery() throws IOException {
        cluster.startNodes("a", "b", "c");
        String queryId = cluster.writeLog("a", RECORDS).queryId();
        cluster.stopNodes("b");
        cluster.crashWriter("a", queryId);
        cluster.startNodes("a");
        waitUntil(() -> LedgerAttributes.findStateTimestamp(cluster.getCurrentLedger(queryId))
                .isPresent());
        waitUntil(() -> LedgerAttributes.findOutageStart(cluster.getCurrentLedger(queryId))
                .isPresent());
        cluster.awaitMaintenance();
        return queryId;
    }
}
