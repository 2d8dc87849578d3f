package io.ltq.cluster.coordinator;

import org.jspecify.annotations.Nullable;

/**
 * What a member of an ensemble reports on its status port.
 *
 * @param zone null if the coordinator has no {@code --zone}
 */
public record CoordinatorStatus(
        ReplicaStatus replica, @Nullable String zone) {}
