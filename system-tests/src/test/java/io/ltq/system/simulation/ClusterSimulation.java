package io.ltq.system.simulation;

import io.ltq.cluster.membership.Simulation;
import io.ltq.fetch.FetchPolicy;
import io.ltq.system.simulation.os.Host;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Load and faults on a {@link SimulatedCluster}, checked against the promises. The seed decides the topology, the queries, the
 * faults and every delay. See journal/cluster-simulation.md.
 */
final class ClusterSimulation {
    private static final int SERVER_COUNT = 2;
    private static final int USER_COUNT = 20;
    private static final Duration LOAD_DURATION = Duration.ofSeconds(30);
    private static final Duration RECOVERY_TIMEOUT = Duration.ofSeconds(90);
    private static final Duration CLIENT_SILENCE_TIMEOUT = Duration.ofSeconds(2);

    record Result(long seed, List<String> violations, List<String> faults, Counts counts, String traceHash) {
        String describeViolations() {
            return Stream.of(List.of("seed " + seed), faults, violations.subList(0, Math.min(violations.size(), 5)))
                    .flatMap(List::stream)
                    .collect(Collectors.joining("\n  "));
        }
    }

    /** Shows how much a run has exercised. */
    record Counts(long endedCount, long busyCount, long takeoverCount, long podRequestCount) {}

    private final Simulation simulation;
    private final SimulatedCluster cluster;
    private final World world;
    private final PodRecord podRecord = new PodRecord();
    private final List<FeedRecord> queries = new ArrayList<>();

    private ClusterSimulation(long seed) {
        // The first values of java.util.Random are similar for consecutive seeds.
        simulation = new Simulation(new SplittableRandom(seed).nextLong());
        Random random = simulation.getRandom();
        List<String> addresses = SimulatedCluster.listServerAddresses(SERVER_COUNT);
        List<String> origins =
                addresses.stream().map(address -> "http://" + address).toList();
        // The first server speaks HTTP/1.1.
        FetchPolicy policy = new FetchPolicy(
                origins.stream().map(origin -> origin + "/*/").toList(),
                origins,
                origins,
                origins.subList(1, SERVER_COUNT),
                true);
        cluster = new SimulatedCluster(simulation, () -> random.nextInt(3, 6), policy);
        List<Host> podHosts = addresses.stream()
                .map(address -> cluster.network.addHost(address, simulation.drawDuration(40)))
                .toList();
        world = new World(origins, random.nextInt(2, 17));
        for (Host host : podHosts) {
            cluster.servers.add(new PodServer(
                    simulation, host, new WorldHandler(simulation, world, podRecord), !cluster.servers.isEmpty()));
        }
    }

    /** Runs the load, and calls {@code faultAction} at random times. */
    static Result runSeed(long seed, Consumer<FaultInjector> faultAction) {
        ClusterSimulation run = new ClusterSimulation(seed);
        FaultInjector faults = new FaultInjector(run.cluster);
        run.runLoad(() -> faultAction.accept(faults));
        List<String> violations = new ArrayList<>();
        if (!run.awaitRecovery()) {
            violations.add("no recovery within " + RECOVERY_TIMEOUT);
        }
        violations.addAll(new PromiseChecker(run.world, run.podRecord, faults.outages).findViolations(run.queries));
        return new Result(seed, violations, faults.descriptions, run.countEvents(), run.cluster.network.hashTrace());
    }

    private void runLoad(Runnable faultAction) {
        cluster.startNodes();
        long endNanos = simulation.getNanos() + LOAD_DURATION.toNanos();
        repeatUntil(endNanos, 250, this::submitQuery);
        repeatUntil(endNanos, simulation.getRandom().nextInt(4000, 16_000), faultAction);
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
        FeedRecord record = new FeedRecord(
                cluster.drawElement(List.of(FeedQuery.values())),
                world.getProfileUrl(random.nextInt(World.POD_COUNT)),
                random.nextInt(5) == 0 ? null : "user-" + random.nextInt(USER_COUNT),
                simulation.getNanos());
        queries.add(record);
        new SimulatedClient(cluster, record, CLIENT_SILENCE_TIMEOUT).submitQuery();
    }

    private boolean awaitRecovery() {
        for (int second = 0; second < RECOVERY_TIMEOUT.toSeconds() && !isIdleAndReady(); second++) {
            simulation.runFor(Duration.ofSeconds(1));
        }
        return isIdleAndReady();
    }

    private boolean isIdleAndReady() {
        return queries.stream().noneMatch(QueryRecord::isRunning) && cluster.isIdleAndReady();
    }

    private Counts countEvents() {
        return new Counts(
                queries.stream().filter(query -> query.terminalEvent != null).count(),
                queries.stream().filter(query -> query.refusedAsBusy).count(),
                cluster.logsById.values().stream()
                        .mapToInt(log -> log.getWriter().generation())
                        .sum(),
                podRecord.arrivalsByPod.values().stream().mapToInt(List::size).sum());
    }
}
