package io.ltq.bench.score;

import io.ltq.api.Reachability;
import io.ltq.api.Reason;
import io.ltq.api.WireNamed;
import io.ltq.simulator.world.WorldSettings;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The score of the queries that arrived in a run's measured range. Its JSON form is {@code summary.json}. */
public record RunScore(
        WorldSettings world,
        Load load,
        Coverage coverage,
        Map<Milestone, Latency> latencies,
        Cpu cpu,
        Pods pods,
        List<Pause> pauses,
        @Nullable Fault fault) {

    /** A pause of this length takes a median query's first result from its floor to its bound. */
    private static final int MAX_PAUSE_MILLIS = 250;

    /** What became of a query. */
    public enum Disposition implements WireNamed {
        COMPLETE,
        PARTIAL,
        BUSY,
        /** Not accepted, for another reason than {@code busy}. */
        REJECTED,
        /** Accepted, but without an {@code end} event. */
        UNFINISHED
    }

    /** What was offered and answered; {@code achievedRate} counts the queries per second that ended. Only {@code batchQueryCounts} has batch queries. */
    public record Load(
            long loadSeed,
            Reachability.Rule rule,
            double durationSeconds,
            double offeredRate,
            double achievedRate,
            Map<Disposition, Long> queryCounts,
            Map<Disposition, Long> batchQueryCounts,
            double urlsPerQuery,
            double documentsPerQuery,
            Map<Reason, Double> reasonsPerQuery,
            Distribution busyReplyMillis,
            Distribution generatorLagMillis) {

        public double getShare(Disposition disposition) {
            return (double) queryCounts.getOrDefault(disposition, 0L)
                    / queryCounts.values().stream()
                            .mapToDouble(Long::doubleValue)
                            .sum();
        }
    }

    /** The times of one milestone; {@code ratio} compares each query with its own floor. */
    public record Latency(Distribution observedMillis, Distribution floorMillis, Distribution ratio) {}

    /** CPU use; the counts are of the processes measured, and {@code simulatorUtilization} is that of the busiest. */
    public record Cpu(
            double microsPerDocument,
            double documentsPerSecond,
            double engineCores,
            int nodeCount,
            int coordinatorCount,
            double generatorCores,
            double simulatorCores,
            double simulatorUtilization) {}

    /** What the pods saw. {@code cacheHitShare} is the share of documents read without a response of their own. */
    public record Pods(
            boolean tls,
            Map<String, Long> requestsByProtocol,
            double requestsPerQuery,
            double cacheHitShare,
            int maxRequestsPerSecond,
            long excessRequestCount) {}

    /**
     * A stall of at least 100 ms of a generator or a simulator, while measured queries were open.
     *
     * @param startMillis counted from the start of the measured range
     */
    public record Pause(String process, long startMillis, long durationMillis) {}

    /** The queries that were running at a fault, which {@code latencies} then leaves out. */
    public record Fault(long epochMillis, long runningCount, long resumedCount) {}

    /** A condition of the score. A value that could not be measured is NaN and does not meet it. */
    public record Bound(String name, double value, boolean isMinimum, double limit) {
        public boolean isMet() {
            return isMinimum ? value >= limit : value <= limit;
        }
    }

    /** Returns the conditions on the engine, followed by those on the generators and simulators. */
    public List<Bound> getBounds() {
        Bound rowBound = createTailBound("90% of rows", Milestone.NINETY_PERCENT_OF_ROWS);
        List<Bound> bounds = new ArrayList<>(List.of(
                new Bound("busy replies, %", 100 * load.getShare(Disposition.BUSY), false, 0.1),
                new Bound(
                        "rejected or unfinished, %",
                        100 * (load.getShare(Disposition.REJECTED) + load.getShare(Disposition.UNFINISHED)), false, 0),
                new Bound("coverage, %", 100 * coverage.getShare(), true, 99.9),
                createTailBound("first result", Milestone.FIRST_RESULT),
                rowBound,
                new Bound("end / floor, p50", getRatio(Milestone.END).p50(), false, 1.25),
                createTailBound("end", Milestone.END),
                new Bound("requests to one pod in 1 s", pods.maxRequestsPerSecond(), false, 10)));
        if (getRatio(Milestone.NINETY_PERCENT_OF_ROWS).count() == 0
                && getRatio(Milestone.END).count() > 0) {
            // No row of a query with LIMIT can stream.
            bounds.remove(rowBound);
        }
        bounds.addAll(listHarnessBounds());
        return bounds;
    }

    public boolean isWithinBounds() {
        return getBounds().stream().allMatch(Bound::isMet);
    }

    /** Returns whether a generator or simulator was too slow for the run to say anything about the engine. */
    public boolean isVoid() {
        return !listHarnessBounds().stream().allMatch(Bound::isMet);
    }

    private Bound createTailBound(String name, Milestone milestone) {
        return new Bound(name + " / floor, p99", getRatio(milestone).p99(), false, milestone.getMaxRatio());
    }

    private List<Bound> listHarnessBounds() {
        long longestPauseMillis =
                pauses.stream().mapToLong(Pause::durationMillis).max().orElse(0);
        return List.of(
                new Bound("simulator utilization, %", 100 * cpu.simulatorUtilization(), false, 90),
                new Bound("longest harness pause, ms", (double) longestPauseMillis, false, MAX_PAUSE_MILLIS));
    }

    public Distribution getRatio(Milestone milestone) {
        return Objects.requireNonNull(latencies.get(milestone)).ratio();
    }
}
