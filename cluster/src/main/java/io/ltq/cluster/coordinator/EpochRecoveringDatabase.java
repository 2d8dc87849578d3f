package io.ltq.cluster.coordinator;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.apache.zookeeper.server.ZKDatabase;
import org.apache.zookeeper.server.quorum.QuorumPeer;
import org.apache.zookeeper.server.util.ZxidUtils;

/**
 * A member's database that, once loaded, raises the member's current epoch to that of its last transaction.
 *
 * <p>A member that catches up stores the leader's transactions before it records their epoch, and ZooKeeper refuses a
 * directory that a crash has left in between. The current epoch asserts that the member has the history with which that
 * epoch began. Transactions are stored in order, so any transaction of the epoch proves that.
 */
final class EpochRecoveringDatabase extends ZKDatabase {
    private final QuorumPeer peer;

    EpochRecoveringDatabase(QuorumPeer peer) {
        super(peer.getTxnFactory());
        this.peer = peer;
    }

    @Override
    public long loadDataBase() throws IOException {
        long zxid = super.loadDataBase();
        long lastTransactionEpoch = ZxidUtils.getEpochFromZxid(getDataTreeLastProcessedZxid());
        // Without this file, ZooKeeper itself chooses the last transaction's epoch.
        Path epochFile = peer.getTxnFactory().getSnapDir().toPath().resolve(QuorumPeer.CURRENT_EPOCH_FILENAME);
        if (Files.exists(epochFile) && peer.getCurrentEpoch() < lastTransactionEpoch) {
            peer.setCurrentEpoch(lastTransactionEpoch);
        }
        return zxid;
    }
}
