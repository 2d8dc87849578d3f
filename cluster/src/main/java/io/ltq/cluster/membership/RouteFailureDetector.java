package io.ltq.cluster.membership;

import io.ltq.cluster.membership.view.Heartbeat;
import io.ltq.fetch.RouteMonitor;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides whether this node should own no pod because it cannot connect to origins to which another member can. It probes its
 * suspect origins and publishes them in its heartbeat. The members that read it probe them too, and publish their success.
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
    private final Executor thread;
    private final RejoinBackoff recoveryBackoff;
    private final Map<Integer, ProbeSeries> peerProbesById = new HashMap<>();
    private ProbeSeries ownProbes;
    private List<String> unreachableOrigins = List.of();
    private boolean confirmed;

    /** The failed probes since {@link #confirmed} last changed. */
    private int failedProbeCount;

    private boolean selfUnrouted;

    RouteFailureDetector(RouteMonitor monitor, Executor thread, long nowNanos) {
        this.monitor = monitor;
        this.thread = thread;
        recoveryBackoff = new RejoinBackoff(nowNanos);
        ownProbes = new ProbeSeries(nowNanos);
    }

    /** Records one read of {@code heartbeats}, by registration id, in a view with {@code memberCount} members. */
    void recordHeartbeats(Map<Integer, Heartbeat> heartbeats, int selfId, int memberCount, long nowNanos) {
        probeForPeers(heartbeats, selfId, nowNanos);
        List<String> suspectOrigins = monitor.listSuspectOrigins();
        if (suspectOrigins.isEmpty() || memberCount == 1) {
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

    List<String> getUnreachableOrigins() {
        return unreachableOrigins;
    }

    /** Returns the registrations for which the last probe connected to one of their unreachable origins. */
    Set<Integer> getUnroutedIds() {
        return peerProbesById.entrySet().stream()
                .filter(entry -> entry.getValue().connected)
                .map(Map.Entry::getKey)
                .collect(Collectors.toSet());
    }

    boolean needsAllHeartbeats() {
        return !unreachableOrigins.isEmpty();
    }

    boolean isSelfUnrouted() {
        return selfUnrouted;
    }

    private void probeForPeers(Map<Integer, Heartbeat> heartbeats, int selfId, long nowNanos) {
        peerProbesById
                .keySet()
                .removeIf(id -> heartbeats
                        .getOrDefault(id, Heartbeat.INITIAL)
                        .unreachableOrigins()
                        .isEmpty());
        heartbeats.forEach((id, heartbeat) -> {
            if (id != selfId && !heartbeat.unreachableOrigins().isEmpty()) {
                peerProbesById
                        .computeIfAbsent(id, key -> new ProbeSeries(nowNanos))
                        .probeIfDue(heartbeat.unreachableOrigins(), nowNanos, () -> {});
            }
        });
    }

    /** At most half of the members hand over, so that a server that admits only some addresses cannot drain the cluster. */
    private void updateConfirmation(Map<Integer, Heartbeat> heartbeats, int selfId, int memberCount) {
        Set<Integer> unroutedIds = heartbeats.values().stream()
                .flatMap(heartbeat -> heartbeat.unroutedIds().stream())
                .collect(Collectors.toSet());
        boolean isConfirmed = unroutedIds.contains(selfId) && 2 * unroutedIds.size() <= memberCount;
        if (isConfirmed != confirmed) {
            confirmed = isConfirmed;
            failedProbeCount = 0;
        }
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
            monitor.clearSuspectOrigins();
            // A new failure may be recorded before the next read of the heartbeats.
            resetProbes(probes.nextProbeNanos);
        }
    }

    /** Delays the next probe, because any response within the interval makes it unnecessary. */
    private void resetProbes(long nowNanos) {
        ownProbes = new ProbeSeries(nowNanos + PROBE_INTERVAL_NANOS);
        unreachableOrigins = List.of();
        confirmed = false;
        failedProbeCount = 0;
    }
}
