package io.ltq.cluster.membership;

import io.ltq.cluster.ClusterTimes;
import io.ltq.cluster.Member;
import io.ltq.cluster.membership.view.ClusterView;
import io.ltq.cluster.membership.view.Registration;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/** The members to which this node has no connection, according to repeated reports. Confined to the membership thread. */
final class UnreachablePeers {
    private record ReportSeries(long firstNanos, long lastNanos) {
        boolean hasEnded(long nowNanos) {
            return nowNanos - lastNanos > ClusterTimes.SIGNAL_LIFETIME.toNanos();
        }
    }

    private final Map<Member, ReportSeries> reports = new HashMap<>();

    void recordUnreachable(Member member, long nowNanos) {
        reports.merge(
                member,
                new ReportSeries(nowNanos, nowNanos),
                (earlier, latest) ->
                        earlier.hasEnded(nowNanos) ? latest : new ReportSeries(earlier.firstNanos(), nowNanos));
    }

    /** Returns the registrations that have been reported for at least {@code minDurationNanos}. */
    Set<Integer> collectIds(ClusterView view, long minDurationNanos, long nowNanos) {
        reports.values().removeIf(series -> series.hasEnded(nowNanos));
        if (reports.isEmpty()) {
            return Set.of();
        }
        return view.listRegistrations().stream()
                .filter(registration -> {
                    ReportSeries series = reports.get(registration.member());
                    return series != null && series.lastNanos() - series.firstNanos() >= minDurationNanos;
                })
                .map(Registration::id)
                .collect(Collectors.toSet());
    }
}
