package io.ltq.bench.score;

import io.ltq.bench.record.GeneratorRecord;
import io.ltq.bench.record.RunRecord;
import io.ltq.bench.record.TimeRange;
import io.ltq.bench.score.RunScore.Disposition;
import io.ltq.simulator.world.Variant;
import io.ltq.simulator.world.WorldSettings;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.Predicate;

/**
 * What a fault cost, from two runs with the same arrivals, viewers and failing pods, of which only one had the fault. A
 * query's added time is the difference between its two times. The queries that ended before the fault show the noise of that
 * difference. See journal/paired-faults.md.
 */
public final class PairedReport {
    private static final List<Milestone> MILESTONES =
            List.of(Milestone.FIRST_RESULT, Milestone.NINETY_PERCENT_OF_ROWS, Milestone.END);

    /** The queries that arrived after the fault are grouped at these seconds. */
    private static final List<Integer> COHORT_START_SECONDS = List.of(0, 10, 30, 60);

    /** Times count from the start of each run's measured range. */
    private record Pair(long arrivalMillis, QueryScore faulted, QueryScore control) {
        long getLaterEndMillis() {
            return arrivalMillis
                    + Math.max(faulted.range().toMillis(), control.range().toMillis());
        }
    }

    private record ArrivalKey(long arrivalMillis, int viewer) {
        static ArrivalKey of(QueryScore query, TimeRange measuredRange) {
            return new ArrivalKey(query.range().startEpochMillis() - measuredRange.startEpochMillis(), query.viewer());
        }
    }

    private PairedReport() {}

    /** Throws {@link IllegalArgumentException} if the runs differ in their load or world. */
    public static String formatReport(RunScorer faulted, RunScorer control, long faultEpochMillis) {
        requireSameLoad(faulted.getRun(), control.getRun());
        List<Pair> pairs = pairQueries(faulted, control);
        MarkdownTable counts = new MarkdownTable(
                "With the fault / without", "Queries", "Ended", "busy", "No end", "Resumed", "Ended within the bounds");
        MarkdownTable times =
                new MarkdownTable("Added s: median / p90 / p99", "Ended in both", "First result", "90% of rows", "End");
        listCohorts(faultEpochMillis - faulted.getRun().getMeasuredRange().startEpochMillis())
                .forEach((title, condition) -> {
                    List<Pair> cohort = pairs.stream().filter(condition).toList();
                    if (!cohort.isEmpty()) {
                        addCountRow(counts, title, cohort);
                        addTimeRow(times, title, cohort);
                    }
                });
        return counts.formatTable() + times.formatTable().stripTrailing();
    }

    private static Map<String, Predicate<Pair>> listCohorts(long faultMillis) {
        Map<String, Predicate<Pair>> cohorts = new LinkedHashMap<>();
        cohorts.put(
                "Ended before it", pair -> pair.arrivalMillis < faultMillis && pair.getLaterEndMillis() <= faultMillis);
        cohorts.put(
                "Running at it", pair -> pair.arrivalMillis < faultMillis && pair.getLaterEndMillis() > faultMillis);
        for (int index = 0; index < COHORT_START_SECONDS.size(); index++) {
            int start = COHORT_START_SECONDS.get(index);
            boolean isLast = index + 1 == COHORT_START_SECONDS.size();
            int end = isLast ? Integer.MAX_VALUE : COHORT_START_SECONDS.get(index + 1);
            cohorts.put(
                    "Arrived " + (isLast ? "over " + start : start + "-" + end) + " s after it",
                    pair -> pair.arrivalMillis - faultMillis >= 1_000L * start
                            && pair.arrivalMillis - faultMillis < 1_000L * end);
        }
        cohorts.put(
                "All but those before it",
                pair -> pair.arrivalMillis >= faultMillis || pair.getLaterEndMillis() > faultMillis);
        return cohorts;
    }

