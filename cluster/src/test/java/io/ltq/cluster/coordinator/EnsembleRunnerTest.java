package io.ltq.cluster.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import org.apache.zookeeper.server.ZKDatabase;
import org.apache.zookeeper.server.persistence.FileTxnSnapLog;
import org.apache.zookeeper.server.quorum.QuorumPeer;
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
        peer.setCurrentEpoch(1);
        database.loadDataBase();
        database.setlastProcessedZxid(7);
        assertThat(EnsembleRunner.readStatus(peer, database, true)).isEqualTo(new ReplicaStatus(1, 7, true));

        peer.setZabState(QuorumPeer.ZabState.SYNCHRONIZATION);
        assertThat(EnsembleRunner.readStatus(peer, database, true)).isNull();

        peer.setZabState(QuorumPeer.ZabState.ELECTION);
        database.clear();
        assertThat(EnsembleRunner.readStatus(peer, database, true)).isNull();
        assertThat(database.isInitialized()).isFalse();
        database.close();
    }
}
