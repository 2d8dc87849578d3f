package io.ltq.system.simulation;

import io.ltq.cluster.membership.Simulation;
import io.ltq.fetch.DemandThresholds;
import io.ltq.fetch.FetchPolicy;
import io.ltq.system.simulation.SimulatedCluster.Feature;
import io.ltq.system.simulation.os.Host;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Load and faults on a {@link SimulatedCluster}, checked against the promises. The seed decides the topology, the fetcher's thresholds, the queries, the
 * faults and every delay. See journal/cluster-simulation.md.
 */
final class ClusterSimulation {
    /** With two servers, pods are hashed to the network loops. With six, each loop has whole origins until it spreads one. */
    private static final List<Integer> SERVER_COUNTS = List.of(2, 6);

    /** About the demand per second that a loop has in a busy second of this load. */
    private static final int MAX_LOW_THRESHOLD = 100;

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

    private ClusterSimulation(long seed, Set<Feature> features) {
        // The first values of java.util.Random are similar for consecutive seeds.
        simulation = new Simulation(new SplittableRandom(seed).nextLong());
        Random random = simulation.getRandom();
        int serverCount = SERVER_COUNTS.get(random.nextInt(SERVER_COUNTS.size()));
        int http1ServerCount = serverCount / 2;
        List<String> addresses = SimulatedCluster.listServerAddresses(serverCount);
        List<String> origins =
                addresses.stream().map(address -> "http://" + address).toList();
        FetchPolicy policy = new FetchPolicy(
                origins.stream().map(origin -> origin + "/*/").toList(),
                origins,
                origins,
                origins.subList(http1ServerCount, serverCount),
                true);
        DemandThresholds thresholds = new DemandThresholds(
                drawThreshold(random, DemandThresholds.DEFAULT.batching()),
                drawThreshold(random, DemandThresholds.DEFAULT.selectiveCaching()),
                drawThreshold(random, DemandThresholds.DEFAULT.originSpreading()));
        cluster = new SimulatedCluster(simulation, () -> random.nextInt(3, 6), policy, thresholds);
        cluster.features = features;
        List<Host> podHosts = addresses.stream()
                .map(address -> cluster.network.addHost(address, simulation.drawDuration(40)))
                .toList();
        world = new World(origins, random.nextInt(2, 17));
        for (Host host : podHosts) {
            cluster.servers.add(new PodServer(
                    simulation,
                    host,
                    new WorldHandler(simulation, world, podRecord),
                    cluster.servers.size() >= http1ServerCount));
        }
    }

    /** Returns a threshold that the load never, always or only sometimes reaches, each for a third of the seeds. */
    private static int drawThreshold(Random random, int defaultThreshold) {
        return switch (random.nextInt(3)) {
            case 0 -> defaultThreshold;
            case 1 -> 0;
            default -> random.nextInt(1, MAX_LOW_THRESHOLD);
        };
    }

    /** Runs the load, and calls {@code faultAction} at random times. */
    static Result runSeed(long seed, Set<Feature> features, Consumer<FaultInjector> faultAction) {
        ClusterSimulation run = new ClusterSimulation(seed, features);
        FaultInjector faults = new FaultInjector(run.cluster);
        run.runLoad(() -> faultAction.accept(faults));
        List<String> violations = new ArrayList<>();
        if (!run.awaitRecovery()) {
            violations.add("no recovery within " + RECOVERY_TIMEOUT);
        }
        violations.addAll(new PromiseChecker(run.world, run.podRecord, faults.outages, faults.engineFaultTimes)
                .findViolations(run.queries));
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
