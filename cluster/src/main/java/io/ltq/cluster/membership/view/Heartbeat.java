package io.ltq.cluster.membership.view;

import static java.util.Objects.requireNonNullElse;

import io.ltq.fetch.RouteMonitor.Scope;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * What a member writes to renew its lease.
 *
 * @param layoutVersion the layout under which the lease is granted
 * @param acknowledgedLayoutVersion the member has no request in progress that it checked under an earlier layout only
 * @param unreachableIds the registrations to which the member has had no connection for some time
 * @param late whether the member's last answered renewal took too long to keep a lease without interruption
 * @param roundTripMillis the median duration of the member's recent renewals
 * @param idle whether no server can hold an unread request that the member, or a former owner whom only it remembers, has sent
 * @param epochMillis the member's wall clock, or 0 if unknown
 * @param routeReports the results of the member's connection probes, without the empty ones
 * @param intent null until the member has written a heartbeat
 */
public record Heartbeat(
        int layoutVersion,
        int acknowledgedLayoutVersion,
        Set<Integer> unreachableIds,
        boolean late,
        int roundTripMillis,
        boolean idle,
        long epochMillis,
        Map<Scope, RouteReport> routeReports,
        @Nullable Intent intent) {
    /** The heartbeat of a member that has never held a lease. */
    public static final Heartbeat INITIAL = new Heartbeat(-1, -1, Set.of(), false, 0, false, 0, Map.of(), null);

    /** The coordinators keep the heartbeats of version 0.2.0, which lack {@code routeReports}, across an upgrade. */
    public Heartbeat {
        routeReports = requireNonNullElse(routeReports, Map.of());
    }

    public RouteReport getRouteReport(Scope scope) {
        return routeReports.getOrDefault(scope, RouteReport.EMPTY);
    }

    /** Returns a heartbeat that may replace any later renewal, because it rules out a lease under no layout. */
    public Heartbeat withUnknownLayout() {
        return new Heartbeat(
                Integer.MAX_VALUE,
                acknowledgedLayoutVersion,
                unreachableIds,
                late,
                roundTripMillis,
                idle,
                epochMillis,
                routeReports,
                intent);
    }
}
