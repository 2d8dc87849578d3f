package io.ltq.cluster.membership;

import io.ltq.cluster.membership.view.Heartbeat;
import io.ltq.cluster.membership.view.RouteReport;
import io.ltq.fetch.RouteMonitor;
import io.ltq.fetch.RouteMonitor.Scope;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides whether this node should own no pod because it cannot connect to origins to which another member can. It probes the
 * suspect origins of one {@link Scope} and publishes them in its heartbeat. The members that monitor it probe them too, and publish their success.
 *
 * <p>Invariant: only another member's successful connection counts against this node, so a server that is down causes no
 * handover. See journal/bugs/node-without-route.md. Confined to the membership thread.
 */
final class RouteFailureDetector {
    private static final Logger LOG = LoggerFactory.getLogger(RouteFailureDetector.class);
    private static final long PROBE_INTERVAL_NANOS = Duration.ofSeconds(2).toNanos();

    /**
     * After this many consecutive failed probes with the same verdict of the other members, the node acts on it. They take
     * longer than a verdict can be outdated, and than the arrival bound of the requests that were sent before them.
     */
    private static final int DECISIVE_PROBE_COUNT = 4;

    /** One probe of a list of origins at a time. */
    private final class ProbeSeries {
        private long nextProbeNanos;
        private boolean pending;
        private boolean connected;

        ProbeSeries(long firstProbeNanos) {
            nextProbeNanos = firstProbeNanos;
        }

        void probeIfDue(List<String> origins, long nowNanos, Runnable resultListener) {
            if (pending || nowNanos - nextProbeNanos < 0) {
                return;
            }
            pending = true;
            nextProbeNanos = nowNanos + PROBE_INTERVAL_NANOS;
            origins.stream()
                    .map(monitor::probeOrigin)
                    .reduce(
                            CompletableFuture.completedFuture(false),
                            (first, second) -> first.thenCombine(second, Boolean::logicalOr))
                    .thenAcceptAsync(
                            succeeded -> {
                                pending = false;
                                connected = succeeded;
                                resultListener.run();
                            },
                            thread);
        }
    }

    private final RouteMonitor monitor;
    private final Scope scope;
    private final Executor thread;
    private final RejoinBackoff recoveryBackoff;
    private final Map<Integer, ProbeSeries> peerProbesById = new HashMap<>();
    private ProbeSeries ownProbes;
    private List<String> unreachableOrigins = List.of();

    /** Whether another member can connect to one of {@link #unreachableOrigins}. */
    private boolean reportedByPeer;

    private boolean confirmed;

    /** The failed probes since {@link #confirmed} last changed. */
    private int failedProbeCount;

    private boolean selfUnrouted;

    RouteFailureDetector(RouteMonitor monitor, Scope scope, Executor thread, long nowNanos) {
        this.monitor = monitor;
        this.scope = scope;
        this.thread = thread;
        recoveryBackoff = new RejoinBackoff(nowNanos);
        ownProbes = new ProbeSeries(nowNanos);
    }

    /** Records one read of {@code heartbeats}, by registration id, in a view with {@code memberCount} members. */
    void recordHeartbeats(Map<Integer, Heartbeat> heartbeats, int selfId, int memberCount, long nowNanos) {
        List<String> suspectOrigins = monitor.listSuspectOrigins(scope);
        // The probes of one named origin are no evidence about the next.
        boolean isReplaced =
                scope == Scope.NAMED_ORIGIN && hasUnreachableOrigins() && !unreachableOrigins.equals(suspectOrigins);
        if (suspectOrigins.isEmpty() || isReplaced || memberCount == 1) {
            resetProbes(nowNanos);
        } else {
            updateConfirmation(heartbeats, selfId, memberCount);
            ProbeSeries probes = ownProbes;
            probes.probeIfDue(suspectOrigins, nowNanos, () -> recordOwnProbe(probes, suspectOrigins));
        }
        if (confirmed && failedProbeCount >= DECISIVE_PROBE_COUNT && !selfUnrouted) {
            recoveryBackoff.recordRemoval(nowNanos);
            selfUnrouted = true;
            LOG.warn(
                    "Handing over all pods: another member can connect to {}, but this node cannot",
                    unreachableOrigins);
        } else if (selfUnrouted && unreachableOrigins.isEmpty() && recoveryBackoff.allowsRejoin(nowNanos)) {
            LOG.info("Taking the pods back: this node no longer fails to connect where another member succeeds");
            selfUnrouted = false;
        }
    }

