package io.ltq.system.simulation;

import io.ltq.api.Reason;
import io.ltq.cluster.membership.Simulation;
import io.ltq.fetch.SendAuthority;
import io.ltq.system.simulation.os.Host;
import io.ltq.system.simulation.os.Network;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;

/** Draws faults, which overlap freely within the assumptions of the pod limit. Each ends by itself. */
final class FaultInjector {
    static final int MAX_FAULT_MILLIS = 10_000;

    /** Leaves room in the arrival bound for the latency of a working path. */
    private static final int MAX_DELAY_MILLIS =
            (int) TimeUnit.NANOSECONDS.toMillis(SendAuthority.ARRIVAL_BOUND_NANOS) - 100;

    /** A period in which a node with a lease saw the pods of a server fail or answer slowly, which explains {@code reasons}. */
    record Outage(int serverIndex, Set<Reason> reasons, long startNanos, long endNanos) {}

    final List<String> descriptions = new ArrayList<>();
    final List<Outage> outages = new ArrayList<>();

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
        recordOutage(server, EnumSet.allOf(Reason.class), pauseServer(server));
        simulation.schedule(simulation.drawDuration(1500), () -> injectProcessFault(host));
    }

    private void injectProcessFault(Host host) {
        SimulatedNode node = cluster.getNode(host.getAddress());
        switch (random.nextInt(7)) {
            case 0, 1 -> {
                node.process.kill();
                simulation.schedule(beginFault("kill", host), () -> cluster.restartNode(host));
            }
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
            default -> node.process.pauseFor(beginFault("pause", host));
        }
    }

    /** A host has one at a time, because a retransmission that is also delayed can exceed the arrival bound. */
    private void injectNetworkFault(Host host) {
        if (simulation.getNanos() >= nextNetworkFaultNanos.getOrDefault(host, 0L)) {
            Duration duration = random.nextBoolean() ? delayPackets(host) : dropPackets(host);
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
                path -> path.source().equals(host) && (!toPodsOnly || isPodHost(path.target())), delay, duration);
        if (toPodsOnly) {
            cluster.servers.forEach(server -> recordOutage(server, EnumSet.of(Reason.DEADLINE), duration));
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
        recordOutage(server, EnumSet.allOf(Reason.class), duration);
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

    private boolean isPodHost(Host host) {
        return cluster.servers.stream().anyMatch(server -> server.host.equals(host));
    }

    /** Records a fault and draws its duration. */
    private Duration beginFault(String description, Host host) {
        Duration duration = simulation.drawDuration(MAX_FAULT_MILLIS);
        descriptions.add("at %d ms for %d ms: %s %s"
                .formatted(
                        TimeUnit.NANOSECONDS.toMillis(simulation.getNanos()),
                        duration.toMillis(),
                        description,
                        host.getAddress()));
        return duration;
    }
}
