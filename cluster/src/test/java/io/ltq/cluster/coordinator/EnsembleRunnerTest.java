package io.ltq.cluster.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import org.apache.zookeeper.ZooDefs;
import org.apache.zookeeper.server.Request;
import org.apache.zookeeper.server.ZKDatabase;
import org.apache.zookeeper.server.persistence.FileTxnSnapLog;
import org.apache.zookeeper.server.quorum.QuorumPeer;
import org.apache.zookeeper.server.util.ZxidUtils;
import org.apache.zookeeper.txn.DeleteTxn;
import org.apache.zookeeper.txn.TxnHeader;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class EnsembleRunnerTest {
    @Test
    void neitherLoadsNorReportsADatabaseThatIsBeingReplaced(@TempDir Path directory) throws IOException {
        FileTxnSnapLog log = new FileTxnSnapLog(directory.toFile(), directory.toFile());
        ZKDatabase database = new ZKDatabase(log);
        QuorumPeer peer = new QuorumPeer();
        peer.setTxnFactory(log);
        peer.setZKDatabase(database);
        peer.setCurrentEpoch(0);
        database.loadDataBase();
        database.setlastProcessedZxid(7);
        assertThat(EnsembleRunner.readStatus(peer, database, true)).isEqualTo(new ReplicaStatus(0, 7, true));

        peer.setZabState(QuorumPeer.ZabState.SYNCHRONIZATION);
        assertThat(EnsembleRunner.readStatus(peer, database, true)).isNull();

        peer.setZabState(QuorumPeer.ZabState.ELECTION);
        database.clear();
        assertThat(EnsembleRunner.readStatus(peer, database, true)).isNull();
        assertThat(database.isInitialized()).isFalse();
        database.close();
    }

    @Test
    void reportsATransactionThatIsLoggedButNotYetApplied(@TempDir Path directory) throws IOException {
        FileTxnSnapLog log = new SyncingSnapshotLog(directory, failure -> {});
        ZKDatabase database = new ZKDatabase(log);
        QuorumPeer peer = new QuorumPeer();
        peer.setTxnFactory(log);
        peer.setCurrentEpoch(0);
        database.loadDataBase();
        database.setlastProcessedZxid(0);
        log.save(database.getDataTree(), database.getSessionWithTimeOuts(), true);

        for (int zxid = 1; zxid <= 2; zxid++) {
            TxnHeader header = new TxnHeader(1, 1, zxid, 0, ZooDefs.OpCode.delete);
            database.append(new Request(1, 1, header.getType(), header, new DeleteTxn("/node"), zxid));
        }
        database.commit();
        assertThat(EnsembleRunner.readStatus(peer, database, true)).isEqualTo(new ReplicaStatus(0, 2, true));

        database.truncateLog(1);
        assertThat(EnsembleRunner.readStatus(peer, database, true)).isEqualTo(new ReplicaStatus(0, 1, true));
        database.close();
    }

    @Test
    void reportsOneStatusForLeaderAndFollowerBeforeTheFirstWriteOfAnEpoch(@TempDir Path directory) throws IOException {
        FileTxnSnapLog log = new FileTxnSnapLog(directory.toFile(), directory.toFile());
        ZKDatabase database = new ZKDatabase(log);
        QuorumPeer peer = new QuorumPeer();
        peer.setTxnFactory(log);
        peer.setCurrentEpoch(2);
        database.loadDataBase();

        database.setlastProcessedZxid(ZxidUtils.makeZxid(1, 7));
        ReplicaStatus follower = EnsembleRunner.readStatus(peer, database, true);
        database.setlastProcessedZxid(ZxidUtils.makeZxid(2, 0));
        ReplicaStatus leader = EnsembleRunner.readStatus(peer, database, true);

        assertThat(follower).isNotNull().isEqualTo(leader);
        database.close();
    }
}
