package io.ltq.system.simulation;

import com.google.common.collect.Range;
import io.ltq.api.Reason;
import io.ltq.cluster.membership.Simulation;
import io.ltq.fetch.SendAuthority;
import io.ltq.system.simulation.os.Host;
import io.ltq.system.simulation.os.Network;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.function.Supplier;

/** Draws faults, which overlap freely within the assumptions of the pod limit. Each ends by itself. */
final class FaultInjector {
    static final int MAX_FAULT_MILLIS = 10_000;

    /** The reasons that a pod without responses explains. */
    static final Set<Reason> SILENCE_REASONS =
            Set.of(Reason.TIMEOUT, Reason.UNREACHABLE, Reason.POD_UNAVAILABLE, Reason.DEADLINE);

    static final Set<Reason> SLOW_ROUTE_REASONS = Set.of(Reason.DEADLINE);

    /** Leaves room in the arrival bound for the latency of a working path. */
    private static final int MAX_DELAY_MILLIS =
            (int) TimeUnit.NANOSECONDS.toMillis(SendAuthority.ARRIVAL_BOUND_NANOS) - 100;

    /** A period in which a node with a lease saw the pods of a server fail or answer slowly, which explains {@code reasons}. */
    record Outage(int serverIndex, Set<Reason> reasons, long startNanos, long endNanos) {}

    final List<String> descriptions = new ArrayList<>();
    final List<Outage> outages = new ArrayList<>();

    /** When each fault of a host other than a pod server lasts, in nanoseconds. */
    final List<Range<Long>> engineFaultTimes = new ArrayList<>();

    private final SimulatedCluster cluster;
    private final Simulation simulation;
    private final Random random;
    private final Map<Host, Long> nextNetworkFaultNanos = new HashMap<>();

    FaultInjector(SimulatedCluster cluster) {
        this.cluster = cluster;
        simulation = cluster.simulation;
        random = simulation.getRandom();
    }

    void injectFault() {
        Host host = cluster.drawElement(cluster.nodeHosts);
        switch (random.nextInt(8)) {
            case 0 -> injectServerFault();
            case 1, 2 -> injectProcessFault(host);
            case 3, 4 -> injectNetworkFault(host);
            default -> {
                injectNetworkFault(host);
                simulation.schedule(simulation.drawDuration(1500), () -> injectProcessFault(host));
            }
        }
    }

    /** Pauses a server, and meanwhile lets a node fail or hand over its pods. */
    void injectOwnerChangeAtPausedServer() {
        PodServer server = cluster.drawElement(cluster.servers);
        Host host = cluster.drawElement(cluster.nodeHosts);
        recordOutage(server, SILENCE_REASONS, pauseServer(server));
        simulation.schedule(simulation.drawDuration(1500), () -> injectProcessFault(host));
    }

    /** A node's route to the pods fails, is replaced by a slow one, and returns. The node may be killed while it has none. */
    void injectRouteChange() {
        Host host = cluster.drawElement(cluster.nodeHosts);
        injectNetworkFault(host, () -> {
            Duration loss = recordFault(
                    "drop and then reroute the packets to pods from",
                    host,
                    simulation.drawDuration(1000).plusSeconds(1));
            Duration delay = drawLongDelay();
            cluster.network.dropPackets(selectPathsToPods(host), loss);
            cluster.network.reroutePackets(selectPathsToPods(host), delay, delay);
            cluster.servers.forEach(server -> recordOutage(server, SLOW_ROUTE_REASONS, delay));
            if (random.nextBoolean()) {
                simulation.schedule(simulation.drawDuration(1000), () -> killNode(host));
            }
            return delay;
        });
    }

    /** Pauses a node whose delay to the pods has grown in steps, so that TCP has adapted instead of giving up. */
    void injectPauseOnSlowRoute() {
        Host host = cluster.drawElement(cluster.nodeHosts);
        injectNetworkFault(host, () -> {
            Duration step = drawLongDelay().dividedBy(2);
            Duration duration = recordFault(
                    "delay in two steps of " + step.toMillis() + " ms the packets to pods from",
                    host,
                    Duration.ofMillis(MAX_FAULT_MILLIS));
            Duration stepInterval = step.multipliedBy(2);
            cluster.network.delayPackets(selectPathsToPods(host), step, duration);
            simulation.schedule(stepInterval, () -> {
                cluster.network.delayPackets(selectPathsToPods(host), step, duration.minus(stepInterval));
                simulation.schedule(simulation.drawDuration(3000), () -> pauseNode(host, beginFault("pause", host)));
            });
            cluster.servers.forEach(server -> recordOutage(server, SLOW_ROUTE_REASONS, duration));
            return duration;
        });
    }

    /** Pauses all nodes for longer than any timeout, just after a server has left requests unanswered. No node can take over. */
    void injectClusterPause() {
        // A second pause would leave no load after the first.
        if (!descriptions.isEmpty()) {
            return;
        }
        PodServer server = cluster.drawElement(cluster.servers);
        Duration hang = recordFault("hang the requests to", server.host, simulation.drawDuration(2000));
        server.hangRequests(hang);
        recordOutage(server, SILENCE_REASONS, hang);
        Duration pause = simulation.drawDuration(MAX_FAULT_MILLIS).plusMillis(MAX_FAULT_MILLIS);
        simulation.schedule(
                hang, () -> cluster.nodeHosts.forEach(host -> pauseNode(host, recordFault("pause", host, pause))));
    }

