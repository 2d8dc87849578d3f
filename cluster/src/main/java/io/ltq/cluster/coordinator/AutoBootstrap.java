package io.ltq.cluster.coordinator;

import io.ltq.cluster.ClusterCertificates;
import io.ltq.cluster.ClusterTimes;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides without an operator whether an empty data directory belongs to a new ensemble or replaces a lost one.
 *
 * <p>Invariant: it bootstraps only after every other member has reported that it never had a leader, so there is no
 * committed write to lose. A majority would not do: two lost disks would then outvote the only copy.
 */
final class AutoBootstrap {
    private static final Logger LOG = LoggerFactory.getLogger(AutoBootstrap.class);
    private static final ReplicaStatus EMPTY_STATUS = new ReplicaStatus(0, -1, false);

    private AutoBootstrap() {}

    /** Precedes {@link Coordinator#start}. With an empty directory, blocks until a member has data or all have answered. */
    static void bootstrapIfNew(CoordinatorConfig config) throws IOException, InterruptedException {
        if (config.isStandalone() || Coordinator.hasData(config.dataDirectory())) {
            return;
        }
        ClusterCertificates.requireBeyondLoopback(config.getAddress().host(), config.certificates());
        LOG.info(
                "{} is empty; asking the other coordinators of {} whether the ensemble is new",
                config.dataDirectory(),
                config.ensemble());
        try (ReplicaStatusEndpoint endpoint = new ReplicaStatusEndpoint(config)) {
            endpoint.startServing(() -> EMPTY_STATUS);
            while (true) {
                List<@Nullable CoordinatorStatus> statuses = fetchOtherStatuses(config);
                if (statuses.stream()
                        .anyMatch(status -> status != null && status.replica().epoch() > 0)) {
                    LOG.info("The ensemble has data, which this coordinator copies before it votes");
                    return;
                }
                if (!statuses.contains(null)) {
                    LOG.info("No coordinator has data; starting a new ensemble");
                    Coordinator.bootstrap(config.dataDirectory());
                    return;
                }
                Thread.sleep(ClusterTimes.RETRY_INTERVAL.toMillis());
            }
        }
    }

    private static List<@Nullable CoordinatorStatus> fetchOtherStatuses(CoordinatorConfig config) {
        List<@Nullable CoordinatorStatus> statuses = new ArrayList<>();
        for (int index = 0; index < config.ensemble().size(); index++) {
            if (index != config.index()) {
                statuses.add(ReplicaStatusEndpoint.fetchStatus(config.ensemble().get(index), config.certificates()));
            }
        }
        return statuses;
    }
}
