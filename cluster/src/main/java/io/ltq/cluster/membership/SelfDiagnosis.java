package io.ltq.cluster.membership;

import io.ltq.cluster.membership.view.Heartbeat;
import io.ltq.cluster.membership.view.RouteReport;
import io.ltq.engine.spi.TimeSource;
import io.ltq.fetch.RouteMonitor;
import io.ltq.fetch.RouteMonitor.Scope;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.stream.Stream;

/**
 * Runs the detectors by which a node finds that it should own no pod. Each compares the node with its neighbors, and on a
 * suspicion with all members. Many nodes may have one at once, so they collect the heartbeats over several reads.
 *
 * <p>Confined to the membership thread, except for {@link #hasSlowNetwork}.
 */
final class SelfDiagnosis {
    /** The heartbeats of 600 members are then at most 4 s old, which all detectors tolerate. */
    private static final int MAX_HEARTBEATS_PER_READ = 32;

    private final TimeSource time;
    private final SlowNetworkDetector slowNetwork;
    private final ClockSkewDetector clockSkew;
    private final Map<Integer, Heartbeat> heartbeatsById = new HashMap<>();
    private List<RouteFailureDetector> routeDetectors = List.of();
    private int nextReadIndex;

    SelfDiagnosis(TimeSource time) {
        this.time = time;
        slowNetwork = new SlowNetworkDetector(time.getNanos());
        clockSkew = new ClockSkewDetector(time.getNanos());
    }

    /** {@code thread} must run its tasks on the membership thread. */
    void monitorRoutes(RouteMonitor monitor, Executor thread) {
        routeDetectors = Stream.of(Scope.values())
                .map(scope -> new RouteFailureDetector(monitor, scope, thread, time.getNanos()))
                .toList();
    }

    void recordRenewal(long roundTripNanos) {
        slowNetwork.recordRenewal(roundTripNanos);
    }

    /** Returns the registrations whose heartbeats the next read should include besides those of the predecessors. */
    List<Integer> selectNextIds(SuccessionOrder order) {
        List<Integer> selected = new ArrayList<>();
        if (routeDetectors.stream().anyMatch(RouteFailureDetector::hasUnreachableOrigins)) {
            selected.addAll(order.listSuccessorIds());
        }
        if (needsAllHeartbeats()) {
            List<Integer> ids = order.getIds();
            for (int count = 0; count < Math.min(MAX_HEARTBEATS_PER_READ, ids.size()); count++) {
                nextReadIndex = (nextReadIndex + 1) % ids.size();
                selected.add(ids.get(nextReadIndex));
            }
        }
        return selected;
    }

    /** Records one read of {@code heartbeats}, by registration id. */
    void recordHeartbeats(Map<Integer, Heartbeat> heartbeats, SuccessionOrder order, int selfId) {
        boolean isCollecting = needsAllHeartbeats();
        heartbeatsById.keySet().removeIf(id -> !isCollecting || !order.hasMember(id));
        heartbeatsById.putAll(heartbeats);
        int memberCount = order.getIds().size();
        long nowNanos = time.getNanos();
        slowNetwork.recordHeartbeats(heartbeatsById, selfId, memberCount, nowNanos);
        clockSkew.recordHeartbeats(heartbeatsById, selfId, memberCount, time.getEpochMillis(), nowNanos);
        for (RouteFailureDetector routes : routeDetectors) {
            routes.probeForPeers(heartbeats, order.listPredecessorIds(), selfId, nowNanos);
            routes.recordHeartbeats(heartbeatsById, selfId, memberCount, nowNanos);
        }
    }

    int getRoundTripMillis() {
        return slowNetwork.getRoundTripMillis();
    }

    Map<Scope, RouteReport> createRouteReports() {
        Map<Scope, RouteReport> reports = new EnumMap<>(Scope.class);
        routeDetectors.forEach(routes -> routes.addReport(reports));
        return reports;
    }

    boolean hasSlowNetwork() {
        return slowNetwork.isSelfSlow();
    }

    boolean shouldHandOverPods() {
        return slowNetwork.isSelfSlow()
                || clockSkew.isSelfSkewed()
                || routeDetectors.stream().anyMatch(RouteFailureDetector::isSelfUnrouted);
    }

    private boolean needsAllHeartbeats() {
        return slowNetwork.needsAllHeartbeats()
                || clockSkew.needsAllHeartbeats()
                || routeDetectors.stream().anyMatch(RouteFailureDetector::needsAllHeartbeats);
    }
}
