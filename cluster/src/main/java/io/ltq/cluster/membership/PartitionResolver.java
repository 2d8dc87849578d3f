package io.ltq.cluster.membership;

import io.ltq.cluster.ClusterTimes;
import io.ltq.cluster.Member;
import io.ltq.cluster.membership.view.ClusterView;
import io.ltq.cluster.membership.view.Heartbeat;
import io.ltq.cluster.membership.view.Registration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Chooses whom to remove when members reach the coordinators but not each other. Members publish the peers they cannot
 * reach in their heartbeats; the member with the most broken connections goes, the newest on a tie. Confined to the
 * membership thread.
 */
final class PartitionResolver {

    private record ReportSeries(long firstNanos, long lastNanos) {}

    private final Map<Member, ReportSeries> reports = new HashMap<>();

    private final long confirmationNanos;

    /** A crashed member must be found silent first: a removal for a partition has to assume a fresh lease. */
    PartitionResolver(long leaseNanos) {
        // Also long enough to reconnect, and for every other affected member to publish its own reports.
        confirmationNanos = Math.max(ClusterTimes.CONNECT_TIMEOUT.toNanos(), 2 * leaseNanos);
    }

    void recordUnreachable(Member member, long nowNanos) {
        expireReports(nowNanos);
        reports.merge(
                member,
                new ReportSeries(nowNanos, nowNanos),
                (earlier, latest) -> new ReportSeries(earlier.firstNanos(), nowNanos));
    }

    Set<Integer> getUnreachableIds(ClusterView view, long nowNanos) {
        expireReports(nowNanos);
        return view.listRegistrations().stream()
                .filter(registration -> reports.containsKey(registration.member()))
                .map(Registration::id)
                .collect(Collectors.toSet());
    }

    /** Returns the registration to remove, once a connection of this node has stayed broken. */
    Optional<Registration> chooseMemberToRemove(
            ClusterView view, Map<Integer, Heartbeat> heartbeats, int timeoutFactor, long nowNanos) {
        expireReports(nowNanos);
        Set<Integer> memberIds = Set.copyOf(view.listRegistrationIds());
        if (view.listRegistrations().stream()
                        .noneMatch(member -> isUnreachableFor(member, timeoutFactor * confirmationNanos))
                || !heartbeats.keySet().equals(memberIds)) {
            return Optional.empty();
        }
        Map<Integer, Set<Integer>> brokenConnections = new HashMap<>();
        heartbeats.forEach((id, heartbeat) -> heartbeat.unreachableIds().stream()
                .filter(memberIds::contains)
                .forEach(peerId -> {
                    brokenConnections
                            .computeIfAbsent(id, key -> new HashSet<>())
                            .add(peerId);
                    brokenConnections
                            .computeIfAbsent(peerId, key -> new HashSet<>())
                            .add(id);
                }));
        return view.listRegistrations().stream()
                .filter(registration -> brokenConnections.containsKey(registration.id()))
                .max(Comparator.comparingInt((Registration registration) -> brokenConnections
                                .getOrDefault(registration.id(), Set.of())
                                .size())
                        .thenComparingInt(Registration::id));
    }

    private boolean isUnreachableFor(Registration registration, long durationNanos) {
        ReportSeries series = reports.get(registration.member());
        return series != null && series.lastNanos() - series.firstNanos() >= durationNanos;
    }

    private void expireReports(long nowNanos) {
        reports.values().removeIf(series -> nowNanos - series.lastNanos() > ClusterTimes.SIGNAL_LIFETIME.toNanos());
    }
}
