package io.ltq.cluster.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.ltq.cluster.coordinator.CoordinatorClients;
import io.ltq.cluster.log.QueryLogStore.WritableLog;
import io.ltq.cluster.log.metadata.Registration;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.apache.curator.framework.CuratorFramework;
import org.junit.jupiter.api.Test;

/** A process that the cluster has refused or removed. */
class NonMemberTest extends LogClusterTestBase {
    @Test
    void leavesBookieOfRunningNodeWithSameIdAlone() throws IOException {
        cluster.setCopyCount(1);
        cluster.startNodes("a");
        Registration registration = cluster.readRegistration("a");
        TestMembers refusingMembers = new TestMembers();
        refusingMembers.removeNodes("a");
        LogStoreConfig config = new LogStoreConfig(
                "a",
                0,
                LogCluster.HOST,
                cluster.getFirstPort("duplicate"),
                cluster.getDirectory("duplicate"),
                1,
                LogCluster.RETENTION,
                null);

        try (CuratorFramework zooKeeper = new CoordinatorClients(cluster.getConnectString(), null).createCurator();
                BookKeeperLogStore duplicate = BookKeeperLogStore.start(config, zooKeeper, refusingMembers)) {
            duplicate.startBookie();
            cluster.awaitMaintenance();
            assertThat(duplicate.isReady()).isFalse();
        }

        assertThat(cluster.readRegistration("a")).isEqualTo(registration);
        cluster.assertReadable("a", cluster.writeLog("a", RECORDS).queryId(), RECORDS);
    }

    @Test
    void getsNoCopiesAndDeletesNothingOnceRemoved() throws IOException {
        cluster.startNodes("a", "b", "c", "d");
        cluster.getMembers().removeNodes("c", "d");
        cluster.awaitEnsembleSize("a", 2);

        WritableLog log = cluster.writeLog("a", RECORDS);
        log.log().close();

        assertThat(cluster.getCurrentLedger(log.queryId()).getEnsembleAt(0))
                .containsExactlyInAnyOrder(cluster.getBookie("a"), cluster.getBookie("b"));
        cluster.advanceClockUntil(
                Duration.ofMinutes(1),
                () -> cluster.findFirstLedger(log.queryId()).isEmpty());
        assertThat(List.of("c", "d"))
                .allMatch(nodeId -> cluster.getNode(nodeId).getStatistics().deletedLedgerCount() == 0);
    }

    @Test
    void keepsLogsForRetentionUnderWhichTheyWereAccepted() throws IOException {
        cluster.setCopyCount(1);
        cluster.setRetention(Duration.ofHours(1));
        cluster.startNodes("a");
        List<String> queryIds = List.of(
                cluster.writeLog("a", RECORDS).queryId(),
                cluster.writeLog("a", RECORDS).queryId());
        cluster.stopNodes("a");
        cluster.setRetention(Duration.ofMinutes(1));
        cluster.startNodes("a");
        cluster.claimLog("a", queryIds.get(0)).log().close();
        cluster.advanceClockUntil(
                Duration.ofSeconds(2),
                () -> cluster.getCurrentLedger(queryIds.get(0)).isClosed());
        cluster.awaitMaintenance();

        cluster.advanceClusterClock(Duration.ofMinutes(10));
        cluster.awaitMaintenance();

        for (String queryId : queryIds) {
            assertThat(cluster.getNode("a").readRecords(queryId).join()).containsExactlyElementsOf(RECORDS);
            assertThat(cluster.recoverLog("a", queryId).retention()).hasHours(1);
        }
    }
}
