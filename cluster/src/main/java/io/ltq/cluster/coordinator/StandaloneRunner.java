package io.ltq.cluster.coordinator;

import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntConsumer;
import org.apache.zookeeper.server.ServerCnxnFactory;
import org.apache.zookeeper.server.ZooKeeperServer;
import org.apache.zookeeper.server.quorum.QuorumPeerConfig;

/** Runs a server without replicas. {@code ZooKeeperServerMain} would do, but cannot use a {@link SyncingSnapshotLog}. */
final class StandaloneRunner implements ZooKeeperRunner {
    private final CompletableFuture<Void> stopRequest = new CompletableFuture<>();

    @Override
    public void runServer(QuorumPeerConfig settings, IntConsumer startListener)
            throws IOException, InterruptedException {
        boolean secure = settings.getSecureClientPortAddress() != null;
        SyncingSnapshotLog log =
                new SyncingSnapshotLog(settings.getDataDir().toPath(), stopRequest::completeExceptionally);
        ServerCnxnFactory connections = ServerCnxnFactory.createFactory();
        try {
            connections.configure(
                    secure ? settings.getSecureClientPortAddress() : settings.getClientPortAddress(),
                    settings.getMaxClientCnxns(),
                    settings.getClientPortListenBacklog(),
                    secure);
            connections.startup(createServer(settings, log));
            startListener.accept(connections.getLocalPort());
            stopRequest.join();
        } finally {
            connections.shutdown();
            log.close();
        }
    }

    private ZooKeeperServer createServer(QuorumPeerConfig settings, SyncingSnapshotLog log) {
        ZooKeeperServer server = new ZooKeeperServer(log, settings.getTickTime(), settings.getInitialConfig()) {
            @Override
            protected void setState(State newState) {
                super.setState(newState);
                if (newState == State.ERROR) {
                    stopRequest.completeExceptionally(new IOException("a thread of the ZooKeeper server has failed"));
                }
            }
        };
        server.setMaxSessionTimeout(settings.getMaxSessionTimeout());
        return server;
    }

    @Override
    public boolean isServing() {
        return true;
    }

    @Override
    public void close() {
        stopRequest.complete(null);
    }
}