    private void injectProcessFault(Host host) {
        SimulatedNode node = cluster.getNode(host.getAddress());
        switch (random.nextInt(7)) {
            case 0, 1 -> killNode(host);
            case 2 -> {
                node.shutDown();
                simulation.schedule(beginFault("shut down", host), () -> cluster.restartNode(host));
            }
            case 3 -> {
                int factor = random.nextInt(10, 500);
                node.process.setSlowdownFactor(factor);
                simulation.schedule(
                        beginFault("slow down by a factor of " + factor, host),
                        () -> node.process.setSlowdownFactor(1));
            }
            default -> pauseNode(host, beginFault("pause", host));
        }
    }

    private void killNode(Host host) {
        cluster.getNode(host.getAddress()).process.kill();
        simulation.schedule(beginFault("kill", host), () -> cluster.restartNode(host));
    }

    private void pauseNode(Host host, Duration duration) {
        cluster.getNode(host.getAddress()).process.pauseFor(duration);
    }

    private void injectNetworkFault(Host host) {
        injectNetworkFault(host, () -> random.nextBoolean() ? delayPackets(host) : dropPackets(host));
    }

    /** A host has one at a time, because a retransmission that is also delayed can exceed the arrival bound. */
    private void injectNetworkFault(Host host, Supplier<Duration> faultStarter) {
        if (simulation.getNanos() >= nextNetworkFaultNanos.getOrDefault(host, 0L)) {
            Duration duration = faultStarter.get();
            nextNetworkFaultNanos.put(
                    host, simulation.getNanos() + duration.toNanos() + SendAuthority.ARRIVAL_BOUND_NANOS);
        }
    }

    private Duration delayPackets(Host host) {
        Duration delay = simulation.drawDuration(MAX_DELAY_MILLIS);
        boolean toPodsOnly = random.nextBoolean();
        Duration duration = beginFault(
                "delay by " + delay.toMillis() + " ms the packets " + (toPodsOnly ? "to pods from" : "from"), host);
        cluster.network.delayPackets(
                toPodsOnly ? selectPathsToPods(host) : path -> path.source().equals(host), delay, duration);
        if (toPodsOnly) {
            cluster.servers.forEach(server -> recordOutage(server, SLOW_ROUTE_REASONS, duration));
        }
        return duration;
    }

    private Duration dropPackets(Host host) {
        Host other = random.nextBoolean() ? cluster.coordinatorHost : cluster.drawElement(cluster.nodeHosts);
        return switch (random.nextInt(4)) {
            case 0 ->
                dropPackets("drop the packets to", host, path -> path.target().equals(host));
            case 1 ->
                dropPackets(
                        "drop the packets to " + other.getAddress() + " from",
                        host,
                        new Network.Path(host, other)::equals);
            default -> isolateHost(host);
        };
    }

    private Duration isolateHost(Host host) {
        return dropPackets(
                "isolate",
                host,
                path -> path.source().equals(host) || path.target().equals(host));
    }

    private Duration dropPackets(String description, Host host, Predicate<Network.Path> paths) {
        Duration duration = beginFault(description, host);
        cluster.network.dropPackets(paths, duration);
        return duration;
    }

    private void injectServerFault() {
        PodServer server = cluster.drawElement(cluster.servers);
        Duration duration;
        switch (random.nextInt(4)) {
            case 0 -> {
                duration = beginFault("kill", server.host);
                server.getProcess().kill();
                simulation.schedule(duration, server::restartProcess);
            }
            case 1 -> duration = isolateHost(server.host);
            default -> duration = pauseServer(server);
        }
        recordOutage(server, SILENCE_REASONS, duration);
    }

    private Duration pauseServer(PodServer server) {
        Duration duration = beginFault("pause", server.host);
        server.getProcess().pauseFor(duration);
        return duration;
    }

    private void recordOutage(PodServer server, Set<Reason> reasons, Duration duration) {
        outages.add(new Outage(
                cluster.servers.indexOf(server),
                reasons,
                simulation.getNanos(),
                simulation.getNanos() + duration.toNanos()));
    }

    private Predicate<Network.Path> selectPathsToPods(Host source) {
        return path -> path.source().equals(source)
                && cluster.servers.stream().anyMatch(server -> server.host.equals(path.target()));
    }

    private Duration drawLongDelay() {
        return Duration.ofMillis(MAX_DELAY_MILLIS).minus(simulation.drawDuration(500));
    }

    /** Records a fault and draws its duration. */
    private Duration beginFault(String description, Host host) {
        return recordFault(description, host, simulation.drawDuration(MAX_FAULT_MILLIS));
    }

    private Duration recordFault(String description, Host host, Duration duration) {
        if (cluster.servers.stream().noneMatch(server -> server.host.equals(host))) {
            engineFaultTimes.add(Range.closed(simulation.getNanos(), simulation.getNanos() + duration.toNanos()));
        }
        descriptions.add("at %d ms for %d ms: %s %s"
                .formatted(
                        TimeUnit.NANOSECONDS.toMillis(simulation.getNanos()),
                        duration.toMillis(),
                        description,
                        host.getAddress()));
        return duration;
    }
}
