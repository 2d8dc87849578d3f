package io.ltq.cluster.coordinator;

import io.ltq.cluster.ClusterCertificates;
import io.ltq.cluster.ClusterTimes;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Collectors;
import org.apache.curator.framework.CuratorFramework;
import org.apache.curator.framework.CuratorFrameworkFactory;
import org.apache.curator.retry.RetryUntilElapsed;
import org.apache.zookeeper.Watcher;
import org.apache.zookeeper.ZooKeeper;
import org.apache.zookeeper.client.ZKClientConfig;
import org.apache.zookeeper.common.ZKConfig;
import org.jspecify.annotations.Nullable;

/**
 * Creates the clients of one coordinator ensemble; the caller closes each. Constructing it sets the TLS mode of all
 * ZooKeeper clients in this process. Thread-safe.
 */
public final class CoordinatorClients {

    /**
     * One reply lists all ledgers, or has all heartbeats. The client's default limit of 1 MB holds 45,000 ledgers, and a
     * larger reply closes its connection. This one holds 11 million, and still rejects a TLS record or an HTTP status line read as a length.
     */
    private static final int MAX_REPLY_BYTES = 256 << 20;

    private final List<CoordinatorAddress> addresses;
    private final @Nullable ClusterCertificates certificates;

    public CoordinatorClients(List<CoordinatorAddress> addresses, @Nullable ClusterCertificates certificates) {
        if (addresses.isEmpty()) {
            throw new IllegalArgumentException("at least one coordinator address is required");
        }
        this.addresses = List.copyOf(addresses);
        this.certificates = certificates;
        ZooKeeperTls.configureProcess(certificates);
    }

    /** Takes the addresses as {@code HOST:PORT[,HOST:PORT...]}. */
    public CoordinatorClients(String connectString, @Nullable ClusterCertificates certificates) {
        this(
                Arrays.stream(connectString.split(","))
                        .map(CoordinatorAddress::parse)
                        .toList(),
                certificates);
    }

    public List<CoordinatorAddress> getAddresses() {
        return addresses;
    }

    public String getConnectString() {
        return addresses.stream().map(CoordinatorAddress::toString).collect(Collectors.joining(","));
    }

    /**
     * Returns null if the coordinator at {@code address} does not answer, or is standalone and so has no status port.
     * Blocks for up to {@link ClusterTimes#SILENCE_TIMEOUT} per connection attempt and read.
     */
    public @Nullable CoordinatorStatus fetchStatus(CoordinatorAddress address) {
        return ReplicaStatusEndpoint.fetchStatus(address, certificates);
    }

    /** Returns a started client, which connects in the background and retries an operation for one session timeout. */
    public CuratorFramework createCurator() {
        int timeoutMs = (int) ClusterTimes.COORDINATOR_TIMEOUT.toMillis();
        CuratorFramework client = CuratorFrameworkFactory.builder()
                .zkClientConfig(createClientConfig())
                .connectString(getConnectString())
                .ensembleTracker(false)
                .sessionTimeoutMs(timeoutMs)
                .connectionTimeoutMs(timeoutMs)
                .retryPolicy(new RetryUntilElapsed(timeoutMs, (int) ClusterTimes.RETRY_INTERVAL.toMillis()))
                .defaultData(new byte[0])
                .build();
        client.start();
        return client;
    }

    /** Returns a client for one session with the coordinator at {@code address}; it connects in the background. */
    public ZooKeeper createSession(CoordinatorAddress address, Watcher watcher) throws IOException {
        return new ZooKeeper(
                address.toString(), (int) ClusterTimes.COORDINATOR_TIMEOUT.toMillis(), watcher, createClientConfig());
    }

    private static ZKClientConfig createClientConfig() {
        ZKClientConfig config = new ZKClientConfig();
        config.setProperty(ZKConfig.JUTE_MAXBUFFER, Integer.toString(MAX_REPLY_BYTES));
        return config;
    }
}
