package io.ltq.cluster.membership;

import static io.ltq.cluster.membership.SimulatedSender.POD_COUNT;
import static io.ltq.fetch.SendAuthority.POD_PERMIT_COUNT;

import io.ltq.cluster.Member;
import io.ltq.cluster.membership.view.MemberState;
import io.ltq.cluster.membership.view.ProtocolRange;
import io.ltq.fetch.FetchPolicy;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiPredicate;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Nodes, a coordinator and pods on a simulated clock. An arrival beyond the pod limit fails the test at once. */
final class SimulatedCluster {
    static final FetchPolicy POLICY = createPolicy("initial");

    private final Simulation simulation;
    private final SimulatedCoordinator coordinator;
    private final MembershipConfig config;
    private final IntFunction<String> zoneByIndex;
    private final Map<Integer, SimulatedNode> nodesByPort = new HashMap<>();
    private final List<BiPredicate<Integer, Integer>> partitions = new ArrayList<>();
    private final List<Deque<Long>> recentArrivals =
            Stream.<Deque<Long>>generate(ArrayDeque::new).limit(POD_COUNT).toList();
    private long incarnation;

    /** Starts {@code nodeCount} nodes, whose ports are their indexes, and runs until all pods have all permits. */
    SimulatedCluster(long seed, int nodeCount, MembershipConfig config) {
        this(seed, nodeCount, config, index -> null, 125);
    }

    SimulatedCluster(
            long seed, int nodeCount, MembershipConfig config, IntFunction<String> zoneByIndex, int maxStartGapMillis) {
        this.zoneByIndex = zoneByIndex;
        this.simulation = new Simulation(seed);
        this.coordinator = new SimulatedCoordinator(simulation, POLICY);
        this.config = config;
        for (int index = 0; index < nodeCount; index++) {
            startNode(index, POLICY);
            simulation.runFor(simulation.drawDuration(maxStartGapMillis));
        }
        runUntilSettled();
    }

    static FetchPolicy createPolicy(String pathSegment) {
        return new FetchPolicy(
                List.of("http://127.0.0.1:1/" + pathSegment + "/*/"), List.of(), List.of(), List.of(), true);
    }

    Simulation getSimulation() {
        return simulation;
    }

    SimulatedCoordinator getCoordinator() {
        return coordinator;
    }

    SimulatedNode getNode(int index) {
        return nodesByPort.get(index);
    }

    List<SimulatedNode> listRunningNodes() {
        return nodesByPort.values().stream().filter(node -> !node.isKilled()).toList();
    }

    List<Integer> listMemberIndexes() {
        return coordinator.getView().listRegistrations().stream()
                .map(registration -> registration.member().peerPort())
                .sorted()
                .toList();
    }

    SimulatedNode startNode(int index, FetchPolicy policy) {
        return startNode(index, "node-" + index, policy);
    }

    /** Kills the process that has the port, if any, and starts a new one. */
    SimulatedNode startNode(int port, String nodeId, FetchPolicy policy) {
        return startNode(port, nodeId, policy, SimulatedCoordinator.PEER_PROTOCOLS);
    }

    SimulatedNode startNode(int port, String nodeId, FetchPolicy policy, ProtocolRange peerProtocols) {
        Member member =
                new Member(nodeId, incarnation++, "host", port, 0, "http://host:" + port, zoneByIndex.apply(port));
        SimulatedNode node = new SimulatedNode(this, new JoinPlanner(member, policy, config, peerProtocols));
        SimulatedNode previous = nodesByPort.put(port, node);
        if (previous != null) {
            previous.kill();
        }
        return node;
    }

    /** Breaks the connections for whose source and target index {@code partition} is true. */
    void partitionPeers(BiPredicate<Integer, Integer> partition, Duration duration) {
        partitions.add(partition);
        simulation.schedule(duration, () -> partitions.remove(partition));
    }

    boolean canReach(Member source, Member target) {
        SimulatedNode node = getNode(target.peerPort());
        if (source.incarnation() == target.incarnation()) {
            return true;
        }
        for (BiPredicate<Integer, Integer> partition : partitions) {
            if (partition.test(source.peerPort(), target.peerPort())) {
                return false;
            }
        }
        return !node.isKilled() && node.getMember().incarnation() == target.incarnation();
    }

    /** Returns the permits with which the worst-served pod is served. */
    int getMinPermitCount() {
        return IntStream.range(0, POD_COUNT)
                .map(pod -> nodesByPort.values().stream()
                        .mapToInt(node -> node.getOwnerPermitCount(pod))
                        .max()
                        .orElse(0))
                .min()
                .orElseThrow();
    }

    boolean isSettled() {
        return coordinator.getView().retiredLayouts().isEmpty()
                && coordinator.getView().listRegistrations().stream()
                        .allMatch(registration -> registration.state() == MemberState.ACTIVE)
                && listRunningNodes().stream()
                        .allMatch(node -> coordinator.getView().findRegistration(node.getMember()) != null)
                && getMinPermitCount() == POD_PERMIT_COUNT;
    }

    void runUntilSettled() {
        simulation.runUntil(this::isSettled);
    }

    void recordArrival(int pod) {
        Deque<Long> arrivals = recentArrivals.get(pod);
        arrivals.add(simulation.getNanos());
        while (simulation.getNanos() - arrivals.getFirst()
                >= Duration.ofSeconds(1).toNanos()) {
            arrivals.removeFirst();
        }
        if (arrivals.size() > POD_PERMIT_COUNT) {
            throw new AssertionError("seed " + simulation.getSeed() + ": pod " + pod + " received " + arrivals);
        }
    }
}
