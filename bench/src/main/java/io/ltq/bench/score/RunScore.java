package io.ltq.bench.score;

import io.ltq.api.Reason;
import io.ltq.api.WireNamed;
import io.ltq.simulator.world.WorldSettings;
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
        @Nullable Fault fault) {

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

    /** What was offered and answered; {@code achievedRate} counts the queries per second that ended. */
    public record Load(
            long loadSeed,
            double durationSeconds,
            double offeredRate,
            double achievedRate,
            Map<Disposition, Long> queryCounts,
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

    /** The queries that were running at a fault, which {@code latencies} then leaves out. */
    public record Fault(long epochMillis, long runningCount, long resumedCount, Distribution addedMillis) {}

    /** A condition of the score. A value that could not be measured is NaN and does not meet it. */
    public record Bound(String name, double value, boolean isMinimum, double limit) {
        public boolean isMet() {
            return isMinimum ? value >= limit : value <= limit;
        }
    }

    public List<Bound> getBounds() {
        return List.of(
                new Bound("busy replies, %", 100 * load.getShare(Disposition.BUSY), false, 0.1),
                new Bound(
                        "rejected or unfinished, %",
                        100 * (load.getShare(Disposition.REJECTED) + load.getShare(Disposition.UNFINISHED)), false, 0),
                new Bound("coverage, %", 100 * coverage.getShare(), true, 99.9),
                new Bound(
                        "first result / floor, p99",
                        getRatio(Milestone.FIRST_RESULT).p99(),
                        false,
                        1.5),
                new Bound(
                        "90% of rows / floor, p99",
                        getRatio(Milestone.NINETY_PERCENT_OF_ROWS).p99(), false, 1.5),
                new Bound("end / floor, p50", getRatio(Milestone.END).p50(), false, 1.25),
                new Bound("end / floor, p99", getRatio(Milestone.END).p99(), false, 2),
                new Bound("requests to one pod in 1 s", pods.maxRequestsPerSecond(), false, 10),
                new Bound("simulator utilization, %", 100 * cpu.simulatorUtilization(), false, 90));
    }

    public boolean isWithinBounds() {
        return getBounds().stream().allMatch(Bound::isMet);
    }

    public Distribution getRatio(Milestone milestone) {
        return Objects.requireNonNull(latencies.get(milestone)).ratio();
    }
}
