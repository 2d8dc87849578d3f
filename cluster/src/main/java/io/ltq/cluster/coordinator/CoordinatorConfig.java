package io.ltq.cluster.coordinator;

import io.ltq.cluster.ClusterCertificates;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The settings of one coordinator.
 *
 * @param ensemble all coordinators, in the same order on each; a single address makes a standalone server
 * @param index the position of this coordinator in {@code ensemble}
 * @param certificates null for plain text, which is allowed on loopback only
 * @param trustDataDirectory whether to vote without first comparing the transaction log with the other members'
 * @param zone the availability zone, which an ensemble member reports in its {@link CoordinatorStatus}
 */
public record CoordinatorConfig(
        Path dataDirectory,
        List<CoordinatorAddress> ensemble,
        int index,
        @Nullable ClusterCertificates certificates,
        boolean trustDataDirectory,
        @Nullable String zone) {
    public CoordinatorConfig {
        ensemble = List.copyOf(ensemble);
        if (ensemble.size() % 2 == 0) {
            throw new IllegalArgumentException("ensemble must have an odd number of members, got " + ensemble);
        }
        if (index < 0 || index >= ensemble.size()) {
            throw new IllegalArgumentException("index must be in [0, " + (ensemble.size() - 1) + "], got " + index);
        }
    }

    /** Returns the settings of a standalone server on loopback; {@code clientPort} 0 picks a free port. */
    public static CoordinatorConfig createStandalone(Path dataDirectory, int clientPort) {
        return new CoordinatorConfig(
                dataDirectory, List.of(new CoordinatorAddress("127.0.0.1", clientPort)), 0, null, false, null);
    }

    CoordinatorAddress getAddress() {
        return ensemble.get(index);
    }

    boolean isStandalone() {
        return ensemble.size() == 1;
    }
}
