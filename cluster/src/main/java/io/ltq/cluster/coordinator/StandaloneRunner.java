package io.ltq.cluster.coordinator;

import java.io.IOException;
import java.util.function.IntConsumer;
import org.apache.zookeeper.server.ServerConfig;
import org.apache.zookeeper.server.ZooKeeperServerMain;
import org.apache.zookeeper.server.admin.AdminServer.AdminServerException;
import org.apache.zookeeper.server.quorum.QuorumPeerConfig;

/** Runs a server without replicas. */
final class StandaloneRunner extends ZooKeeperServerMain implements ZooKeeperRunner {
    private IntConsumer startListener = port -> {};

    @Override
    public void runServer(QuorumPeerConfig settings, IntConsumer startListener)
            throws IOException, AdminServerException {
        this.startListener = startListener;
        ServerConfig serverSettings = new ServerConfig();
        serverSettings.readFrom(settings);
        runFromConfig(serverSettings);
    }

    @Override
    protected void serverStarted() {
        startListener.accept(Math.max(getClientPort(), getSecureClientPort()));
    }
}
