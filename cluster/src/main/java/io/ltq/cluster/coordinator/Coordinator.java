package io.ltq.cluster.coordinator;

import io.ltq.cluster.ClusterCertificates;
import io.netty.util.NetUtil;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Properties;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.apache.zookeeper.server.DatadirCleanupManager;
import org.apache.zookeeper.server.quorum.Learner;
import org.apache.zookeeper.server.quorum.QuorumPeerConfig;

/** An embedded ZooKeeper server, standalone or a member of an ensemble. Thread-safe. */
public final class Coordinator implements AutoCloseable {
    /** ZooKeeper lets an empty database vote only if this file exists, and deletes it at startup. */
    private static final String BOOTSTRAP_MARKER = "initialize";

    private static final String DATABASE_DIRECTORY = "version-2";
    private static final int RETAINED_SNAPSHOT_COUNT = 3;
    private static final int PURGE_INTERVAL_HOURS = 1;

    private final CoordinatorConfig config;
    private final ZooKeeperRunner runner;
    private final DatadirCleanupManager snapshotPurger;
    private final CompletableFuture<Integer> clientPort = new CompletableFuture<>();
    private final CompletableFuture<Void> termination = new CompletableFuture<>();

    private Coordinator(CoordinatorConfig config, QuorumPeerConfig settings) throws IOException {
        this.config = config;
        this.runner = config.isStandalone() ? new StandaloneRunner() : new EnsembleRunner(config);
        this.snapshotPurger = new DatadirCleanupManager(
                settings.getDataDir(), settings.getDataLogDir(), RETAINED_SNAPSHOT_COUNT, PURGE_INTERVAL_HOURS);
    }

    /**
     * Declares that {@code dataDirectory} belongs to a new ensemble. Without this, a member with an empty directory
     * assumes that it lost its data, and votes only after it has copied that from a leader.
     */
    public static void bootstrap(Path dataDirectory) throws IOException {
        if (hasData(dataDirectory)) {
            throw new IllegalArgumentException(
                    "cannot bootstrap " + dataDirectory + ": it already holds a coordinator's data");
        }
        Files.createDirectories(dataDirectory);
        Files.writeString(dataDirectory.resolve(BOOTSTRAP_MARKER), "");
    }

    /** Returns whether a coordinator has run in {@code dataDirectory}. An ensemble is new if no member has. */
    public static boolean hasData(Path dataDirectory) {
        return Files.exists(dataDirectory.resolve(DATABASE_DIRECTORY));
    }

    /** Returns once the client port is bound. An ensemble member serves clients only after a leader is elected. */
    public static Coordinator start(CoordinatorConfig config) throws IOException {
        for (CoordinatorAddress address : config.ensemble()) {
            ClusterCertificates.requireBeyondLoopback(address.host(), config.certificates());
        }
        ZooKeeperTls.configureProcess(config.certificates());
        // Closing a TLS socket waits one read timeout for the peer, which would delay the election after a silent
        // leader.
        System.setProperty(Learner.LEARNER_CLOSE_SOCKET_ASYNC, "true");
        prepareDataDirectory(config);
        QuorumPeerConfig settings = createSettings(config);
        Coordinator coordinator = new Coordinator(config, settings);
        new Thread(() -> coordinator.runServer(settings), "ltq-coordinator").start();
        try {
            coordinator.clientPort.join();
        } catch (CompletionException e) {
            coordinator.close();
            throw new IOException("cannot start the coordinator at " + config.getAddress() + ": " + e.getMessage(), e);
        }
        coordinator.snapshotPurger.start();
        return coordinator;
    }

    /** Returns this server's address as {@code HOST:PORT}. */
    public String getConnectString() {
        return new CoordinatorAddress(config.getAddress().host(), clientPort.join()).toString();
    }

    /** Returns whether this server is standalone, or leads a majority, or has caught up with such a leader. */
    boolean isServing() {
        return runner.isServing();
    }

    /** Blocks until the server has stopped, and throws if it failed. */
    public void awaitTermination() throws IOException {
        try {
            termination.join();
        } catch (CompletionException e) {
            throw new IOException("the coordinator has stopped: " + e.getMessage(), e);
        }
    }

    @Override
    public void close() {
        runner.close();
        snapshotPurger.shutdown();
        termination.handle((result, failure) -> true).join();
    }

    private void runServer(QuorumPeerConfig settings) {
        try {
            runner.runServer(settings, clientPort::complete);
            termination.complete(null);
        } catch (Throwable e) {
            clientPort.completeExceptionally(e);
            termination.completeExceptionally(e);
        }
    }

    private static void prepareDataDirectory(CoordinatorConfig config) throws IOException {
        // A standalone server has no peer from which it could recover lost data.
        if (config.isStandalone() && !hasData(config.dataDirectory())) {
            bootstrap(config.dataDirectory());
        }
        Files.createDirectories(config.dataDirectory());
        Files.writeString(config.dataDirectory().resolve("myid"), Integer.toString(config.index() + 1));
    }

    private static QuorumPeerConfig createSettings(CoordinatorConfig config) throws IOException {
        Properties properties = new Properties();
        properties.setProperty(
                "dataDir", config.dataDirectory().toAbsolutePath().toString());
        // Followers give up on a silent leader after syncLimit ticks: 1 s instead of the usual 10 s.
        properties.setProperty("tickTime", "200");
        properties.setProperty("syncLimit", "5");
        properties.setProperty("initLimit", "25");
        properties.setProperty("maxSessionTimeout", "30000");
        // All nodes of a local cluster connect from one address.
        properties.setProperty("maxClientCnxns", "0");
        properties.setProperty("maxCnxns", "0");
        properties.setProperty("admin.enableServer", "false");
        properties.setProperty("db.autocreate", "false");
        String portKey = config.certificates() == null ? "clientPort" : "secureClientPort";
        properties.setProperty(portKey, Integer.toString(config.getAddress().clientPort()));
        properties.setProperty(portKey + "Address", config.getAddress().host());
        if (!config.isStandalone()) {
            addEnsembleSettings(config, properties);
        }
        QuorumPeerConfig settings = new QuorumPeerConfig();
        try {
            settings.parseProperties(properties);
        } catch (QuorumPeerConfig.ConfigException e) {
            throw new IllegalArgumentException("invalid ensemble " + config.ensemble() + ": " + e.getMessage(), e);
        }
        return settings;
    }

    private static void addEnsembleSettings(CoordinatorConfig config, Properties properties) {
        properties.setProperty("sslQuorum", Boolean.toString(config.certificates() != null));
        for (int index = 0; index < config.ensemble().size(); index++) {
            CoordinatorAddress address = config.ensemble().get(index);
            String quorumAddress = NetUtil.toSocketAddressString(address.host(), address.getQuorumPort());
            properties.setProperty("server." + (index + 1), quorumAddress + ":" + address.getElectionPort());
        }
    }
}
