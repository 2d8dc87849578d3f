package io.ltq.system.simulation;

import io.ltq.cluster.membership.SimulatedCoordinator;
import io.ltq.cluster.membership.Simulation;
import io.ltq.fetch.DemandThresholds;
import io.ltq.fetch.FetchPolicy;
import io.ltq.server.InMemoryLogStore;
import io.ltq.system.simulation.os.Host;
import io.ltq.system.simulation.os.Network;
import io.ltq.system.simulation.os.SimulatedProcess;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.IntSupplier;
import java.util.stream.IntStream;

/** Nodes, their coordinator and log store, and pod servers, on one thread and one simulated clock. No real socket is opened. */
final class SimulatedCluster {
    /** What a node does not use by default. */
    enum Feature {
        DIRECT_ORIGINS
    }

    final Simulation simulation;
    final DemandThresholds thresholds;
    final Network network;
    final SimulatedCoordinator coordinator;
    final Host coordinatorHost;
    final Host logHost;
    final List<Host> nodeHosts;
    final List<PodServer> servers = new ArrayList<>();

    final Map<String, InMemoryLogStore.StoredLog> logsById = new HashMap<>();

    /** Applies to the nodes that start afterwards. */
    Set<Feature> features = Set.of();

    private final Map<String, SimulatedNode> nodesByAddress = new TreeMap<>();

    SimulatedCluster(Simulation simulation, IntSupplier nodeCountSupplier, FetchPolicy policy) {
        this(simulation, nodeCountSupplier, policy, DemandThresholds.DEFAULT);
    }

    SimulatedCluster(
            Simulation simulation, IntSupplier nodeCountSupplier, FetchPolicy policy, DemandThresholds thresholds) {
        this.thresholds = thresholds;
        this.simulation = simulation;
        network = new Network(simulation);
        coordinator = new SimulatedCoordinator(simulation, policy);
        coordinatorHost = network.addHost("127.0.0.1", Duration.ZERO);
        logHost = network.addHost("127.0.0.2", simulation.drawDuration(10));
        nodeHosts = IntStream.rangeClosed(1, nodeCountSupplier.getAsInt())
                .mapToObj(number -> network.addHost("127.0.1." + number, Duration.ZERO))
                .toList();
    }

    static List<String> listServerAddresses(int serverCount) {
        return IntStream.rangeClosed(1, serverCount)
                .mapToObj(number -> "127.0.2." + number)
                .toList();
    }

    /** Returns when all nodes are ready. */
    void startNodes() {
        nodeHosts.forEach(this::restartNode);
        simulation.runUntil(this::isIdleAndReady);
    }

    /** Kills the node on {@code host}, if any, and starts a new one. */
    void restartNode(Host host) {
        SimulatedNode previous = nodesByAddress.get(host.getAddress());
        if (previous != null) {
            previous.process.kill();
        }
        SimulatedProcess process = new SimulatedProcess(host);
        nodesByAddress.put(host.getAddress(), process.runMain(() -> new SimulatedNode(this, host, process)));
    }

    SimulatedNode getNode(String address) {
        return Objects.requireNonNull(nodesByAddress.get(address));
    }

    SimulatedNode drawNode() {
        return getNode(drawElement(nodeHosts).getAddress());
    }

    <T> T drawElement(List<T> elements) {
        return elements.get(simulation.getRandom().nextInt(elements.size()));
    }

    boolean isIdleAndReady() {
        return nodesByAddress.values().stream().allMatch(node -> node.readiness.isReady() && node.admission.isIdle());
    }
}
