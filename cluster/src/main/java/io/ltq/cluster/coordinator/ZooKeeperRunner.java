package io.ltq.cluster.coordinator;

import java.io.IOException;
import java.util.function.IntConsumer;
import org.apache.zookeeper.server.admin.AdminServer.AdminServerException;
import org.apache.zookeeper.server.quorum.QuorumPeerConfig;

/** One of the two ways to run a ZooKeeper server. */
interface ZooKeeperRunner {
    /** Blocks until the server stops. {@code startListener} receives the client port once that is bound. */
    void runServer(QuorumPeerConfig settings, IntConsumer startListener)
            throws IOException, InterruptedException, AdminServerException;

    /** Returns whether the server, which has started, accepts clients. */
    boolean isServing();

    void close();
}