    /** Adds this node's report to {@code reports} unless it is empty. */
    void addReport(Map<Scope, RouteReport> reports) {
        Set<Integer> unroutedIds = peerProbesById.entrySet().stream()
                .filter(entry -> entry.getValue().connected)
                .map(Map.Entry::getKey)
                .collect(Collectors.toSet());
        if (hasUnreachableOrigins() || !unroutedIds.isEmpty()) {
            reports.put(scope, new RouteReport(unreachableOrigins, unroutedIds));
        }
    }

    boolean hasUnreachableOrigins() {
        return !unreachableOrigins.isEmpty();
    }

    /** Only the count of the members that hand over needs them, so a server that is down does not make every node read all. */
    boolean needsAllHeartbeats() {
        return reportedByPeer;
    }

    boolean isSelfUnrouted() {
        return selfUnrouted;
    }

    /** Probes the origins that the members {@code monitoredIds} cannot reach according to {@code heartbeats}. */
    void probeForPeers(Map<Integer, Heartbeat> heartbeats, List<Integer> monitoredIds, int selfId, long nowNanos) {
        peerProbesById.keySet().retainAll(monitoredIds);
        for (int id : monitoredIds) {
            List<String> origins = heartbeats
                    .getOrDefault(id, Heartbeat.INITIAL)
                    .getRouteReport(scope)
                    .unreachableOrigins();
            if (id == selfId || origins.isEmpty()) {
                peerProbesById.remove(id);
            } else {
                peerProbesById
                        .computeIfAbsent(id, key -> new ProbeSeries(nowNanos))
                        .probeIfDue(origins, nowNanos, () -> {});
            }
        }
    }

    /**
     * At most half of the members hand over, so that a server that admits only some addresses cannot drain the cluster. Those
     * that reach no origin have precedence.
     */
    private void updateConfirmation(Map<Integer, Heartbeat> heartbeats, int selfId, int memberCount) {
        Set<Integer> unroutedIds = collectUnroutedIds(heartbeats, scope);
        reportedByPeer = unroutedIds.contains(selfId);
        unroutedIds.addAll(collectUnroutedIds(heartbeats, Scope.ALL_ORIGINS));
        boolean isConfirmed = reportedByPeer && 2 * unroutedIds.size() <= memberCount;
        if (isConfirmed != confirmed) {
            confirmed = isConfirmed;
            failedProbeCount = 0;
        }
    }

    private static Set<Integer> collectUnroutedIds(Map<Integer, Heartbeat> heartbeats, Scope scope) {
        return heartbeats.values().stream()
                .flatMap(heartbeat -> heartbeat.getRouteReport(scope).unroutedIds().stream())
                .collect(Collectors.toCollection(HashSet::new));
    }

    private void recordOwnProbe(ProbeSeries probes, List<String> origins) {
        if (!probes.equals(ownProbes)) {
            return;
        }
        if (!probes.connected) {
            unreachableOrigins = origins;
            failedProbeCount++;
        }
        if (probes.connected || (!confirmed && failedProbeCount >= DECISIVE_PROBE_COUNT)) {
            monitor.clearSuspectOrigins(scope, origins);
            // A new failure may be recorded before the next read of the heartbeats.
            resetProbes(probes.nextProbeNanos);
        }
    }

    /** Delays the next probe, because any response within the interval makes it unnecessary. */
    private void resetProbes(long nowNanos) {
        ownProbes = new ProbeSeries(nowNanos + PROBE_INTERVAL_NANOS);
        unreachableOrigins = List.of();
        reportedByPeer = false;
        confirmed = false;
        failedProbeCount = 0;
    }
}
