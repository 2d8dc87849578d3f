package io.ltq.cluster.log;

import io.ltq.cluster.ClusterCertificates;
import io.ltq.cluster.log.bookie.BookieConfig;
import io.ltq.cluster.log.metadata.LedgerCatalog;
import java.nio.file.Path;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * The settings of one node's query log and bookie.
 *
 * @param nodeId identifies the node across restarts
 * @param incarnation differs for every start of the node
 * @param host the address on which the bookie listens and at which other nodes reach it
 * @param firstPort the first of {@link #PORT_COUNT} consecutive ports, of which the bookie uses one at a time
 * @param copyCount the number of bookies that store each record; below 3 only for a cluster of that many nodes
 * @param retention the minimum time for which a log stays readable after its writer closed it or crashed
 * @param certificates required unless {@code host} is a loopback address
 */
public record LogStoreConfig(
        String nodeId,
        long incarnation,
        String host,
        int firstPort,
        Path directory,
        int copyCount,
        Duration retention,
        @Nullable ClusterCertificates certificates) {
    public static final int PORT_COUNT = BookieConfig.PORT_COUNT;
    public static final int DEFAULT_COPY_COUNT = 3;
    public static final Duration DEFAULT_RETENTION = Duration.ofMinutes(5);
    private static final int MAX_FIRST_PORT = 65_536 - PORT_COUNT;

    public LogStoreConfig {
        if (firstPort < 1 || firstPort > MAX_FIRST_PORT) {
            throw new IllegalArgumentException("firstPort must be in [1, " + MAX_FIRST_PORT + "], got " + firstPort);
        }
        if (copyCount < 1 || copyCount > DEFAULT_COPY_COUNT) {
            throw new IllegalArgumentException("copyCount must be in [1, 3], got " + copyCount);
        }
        // The cluster clock, which dates results, advances once per poll.
        if (retention.compareTo(LedgerCatalog.POLL_INTERVAL) < 0) {
            throw new IllegalArgumentException("retention must be at least " + LedgerCatalog.POLL_INTERVAL.toSeconds()
                    + " s, got " + retention.toMillis() + " ms");
        }
    }
}
