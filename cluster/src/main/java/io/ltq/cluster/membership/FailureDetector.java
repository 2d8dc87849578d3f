package io.ltq.cluster.membership;

import io.ltq.cluster.membership.ClusterStore.StoredHeartbeat;
import io.ltq.cluster.membership.view.ClusterView;
import io.ltq.cluster.membership.view.Heartbeat;
import io.ltq.cluster.membership.view.MemberState;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Finds members that have stopped renewing their lease. Confined to the membership thread.
 *
 * <p>Silence is measured on a clock that advances only while the coordinators answer this node's own writes. An
 * election, a slow disk or a pause of this node therefore makes no member look silent.
 *
 * <p>Timeouts grow with the number of members that have failed recently or are silent now. Many failures at once more
 * likely mean overload than crashes, and each removal would add to that load. See journal/removal-damping.md.
 */
final class FailureDetector {
    /** A removal before the lease expires is safe, because the view records the rest of the lease. */
    private static final int UNREACHABLE_RENEWAL_COUNT = 3;

    private static final int MAX_TIMEOUT_FACTOR = 8;

    /** A member's last heartbeat, which was written at least {@code durationNanos} ago. */
    record Silence(StoredHeartbeat lastHeartbeat, long durationNanos) {}

    /** A heartbeat and the times at which this node first read it. */
    private record Observation(StoredHeartbeat stored, long atNanos, long atAvailableNanos, boolean renewed) {}

    private final MembershipConfig config;
    private final Map<Integer, Observation> observations = new HashMap<>();
    private final RecentEvents removals = new RecentEvents(Duration.ofSeconds(30));
    private Set<Integer> lastReadIds = Set.of();
    private long availableNanos;
    private long lastResponseNanos;

    /** A heartbeat first read before this available time may have been written before the last outage. */
    private long outageRecoveryNanos;

    FailureDetector(MembershipConfig config, long nowNanos) {
        this.config = config;
        this.lastResponseNanos = nowNanos;
    }

    /** Records that a quorum of coordinators accepted or rejected a write of this node. */
    void recordQuorumResponse(long nowNanos) {
        long gapNanos = nowNanos - lastResponseNanos;
        lastResponseNanos = nowNanos;
        availableNanos += Math.min(gapNanos, 2 * config.getRenewalInterval().toNanos());
        if (gapNanos > config.lease().toNanos()) {
            outageRecoveryNanos = availableNanos + config.removalTimeout().toNanos();
        }
    }

    void recordHeartbeats(ClusterView view, Map<Integer, StoredHeartbeat> heartbeats, long nowNanos) {
        heartbeats.forEach((id, stored) -> {
            Observation previous = observations.get(id);
            if (previous == null || stored.version() > previous.stored().version()) {
                observations.put(id, new Observation(stored, nowNanos, availableNanos, previous != null));
            }
        });
        observations.keySet().retainAll(Set.copyOf(view.listRegistrationIds()));
        lastReadIds = heartbeats.keySet();
    }

    /** Counts the members of {@code previous} that {@code next} lacks although they had not drained. */
    void recordViewChange(ClusterView previous, ClusterView next, long nowNanos) {
        Set<Integer> nextIds = Set.copyOf(next.listRegistrationIds());
        previous.listRegistrations().stream()
                .filter(member -> member.state() != MemberState.DRAINED && !nextIds.contains(member.id()))
                .forEach(member -> removals.recordEvent(nowNanos));
    }

    /** Returns the heartbeats of the last read, by registration id. */
    Map<Integer, Heartbeat> getCurrentHeartbeats() {
        return observations.entrySet().stream()
                .filter(entry -> lastReadIds.contains(entry.getKey()))
                .collect(Collectors.toMap(
                        Map.Entry::getKey, entry -> entry.getValue().stored().heartbeat()));
    }

    /** Returns whether this node has seen the member renew its lease. */
    boolean hasRenewed(int id) {
        Observation observation = observations.get(id);
        return observation != null && observation.renewed();
    }

    /** Returns whether some member in the last read would be removed if it were unreachable. */
    boolean hasOverdueMember() {
        return countOverdueMembers() > 0;
    }

    /** Returns the factor for all timeouts that lead to a removal: 1 for the first failure in a stable cluster. */
    int getTimeoutFactor(long nowNanos) {
        return Math.min(MAX_TIMEOUT_FACTOR, removals.countEvents(nowNanos) + Math.max(1, countOverdueMembers()));
    }

    /**
     * Returns the member's silence if it justifies a removal. A few missed renewals suffice for a member that is also
     * {@code unreachable}. After an outage the timeout doubles, because members reconnect at different times.
     */
    @Nullable
    Silence findSilence(int id, boolean unreachable, long nowNanos) {
        Observation observation = observations.get(id);
        if (observation == null || !lastReadIds.contains(id)) {
            return null;
        }
        long timeoutNanos = unreachable
                ? getUnreachableTimeoutNanos()
                : config.removalTimeout().toNanos() * (observation.atAvailableNanos() < outageRecoveryNanos ? 2 : 1);
        return availableNanos - observation.atAvailableNanos() >= timeoutNanos * getTimeoutFactor(nowNanos)
                ? new Silence(observation.stored(), nowNanos - observation.atNanos())
                : null;
    }

    private int countOverdueMembers() {
        return (int) observations.entrySet().stream()
                .filter(entry -> lastReadIds.contains(entry.getKey())
                        && availableNanos - entry.getValue().atAvailableNanos() >= getUnreachableTimeoutNanos())
                .count();
    }

    private long getUnreachableTimeoutNanos() {
        return UNREACHABLE_RENEWAL_COUNT * config.getRenewalInterval().toNanos();
    }
}
