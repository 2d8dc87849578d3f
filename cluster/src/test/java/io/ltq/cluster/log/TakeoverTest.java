package io.ltq.cluster.log;

import static io.ltq.cluster.log.LogCluster.appendRecords;
import static io.ltq.cluster.log.LogCluster.assertFailure;
import static io.ltq.cluster.log.LogCluster.createRecords;
import static org.assertj.core.api.Assertions.assertThat;

import io.ltq.api.ErrorCode;
import io.ltq.cluster.log.QueryLogStore.LogWriter;
import io.ltq.cluster.log.QueryLogStore.WritableLog;
import io.ltq.cluster.log.ledger.RawLedger;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.apache.bookkeeper.client.api.LedgerMetadata;
import org.junit.jupiter.api.Test;

class TakeoverTest extends LogClusterTestBase {
    @Test
    void fencesWriterWhichContinuesOnNewLedger() throws IOException {
        cluster.startNodes("a", "b", "c");
        WritableLog original = cluster.writeLog("a", RECORDS);
        WritableLog other = cluster.writeLog("a", createRecords(7));

        assertThat(cluster.claimLog("b", original.queryId()).earlierRecords()).containsExactlyElementsOf(RECORDS);

        assertFailure(original.log().appendRecord(new byte[1]), ErrorCode.UNAVAILABLE);
        assertFailure(other.log().appendRecord(new byte[1]), ErrorCode.UNAVAILABLE);
        assertThat(cluster.claimLog("a", other.queryId()).earlierRecords()).containsExactlyElementsOf(createRecords(7));
        cluster.assertReadable("c", cluster.writeLog("a", RECORDS).queryId(), RECORDS);
    }

    @Test
    void recoversTwoCopyLedgerWithoutWritingToRemovedNode() throws IOException {
        cluster.setCopyCount(2);
        cluster.startNodes("a", "b");
        try (RawLedger ledger = new RawLedger(cluster.getMetadata(), 2, cluster.getMembers())) {
            ledger.writeEntry(0).join();
            ledger.writeEntry(1).join();
            cluster.startNodes("c");
            cluster.getMembers().removeNodes("b");

            // A recovery fails until its client has seen the registration of c.
            LogCluster.waitUntil(() -> ledger.recoverLedger().join() != null);

            LedgerMetadata closed = ledger.recoverLedger().join().getLedgerMetadata();
            assertThat(closed.getLastEntryId()).isEqualTo(1);
            assertThat(closed.getEnsembleAt(1))
                    .containsExactlyInAnyOrder(cluster.getBookie("a"), cluster.getBookie("c"));
        }
    }

    @Test
    void claimsClosedLogWithoutFencingOtherLogs() throws IOException {
        cluster.startNodes("a", "b", "c");
        WritableLog abandoned = cluster.writeLog("a", RECORDS.subList(0, 2));
        WritableLog running = cluster.writeLog("a", List.of());
        abandoned.log().close();

        WritableLog reclaimed = cluster.claimLog("a", abandoned.queryId());
        appendRecords(reclaimed, RECORDS.subList(2, 5));
        closeLog(reclaimed);

        assertThat(cluster.claimLog("b", abandoned.queryId()).earlierRecords()).containsExactlyElementsOf(RECORDS);
        appendRecords(running, RECORDS);
        cluster.assertReadable("c", running.queryId(), RECORDS);
    }

    @Test
    void grantsOneOfSimultaneousClaims() throws IOException {
        cluster.startNodes("a", "b", "c");
        String queryId = cluster.writeLog("a", RECORDS).queryId();
        cluster.stopNodes("a");

        for (int generation = 0; generation < 3; generation++) {
            LogWriter writer = cluster.getNode("b").findWriter(queryId).join();
            assertThat(writer.generation()).isEqualTo(generation);
            List<CompletableFuture<WritableLog>> claims = Stream.of("b", "c", "b", "c")
                    .map(nodeId -> cluster.getNode(nodeId).claimLog(queryId, writer))
                    .toList();
            List<WritableLog> granted = claims.stream()
                    .map(claim -> claim.exceptionally(cause -> null).join())
                    .filter(Objects::nonNull)
                    .toList();

            assertThat(granted).hasSize(1);
            assertThat(granted.get(0).earlierRecords()).containsExactlyElementsOf(RECORDS);
            claims.stream()
                    .filter(CompletableFuture::isCompletedExceptionally)
                    .forEach(claim -> assertFailure(claim, ErrorCode.UNAVAILABLE));
            closeLog(granted.get(0));
        }
    }

    @Test
    void survivesLossOfWriterAndOfItsSuccessor() throws IOException {
        cluster.startNodes("a", "b", "c", "d");
        String queryId = cluster.writeLog("d", RECORDS.subList(0, 2)).queryId();
        appendRecords(cluster.claimLog("c", queryId), RECORDS.subList(2, 4));
        cluster.stopNodes("c", "d");
        cluster.awaitEnsembleSize("b", 2);

        appendRecords(cluster.claimLog("b", queryId), RECORDS.subList(4, 5));

        cluster.assertReadable("a", queryId, RECORDS);
        assertThat(cluster.getNode("a").findWriter(queryId).join().nodeId()).isEqualTo("b");
    }

    @Test
    void rejectsAlteredIdsWithoutFencing() throws IOException {
        cluster.setCopyCount(1);
        cluster.startNodes("a");
        BookKeeperLogStore store = cluster.getNode("a");
        WritableLog log = cluster.writeLog("a", RECORDS.subList(0, 2));
        String queryId = log.queryId();
        LogWriter writer = store.findWriter(queryId).join();
        List<String> invalidIds = new ArrayList<>(List.of("", "../ledgers", queryId + "A"));
        for (int index = 0; index < queryId.length(); index++) {
            invalidIds.add(queryId.substring(0, index)
                    + (queryId.charAt(index) == 'A' ? 'B' : 'A')
                    + queryId.substring(index + 1));
        }

        for (String invalidId : invalidIds) {
            assertFailure(store.readRecords(invalidId), ErrorCode.QUERY_NOT_FOUND);
            assertFailure(store.claimLog(invalidId, writer), ErrorCode.QUERY_NOT_FOUND);
        }

        appendRecords(log, RECORDS.subList(2, 5));
        cluster.assertReadable("a", queryId, RECORDS);
    }

    /** Closes {@code log} and returns once other nodes can see that, which its writer's own recovery waits for. */
    private void closeLog(WritableLog log) {
        log.log().close();
        LogWriter writer = cluster.getNode("b").findWriter(log.queryId()).join();
        cluster.getNode(writer.nodeId()).recoverRecords(log.queryId(), writer).join();
    }
}
