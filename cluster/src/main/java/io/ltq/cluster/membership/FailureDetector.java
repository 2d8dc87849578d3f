package io.ltq.cluster.membership;

import io.ltq.cluster.membership.ClusterStore.StoredHeartbeat;
import io.ltq.cluster.membership.view.ClusterView;
import io.ltq.cluster.membership.view.Heartbeat;
import io.ltq.cluster.membership.view.MemberState;
import io.ltq.cluster.membership.view.Registration;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Finds members that have stopped renewing their lease. Confined to the membership thread.
 *
 * <p>Silence is measured on a clock that advances only while the coordinators answer this node's own writes. An
 * election, a slow disk or a pause of this node therefore makes no member look silent.
 *
 * <p>Timeouts grow with the number of {@linkplain FailureGroups failures}, recent or suspected. Many failures at once more
 * likely mean overload than crashes, and each removal would add to that load. See journal/removal-damping.md.
 */
final class FailureDetector {
    /** A removal before the lease expires is safe, because the view records the rest of the lease. */
    private static final int UNREACHABLE_RENEWAL_COUNT = 3;

    static final int MAX_TIMEOUT_FACTOR = 8;

    /** A member's last heartbeat, which was written at least {@code durationNanos} ago. */
    record Silence(StoredHeartbeat lastHeartbeat, long durationNanos) {}

    /** A heartbeat and the times at which this node first read it. */
    private record Observation(StoredHeartbeat stored, long atNanos, long atAvailableNanos, boolean renewed) {}

    private final MembershipConfig config;
    private final Map<Integer, Observation> observations = new HashMap<>();
    private final RecentEvents removals = new RecentEvents(Duration.ofSeconds(30));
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

    void recordHeartbeats(IntPredicate isMember, Map<Integer, StoredHeartbeat> heartbeats, long nowNanos) {
        heartbeats.forEach((id, stored) -> {
            Observation previous = observations.get(id);
            if (previous == null || stored.version() > previous.stored().version()) {
                observations.put(id, new Observation(stored, nowNanos, availableNanos, previous != null));
            }
        });
        observations.keySet().removeIf(id -> !heartbeats.containsKey(id) || !isMember.test(id));
    }

    /** Counts the failures among the members of {@code previous} that {@code next} lacks although they had not drained. */
    void recordViewChange(ClusterView previous, ClusterView next, long nowNanos) {
        Set<Integer> nextIds = Set.copyOf(next.listRegistrationIds());
        List<Registration> removed = previous.listRegistrations().stream()
                .filter(member -> !nextIds.contains(member.id()))
                .toList();
        FailureGroups.groupFailures(previous, removed).stream()
                .filter(group -> group.stream().anyMatch(member -> member.state() != MemberState.DRAINED))
                .forEach(group -> removals.recordEvent(nowNanos));
    }

    /** Returns the registrations in the last read. */
    Set<Integer> getReadIds() {
        return observations.keySet();
    }

    /** Returns a new map of the heartbeats of the last read, by registration id. */
    Map<Integer, Heartbeat> getCurrentHeartbeats() {
        Map<Integer, Heartbeat> heartbeats = new HashMap<>();
        observations.forEach(
                (id, observation) -> heartbeats.put(id, observation.stored().heartbeat()));
        return heartbeats;
    }

    /** Returns whether this node has seen the member renew its lease. */
    boolean hasRenewed(int id) {
        Observation observation = observations.get(id);
        return observation != null && observation.renewed();
    }

    /** Returns whether the member is in the last read and has missed enough renewals for a removal if it is unreachable. */
    boolean isOverdue(int id) {
        Observation observation = observations.get(id);
        return observation != null && availableNanos - observation.atAvailableNanos() >= getUnreachableTimeoutNanos();
    }

    boolean isRenewing(int id) {
        return hasRenewed(id) && !isOverdue(id);
    }

    /** Returns the members that are not known to renew. A new supervisor thus waits until it knows a failure's extent. */
    List<List<Registration>> groupSuspectedMembers(ClusterView view) {
        return FailureGroups.groupFailures(
                view,
                view.listRegistrations().stream()
                        .filter(member -> !isRenewing(member.id()))
                        .toList());
    }

    /** Returns the factor for all timeouts that lead to a removal: 1 for the first failure in a stable cluster. */
    int computeTimeoutFactor(ClusterView view, long nowNanos) {
        return Math.min(
                MAX_TIMEOUT_FACTOR,
                removals.countEvents(nowNanos)
                        + Math.max(1, groupSuspectedMembers(view).size()));
    }

    /**
     * Returns the member's silence if it justifies a removal. A few missed renewals suffice for a member that is also
     * {@code unreachable}. After an outage the timeout doubles, because members reconnect at different times.
     */
    @Nullable
    Silence findSilence(int id, boolean unreachable, int timeoutFactor, long nowNanos) {
        Observation observation = observations.get(id);
        if (observation == null) {
            return null;
        }
        long timeoutNanos = unreachable
                ? getUnreachableTimeoutNanos()
                : config.removalTimeout().toNanos() * (observation.atAvailableNanos() < outageRecoveryNanos ? 2 : 1);
        return availableNanos - observation.atAvailableNanos() >= timeoutNanos * timeoutFactor
                ? new Silence(observation.stored(), nowNanos - observation.atNanos())
                : null;
    }

    private long getUnreachableTimeoutNanos() {
        return UNREACHABLE_RENEWAL_COUNT * config.getRenewalInterval().toNanos();
    }
}
