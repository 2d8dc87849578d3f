package io.ltq.cli.cluster;

import io.ltq.cluster.LoopbackPorts;
import io.ltq.cluster.coordinator.CoordinatorAddress;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The ports, files and zones of a cluster on this machine: ten ports for each node, then twenty for the coordinators.
 *
 * @param zoneCount null if the processes have no zones
 */
public record ClusterLayout(
        Path directory,
        int nodeCount,
        int coordinatorCount,
        int basePort,
        @Nullable Integer zoneCount) {
    static final String DESCRIPTION_FILE = "cluster.json";
    static final String OPERATOR_TOKEN_FILE = "operator-token";

    private static final int PORTS_PER_NODE = 10;
    private static final int COORDINATOR_PORT_COUNT = 20;

    public ClusterLayout {
        if (nodeCount < 1 || nodeCount > 1_000) {
            throw new IllegalArgumentException("--nodes must be in [1, 1000], got " + nodeCount);
        }
        int maxBasePort = 65_536 - countPorts(nodeCount);
        if (basePort < 1 || basePort > maxBasePort) {
            throw new IllegalArgumentException("--base-port must be in [1, " + maxBasePort + "], got " + basePort);
        }
        if (zoneCount != null && (zoneCount < 1 || zoneCount > nodeCount)) {
            throw new IllegalArgumentException(
                    "--zones must be in [1, " + nodeCount + "], the number of nodes, got " + zoneCount);
        }
        directory = directory.toAbsolutePath().normalize();
    }

    /** Creates a layout without zones. */
    public ClusterLayout(Path directory, int nodeCount, int coordinatorCount, int basePort) {
        this(directory, nodeCount, coordinatorCount, basePort, null);
    }

    /** Finds unused ports below the range from which the kernel assigns outgoing connections. */
    public static int findFreeBasePort(int nodeCount) {
        return new Random()
                .ints(100, 26_000, 32_000)
                .filter(first -> LoopbackPorts.isRangeFree(first, countPorts(nodeCount)))
                .findFirst()
                .orElseThrow(() ->
                        new IllegalStateException("found no " + countPorts(nodeCount) + " consecutive free ports"));
    }

    /** Returns the zone of the node or coordinator with {@code index}. */
    @Nullable
    String getZone(int index) {
        return zoneCount == null ? null : "zone-" + index % zoneCount;
    }

    int getNodePort(int index) {
        return basePort + PORTS_PER_NODE * index;
    }

    List<String> listCoordinatorAddresses() {
        return IntStream.range(0, coordinatorCount)
                .mapToObj(index -> "127.0.0.1:" + (getNodePort(nodeCount) + CoordinatorAddress.PORT_COUNT * index))
                .toList();
    }

    /** Without this check, another cluster on the same ports would answer this one's readiness probes. */
    void requireFreePorts() {
        for (int port = basePort;
                port < getNodePort(nodeCount) + CoordinatorAddress.PORT_COUNT * coordinatorCount;
                port++) {
            if (!LoopbackPorts.isPortFree(port)) {
                throw new IllegalStateException("port " + port + " is in use; choose another --base-port");
            }
        }
    }

    private static int countPorts(int nodeCount) {
        return PORTS_PER_NODE * nodeCount + COORDINATOR_PORT_COUNT;
    }
}
