package io.ltq.fetch.model;

import io.ltq.bench.record.QueryRecord.Submission;
import io.ltq.bench.score.Distribution;
import io.ltq.bench.score.Milestone;
import io.ltq.fetch.FetchCounter;
import io.ltq.simulator.content.OriginLayout;
import io.ltq.simulator.world.QueryShape;
import io.ltq.simulator.world.Variant;
import io.ltq.simulator.world.Workload;
import io.ltq.simulator.world.WorkloadQuery;
import io.ltq.simulator.world.World;
import io.ltq.simulator.world.WorldSettings;
import java.util.EnumSet;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentLinkedQueue;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/**
 * Runs the reference workload on a simulated clock, with the real schedulers and caches and with free CPU, and prints
 * the ratios to the floors. What remains above 1 is caused by the pod limit. See journal/background-requests.md.
 */
@Command(name = "WorkloadModel", mixinStandardHelpOptions = true, showDefaultValues = true)
public final class WorkloadModel implements Runnable {
    private static final int PODS_PER_RATE = 5000;
    private static final double NODES_PER_RATE = 0.15;

    @Option(names = "--rate", description = "Queries per second. The numbers of pods and nodes follow from it.")
    private int rate = 400;

    @Option(names = "--warmup", description = "Simulated seconds before the measured ones.")
    private int warmupSeconds = 30;

    @Option(names = "--duration", description = "Simulated seconds whose arrivals are measured.")
    private int durationSeconds = 20;

    @Option(names = "--hop-ms", description = "The time from an executor to an owner, and again back.")
    private int hopMillis;

    @Option(names = "--background-hop-ms", description = "The same for a background request.")
    private int backgroundHopMillis;

    @Option(names = "--confirmation-ms", description = "The time in which a --direct-origin confirms a request.")
    private int confirmationMillis = Integer.MAX_VALUE;

    @Option(names = "--query", description = "The only query shape to send.")
    private QueryShape shape;

    @Option(names = "--variant", description = "A variant of the world.")
    private Set<Variant> variants = EnumSet.noneOf(Variant.class);

    @Option(names = "--load-seed", description = "Fixes the arrival times and the viewers.")
    private long loadSeed = 1;

    private final Queue<ModelQuery.Score> scores = new ConcurrentLinkedQueue<>();
    private ModelCluster cluster;
    private Workload workload;
    private SplittableRandom random;
    private double nextArrivalMillis;
    private int startedCount;

    public static void main(String[] arguments) {
        new CommandLine(new WorkloadModel())
                .setCaseInsensitiveEnumValuesAllowed(true)
                .execute(arguments);
    }

    @Override
    public void run() {
        World world = new World(
                new WorldSettings(WorldSettings.DEFAULT_SEED, rate * PODS_PER_RATE, variants, 0),
                OriginLayout.ofPortRange(false, List.of("pods.test"), 1, 1));
        cluster = new ModelCluster(
                world, (int) Math.ceil(rate * NODES_PER_RATE), hopMillis, backgroundHopMillis, confirmationMillis);
        workload = new Workload(world);
        random = new SplittableRandom(loadSeed);

        runLoad(warmupSeconds, false);
        long warmupRequestCount = cluster.getCount(FetchCounter.REQUESTS_SENT);
        int measuredCount = runLoad(durationSeconds, true);
        long requestCount = cluster.getCount(FetchCounter.REQUESTS_SENT) - warmupRequestCount;
        while (scores.size() < measuredCount) {
            runLoad(1, false);
        }
        printScores(requestCount);
    }

    /** Returns the number of queries that arrived. */
    private int runLoad(int seconds, boolean isMeasured) {
        int previousCount = startedCount;
        for (int millis = 0; millis < seconds * 1000; millis += ModelClock.TICK_MILLIS) {
            while (nextArrivalMillis <= cluster.clock.getEpochMillis()) {
                startQuery(isMeasured);
                nextArrivalMillis += random.nextExponential() * 1000 / rate;
            }
            cluster.runTick();
        }
        return startedCount - previousCount;
    }

    private void startQuery(boolean isMeasured) {
        long nowMillis = cluster.clock.getEpochMillis();
        WorkloadQuery query = shape == null
                ? workload.sampleQuery(random, nowMillis)
                : workload.sampleQuery(shape, random, nowMillis);
        Submission submission = new Submission(query.viewer(), query.shape(), nowMillis, query.toRequest());
        new ModelQuery(cluster, cluster.getExecutor(startedCount++), submission, ended -> {
                    if (isMeasured) {
                        scores.add(ended.computeScore());
                    }
                })
                .startQuery();
    }

    private void printScores(long requestCount) {
        double readCount =
                scores.stream().mapToDouble(ModelQuery.Score::readCount).sum();
        double lostCount =
                scores.stream().mapToDouble(ModelQuery.Score::lostCount).sum();
        System.out.printf(
                "%d queries, %.0f documents and %d requests each, %.4f%% lost%n",
                scores.size(),
                readCount / scores.size(),
                requestCount / scores.size(),
                100 * lostCount / (readCount + lostCount));
        for (Milestone milestone : Milestone.values()) {
            Distribution ratios = Distribution.of(scores.stream()
                    .map(score -> score.floorRatios().get(milestone))
                    .filter(Objects::nonNull)
                    .mapToDouble(Double::doubleValue));
            System.out.printf(
                    "%-24s p50 %.2f, p90 %.2f, p99 %.2f%n",
                    milestone.getWireName(), ratios.p50(), ratios.p90(), ratios.p99());
        }
    }
}
