package io.ltq.cluster.log;

import static io.ltq.cluster.log.LogCluster.appendRecords;
import static io.ltq.cluster.log.LogCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.ltq.cluster.log.QueryLogStore.WritableLog;
import io.ltq.cluster.log.metadata.LedgerAttributes;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.apache.bookkeeper.net.BookieId;
import org.junit.jupiter.api.Test;

/** The first letter of a node's id is its zone. */
class ZonePlacementTest extends LogClusterTestBase {
    private final Map<BookieId, String> nodeIds = new HashMap<>();

    @Test
    void replacesALostCopyWithinItsZone() throws IOException {
        startNodes("a1", "a2", "b1", "b2", "c1", "c2");
        waitUntil(() -> cluster.reportReplication("a1").requiredZones().isEmpty());
        String queryId = writeClosedLog("a1");
        assertThat(listZones(queryId)).isEqualTo("abc");
        assertThat(listHolders(queryId)).contains("a2");

        cluster.stopNodes("a2");

        cluster.advanceClockUntil(
                Duration.ofSeconds(1), () -> listHolders(queryId).contains("a1"));
        assertThat(listZones(queryId)).isEqualTo("abc");
    }

    @Test
    void spreadsClosedAndOpenLogsToAZoneThatJoins() throws IOException {
        startNodes("a1", "a2", "b1", "b2");
        String closedId = writeClosedLog("a1");
        WritableLog open = cluster.writeLog("a1", RECORDS);
        assertThat(listZones(closedId)).isEqualTo("abb");
        assertThat(cluster.reportReplication("a1").requiredZones()).contains("b");
        assertThat(cluster.reportReplication("a1").requiredNodeIds()).isEmpty();

        startNodes("c1");

        cluster.advanceClockUntil(
                Duration.ofMillis(200),
                () -> cluster.reportReplication("a1").requiredZones().isEmpty());
        assertThat(List.of(closedId, open.queryId()))
                .allMatch(queryId -> listZones(queryId).equals("abc"));
        cluster.stopNodes("b1", "b2");
        cluster.assertReadable("c1", closedId, RECORDS);
        cluster.assertReadable("c1", open.queryId(), RECORDS);
        appendRecords(open, RECORDS);
    }

    private void startNodes(String... ids) throws IOException {
        List.of(ids).forEach(nodeId -> cluster.getMembers().setZone(nodeId, nodeId.substring(0, 1)));
        cluster.startNodes(ids);
        List.of(ids).forEach(nodeId -> nodeIds.put(cluster.getBookie(nodeId), nodeId));
        cluster.awaitMaintenance();
    }

    private String writeClosedLog(String nodeId) {
        WritableLog log = cluster.writeLog(nodeId, RECORDS);
        log.log().close();
        cluster.awaitVerifiedLedger(log.queryId());
        return log.queryId();
    }

    private List<String> listHolders(String queryId) {
        return LedgerAttributes.listBookies(cluster.getCurrentLedger(queryId)).stream()
                .map(nodeIds::get)
                .toList();
    }

    private String listZones(String queryId) {
        return listHolders(queryId).stream()
                .map(nodeId -> nodeId.substring(0, 1))
                .sorted()
                .collect(Collectors.joining());
    }
}
