package io.ltq.system.simulation;

import io.ltq.cluster.membership.SimulatedCoordinator;
import io.ltq.cluster.membership.Simulation;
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
import java.util.Random;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Nodes, pod servers and clients on one thread and one simulated clock. The seed decides the topology, the queries, the faults and
 * every delay. No real socket is opened. See journal/cluster-simulation.md.
 */
final class ClusterSimulation {
    private static final int SERVER_COUNT = 2;
    private static final int USER_COUNT = 20;
    private static final Duration LOAD_DURATION = Duration.ofSeconds(30);
    private static final Duration RECOVERY_TIMEOUT = Duration.ofSeconds(90);

    record Result(long seed, List<String> violations, List<String> faults, Counts counts, String traceHash) {
        String describeViolations() {
            return Stream.of(List.of("seed " + seed), faults, violations.subList(0, Math.min(violations.size(), 5)))
                    .flatMap(List::stream)
                    .collect(Collectors.joining("\n  "));
        }
    }

    /** Shows how much a run has exercised. */
    record Counts(long endedCount, long busyCount, long takeoverCount, long podRequestCount) {}

    final Simulation simulation;
    final Network network;
    final SimulatedCoordinator coordinator;
    final Host coordinatorHost;
    final Host logHost;
    final List<Host> nodeHosts;
    final List<PodServer> servers = new ArrayList<>();
    final Map<String, InMemoryLogStore.StoredLog> logsById = new HashMap<>();

    private final World world;
    private final PodRecord podRecord = new PodRecord();
    private final List<QueryRecord> queries = new ArrayList<>();
    private final Map<String, SimulatedNode> nodesByAddress = new TreeMap<>();

    private ClusterSimulation(long seed) {
        // The first values of java.util.Random are similar for consecutive seeds.
        simulation = new Simulation(new SplittableRandom(seed).nextLong());
        Random random = simulation.getRandom();
        network = new Network(simulation);
        coordinatorHost = network.addHost("127.0.0.1", Duration.ZERO);
        logHost = network.addHost("127.0.0.2", simulation.drawDuration(10));
        nodeHosts = IntStream.rangeClosed(1, random.nextInt(3, 6))
                .mapToObj(number -> network.addHost("127.0.1." + number, Duration.ZERO))
                .toList();
        List<Host> podHosts = IntStream.rangeClosed(1, SERVER_COUNT)
                .mapToObj(number -> network.addHost("127.0.2." + number, simulation.drawDuration(40)))
                .toList();
        List<String> origins =
                podHosts.stream().map(host -> "http://" + host.getAddress()).toList();
        world = new World(origins, random.nextInt(2, 17));
        // The first server speaks HTTP/1.1.
        podHosts.forEach(host -> servers.add(new PodServer(simulation, host, world, podRecord, !servers.isEmpty())));
        coordinator = new SimulatedCoordinator(
                simulation,
                new FetchPolicy(
                        origins.stream().map(origin -> origin + "/*/").toList(),
                        origins,
                        origins,
                        origins.subList(1, SERVER_COUNT),
                        true));
    }

    static Result runSeed(long seed) {
        ClusterSimulation cluster = new ClusterSimulation(seed);
        FaultInjector faults = new FaultInjector(cluster);
        cluster.runLoad(faults);
        List<String> violations = new ArrayList<>();
        if (!cluster.awaitRecovery()) {
            violations.add("no recovery within " + RECOVERY_TIMEOUT);
        }
        violations.addAll(
                new PromiseChecker(cluster.world, cluster.podRecord, faults.outages).findViolations(cluster.queries));
        return new Result(seed, violations, faults.descriptions, cluster.countEvents(), cluster.network.hashTrace());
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

    /** Kills the node on {@code host}, if any, and starts a new one. */
    void restartNode(Host host) {
        SimulatedNode previous = nodesByAddress.get(host.getAddress());
        if (previous != null) {
            previous.process.kill();
        }
        SimulatedProcess process = new SimulatedProcess(host);
        nodesByAddress.put(host.getAddress(), process.runMain(() -> new SimulatedNode(this, host, process)));
    }

    private void runLoad(FaultInjector faults) {
        nodeHosts.forEach(this::restartNode);
        simulation.runUntil(this::isIdleAndReady);
        long endNanos = simulation.getNanos() + LOAD_DURATION.toNanos();
        repeatUntil(endNanos, 250, this::submitQuery);
        repeatUntil(endNanos, simulation.getRandom().nextInt(4000, 16_000), faults::injectFault);
        simulation.runFor(LOAD_DURATION.plusMillis(FaultInjector.MAX_FAULT_MILLIS));
    }

    private void repeatUntil(long endNanos, int maxIntervalMillis, Runnable action) {
        simulation.schedule(simulation.drawDuration(maxIntervalMillis), () -> {
            if (simulation.getNanos() < endNanos) {
                action.run();
                repeatUntil(endNanos, maxIntervalMillis, action);
            }
        });
    }

    private void submitQuery() {
        Random random = simulation.getRandom();
        QueryRecord record = new QueryRecord(
                drawElement(List.of(FeedQuery.values())),
                world.getProfileUrl(random.nextInt(World.POD_COUNT)),
                random.nextInt(5) == 0 ? null : "user-" + random.nextInt(USER_COUNT),
                simulation.getNanos());
        queries.add(record);
        new SimulatedClient(this, record).submitQuery();
    }

    private boolean awaitRecovery() {
        for (int second = 0; second < RECOVERY_TIMEOUT.toSeconds() && !isIdleAndReady(); second++) {
            simulation.runFor(Duration.ofSeconds(1));
        }
        return isIdleAndReady();
    }

    private boolean isIdleAndReady() {
        return queries.stream().noneMatch(QueryRecord::isRunning)
                && nodesByAddress.values().stream()
                        .allMatch(node -> node.readiness.isReady() && node.admission.isIdle());
    }

    private Counts countEvents() {
        return new Counts(
                queries.stream().filter(query -> query.terminalEvent != null).count(),
                queries.stream().filter(query -> query.refusedAsBusy).count(),
                logsById.values().stream()
                        .mapToInt(log -> log.getWriter().generation())
                        .sum(),
                podRecord.arrivalsByPod.values().stream().mapToInt(List::size).sum());
    }
}