    private static void addCountRow(MarkdownTable table, String title, List<Pair> cohort) {
        Function<Predicate<QueryScore>, String> countBoth = condition ->
                cohort.stream().map(Pair::faulted).filter(condition).count() + " / "
                        + cohort.stream().map(Pair::control).filter(condition).count();
        table.addRow(
                title,
                "%d | %s | %s | %s | %s | %s",
                cohort.size(),
                countBoth.apply(QueryScore::hasEnded),
                countBoth.apply(query -> query.disposition() == Disposition.BUSY),
                countBoth.apply(query -> !query.hasEnded() && query.disposition() != Disposition.BUSY),
                countBoth.apply(QueryScore::isResumed),
                countBoth.apply(query -> !query.timings().isEmpty()
                        && query.timings().entrySet().stream()
                                .noneMatch(timing -> timing.getValue().isLateFor(timing.getKey()))));
    }

    private static void addTimeRow(MarkdownTable table, String title, List<Pair> cohort) {
        List<Object> cells = new ArrayList<>(
                List.of(computeAddedSeconds(cohort, Milestone.END).count()));
        for (Milestone milestone : MILESTONES) {
            Distribution added = computeAddedSeconds(cohort, milestone);
            cells.add(String.format(Locale.ROOT, "%.2f / %.2f / %.2f", added.p50(), added.p90(), added.p99()));
        }
        table.addRow(title, "%d | %s | %s | %s", cells.toArray());
    }

    private static Distribution computeAddedSeconds(List<Pair> cohort, Milestone milestone) {
        return Distribution.of(cohort.stream()
                .filter(pair -> pair.faulted.timings().containsKey(milestone)
                        && pair.control.timings().containsKey(milestone))
                .mapToDouble(
                        pair -> (getMillis(pair.faulted, milestone) - getMillis(pair.control, milestone)) / 1_000.0));
    }

    private static int getMillis(QueryScore query, Milestone milestone) {
        return Objects.requireNonNull(query.timings().get(milestone)).observedMillis();
    }

    /** The later queries of a visit start at no fixed time, and so have no partner. */
    private static List<Pair> pairQueries(RunScorer faulted, RunScorer control) {
        Map<ArrivalKey, QueryScore> controlQueries = new HashMap<>();
        control.getMeasuredQueries()
                .forEach(query ->
                        controlQueries.put(ArrivalKey.of(query, control.getRun().getMeasuredRange()), query));
        List<Pair> pairs = new ArrayList<>();
        for (QueryScore query : faulted.getMeasuredQueries()) {
            ArrivalKey key = ArrivalKey.of(query, faulted.getRun().getMeasuredRange());
            QueryScore partner = controlQueries.get(key);
            if (partner != null) {
                pairs.add(new Pair(key.arrivalMillis(), query, partner));
            }
        }
        if (pairs.isEmpty()) {
            throw new IllegalArgumentException("the runs have no arrival in common; give both the same --warmup");
        }
        return pairs;
    }

    private static void requireSameLoad(RunRecord faulted, RunRecord control) {
        Map<String, Object> controlSettings = describeLoad(control);
        describeLoad(faulted).forEach((name, value) -> {
            if (!value.equals(controlSettings.get(name))) {
                throw new IllegalArgumentException("the runs are no pair: " + name + " is " + value + ", but "
                        + controlSettings.get(name) + " in the control");
            }
        });
    }

    private static Map<String, Object> describeLoad(RunRecord run) {
        GeneratorRecord generator = run.getFirstGenerator();
        WorldSettings world = generator.world().settings();
        Map<String, Object> settings = new LinkedHashMap<>();
        settings.put("--load-seed", generator.loadSeed());
        settings.put("--rate", generator.offeredRate());
        settings.put("--generators", generator.generatorCount());
        settings.put("--rule", String.valueOf(generator.rule()));
        settings.put("the world", world.withFailureOrigin(0));
        settings.put(
                "the time in ms from the simulator's --failure-origin to the measurement",
                world.hasVariant(Variant.HEALTHY)
                        ? 0
                        : run.getMeasuredRange().startEpochMillis() - world.failureOriginEpochMillis());
        return settings;
    }
}
