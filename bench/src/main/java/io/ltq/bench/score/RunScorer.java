package io.ltq.bench.score;

import io.ltq.api.Reachability;
import io.ltq.api.Reason;
import io.ltq.bench.record.Counter;
import io.ltq.bench.record.RunRecord;
import io.ltq.bench.record.TimeRange;
import io.ltq.bench.score.QueryScore.Timing;
import io.ltq.bench.score.RunScore.Disposition;
import io.ltq.simulator.record.SimulatorReport;
import io.ltq.simulator.world.World;
import java.io.IOException;
import java.util.Arrays;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Aggregates the queries and counters of a run. */
public final class RunScorer {
    private final RunRecord run;
    private final TimeRange range;
    private final double seconds;
    private final List<QueryScore> allQueries;
    private final List<QueryScore> measuredQueries;

    private RunScorer(RunRecord run, List<QueryScore> allQueries) {
        this.run = run;
        this.range = run.getMeasuredRange();
        this.seconds = (double) range.toMillis() / 1_000;
        this.allQueries = allQueries;
        this.measuredQueries = selectArrivals(false).toList();
    }

    private Stream<QueryScore> selectArrivals(boolean isBatch) {
        return allQueries.stream()
                .filter(query -> query.isBatch() == isBatch
                        && range.contains(query.range().startEpochMillis()));
    }

    /** Reads every query, and computes floors for a random sample of about {@code floorSampleSize} measured ones. */
    public static RunScorer readRun(RunRecord run, int floorSampleSize) throws IOException, InterruptedException {
        World world = run.createWorld();
        double expectedCount = run.getFirstGenerator().offeredRate()
                * (double) run.getMeasuredRange().toMillis()
                / 1_000;
        return new RunScorer(run, run.mapQueries(record -> {
            // Paired runs draw the same queries.
            long arrivalMillis = record.submission().scheduledEpochMillis()
                    - run.getMeasuredRange().startEpochMillis();
            double draw = new SplittableRandom(arrivalMillis).nextDouble(expectedCount);
            return QueryScore.scoreQuery(world, record, draw < floorSampleSize);
        }));
    }

    /** With a {@code faultEpochMillis}, the queries that were running at that time are scored separately. */
    public RunScore computeScore(@Nullable Long faultEpochMillis) {
        RunScore.Load load = summarizeLoad();
        // Counters cover a time range, so they are divided by the reads in that range, whenever their query arrived.
        double documentCount = allQueries.stream()
                .mapToDouble(query -> query.documentsRead().computeIncrease(range))
                .sum();
        List<QueryScore> undisturbed = measuredQueries.stream()
                .filter(query -> faultEpochMillis == null || !query.range().contains(faultEpochMillis))
                .toList();
        return new RunScore(
                run.getFirstGenerator().world().settings(),
                load,
                measuredQueries.stream().map(QueryScore::coverage).reduce(Coverage.EMPTY, Coverage::mergeWith),
                summarizeLatencies(undisturbed),
                summarizeCpu(documentCount),
                summarizePods(documentCount, load.documentsPerQuery()),
                listPauses(),
                faultEpochMillis == null ? null : summarizeFault(faultEpochMillis));
    }

    RunRecord getRun() {
        return run;
    }

    /** Returns the interactive queries that arrived in the measured range. */
    public List<QueryScore> getMeasuredQueries() {
        return measuredQueries;
    }

    /** Returns one CSV line per second of the run. */
    public String formatTimeline() {
        return Timeline.formatCsv(run, allQueries);
    }

    /** Returns a table of at most {@code maxQueryCount} measured queries for each milestone that has a bound. */
    public String formatSlowestQueries(int maxQueryCount) {
        return SlowQueryReport.formatReport(measuredQueries, maxQueryCount, range.startEpochMillis());
    }

    private RunScore.Load summarizeLoad() {
        List<QueryScore> ended =
                measuredQueries.stream().filter(QueryScore::hasEnded).toList();
        Map<Reason, Double> reasons = new EnumMap<>(Reason.class);
        ended.forEach(query -> query.reasons()
                .forEach((reason, count) -> reasons.merge(reason, (double) count / ended.size(), Double::sum)));
        return new RunScore.Load(
                run.getFirstGenerator().loadSeed(),
                Objects.requireNonNullElse(run.getFirstGenerator().rule(), Reachability.Rule.QUERY),
                seconds,
                run.getFirstGenerator().offeredRate(),
                ended.size() / seconds,
                countDispositions(measuredQueries.stream()),
                countDispositions(selectArrivals(true)),
                ended.stream().mapToInt(QueryScore::urlCount).average().orElse(Double.NaN),
                ended.stream()
                        .mapToDouble(QueryScore::getDocumentCount)
                        .average()
                        .orElse(Double.NaN),
                reasons,
                Distribution.of(measuredQueries.stream()
                        .filter(query -> query.disposition() == Disposition.BUSY)
                        .mapToDouble(query -> (double) query.range().toMillis())),
                Distribution.of(measuredQueries.stream().mapToDouble(QueryScore::lagMillis)));
    }

    private static Map<Disposition, Long> countDispositions(Stream<QueryScore> queries) {
        return queries.collect(Collectors.groupingBy(
                QueryScore::disposition, () -> new EnumMap<>(Disposition.class), Collectors.counting()));
    }

    private static Map<Milestone, RunScore.Latency> summarizeLatencies(List<QueryScore> queries) {
        Map<Milestone, RunScore.Latency> latencies = new EnumMap<>(Milestone.class);
        for (Milestone milestone : Milestone.values()) {
            latencies.put(milestone, summarizeLatency(queries, milestone));
        }
        return latencies;
    }

    static RunScore.Latency summarizeLatency(List<QueryScore> queries, Milestone milestone) {
        return new RunScore.Latency(
                Distribution.of(selectTimings(queries, milestone).mapToDouble(Timing::observedMillis)),
                Distribution.of(selectTimings(queries, milestone).mapToDouble(Timing::floorMillis)),
                Distribution.of(selectTimings(queries, milestone).mapToDouble(Timing::computeRatio)));
    }

    private static Stream<Timing> selectTimings(List<QueryScore> queries, Milestone milestone) {
        return queries.stream().map(query -> query.timings().get(milestone)).filter(Objects::nonNull);
    }

    private RunScore.Cpu summarizeCpu(double documentCount) {
        double elapsedMicros = seconds * 1e6;
        double engineMicros = run.computeTotal(Counter.NODE_CPU_MICROS, range)
                + run.computeTotal(Counter.COORDINATOR_CPU_MICROS, range);
        return new RunScore.Cpu(
                engineMicros == 0 ? Double.NaN : engineMicros / documentCount,
                documentCount / seconds,
                engineMicros / elapsedMicros,
                run.computeIncreases(Counter.NODE_CPU_MICROS, range).length,
                run.computeIncreases(Counter.COORDINATOR_CPU_MICROS, range).length,
                run.computeTotal(Counter.GENERATOR_CPU_MICROS, range) / elapsedMicros,
                run.computeTotal(Counter.SIMULATOR_CPU_MICROS, range) / elapsedMicros,
                Arrays.stream(run.computeIncreases(Counter.SIMULATOR_BUSIEST_LOOP_CPU_MICROS, range))
                                .max()
                                .orElse(Double.NaN)
                        / elapsedMicros);
    }

    private RunScore.Pods summarizePods(double documentCount, double documentsPerQuery) {
        SimulatorReport report = run.getPodReport();
        return new RunScore.Pods(
                run.getFirstGenerator().world().layout().usesTls(),
                report.requestsByProtocol(),
                run.computeTotal(Counter.POD_REQUESTS, range) / documentCount * documentsPerQuery,
                1 - run.computeTotal(Counter.POD_DOCUMENT_RESPONSES, range) / documentCount,
                report.maxWindowCount(),
                report.violationCount());
    }

    /** Returns the longest first. */
    private List<RunScore.Pause> listPauses() {
        long lastEndEpochMillis = measuredQueries.stream()
                .mapToLong(query -> query.range().endEpochMillis())
                .reduce(range.endEpochMillis(), Math::max);
        return run.getStallsByProcess().entrySet().stream()
                .flatMap(process -> process.getValue().stream()
                        .filter(stall -> stall.computeEndEpochMillis() > range.startEpochMillis()
                                && stall.startEpochMillis() < lastEndEpochMillis)
                        .map(stall -> new RunScore.Pause(
                                process.getKey(),
                                stall.startEpochMillis() - range.startEpochMillis(),
                                stall.durationMillis())))
                .sorted(Comparator.comparingLong(RunScore.Pause::durationMillis).reversed())
                .toList();
    }

    private RunScore.Fault summarizeFault(long faultEpochMillis) {
        if (!range.contains(faultEpochMillis)) {
            throw new IllegalArgumentException(
                    "faultEpochMillis " + faultEpochMillis + " is outside the measured " + range);
        }
        List<QueryScore> running = allQueries.stream()
                .filter(query -> query.range().contains(faultEpochMillis))
                .toList();
        return new RunScore.Fault(
                faultEpochMillis,
                running.size(),
                running.stream().filter(QueryScore::isResumed).count());
    }
}
