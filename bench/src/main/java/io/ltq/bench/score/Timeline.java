package io.ltq.bench.score;

import io.ltq.bench.record.Counter;
import io.ltq.bench.record.RunRecord;
import io.ltq.bench.record.TimeRange;
import io.ltq.bench.score.RunScore.Disposition;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.StringJoiner;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;

/** The run second by second, for plots. Second 0 starts the measured range; the warm-up has negative seconds. */
final class Timeline {
    private record Column(String name, ToDoubleFunction<Second> value) {}

    /** One second and the queries that were open at any time in it. */
    private record Second(RunRecord run, long index, TimeRange range, List<QueryScore> queries) {
        List<QueryScore> listArrivals() {
            return queries.stream()
                    .filter(query -> range.contains(query.range().startEpochMillis()))
                    .toList();
        }

        double countArrivals(Predicate<QueryScore> condition) {
            return (double) listArrivals().stream().filter(condition).count();
        }

        double countQueries(Predicate<QueryScore> condition) {
            return (double) queries.stream().filter(condition).count();
        }

        double countDocuments() {
            return queries.stream()
                    .mapToDouble(query -> query.documentsRead().computeIncrease(range))
                    .sum();
        }

        RunScore.Latency getLatency(Milestone milestone) {
            return RunScorer.summarizeLatency(listArrivals(), milestone);
        }

        double computeTotal(Counter counter) {
            return run.computeTotal(counter, range);
        }
    }

    private static final List<Column> COLUMNS = List.of(
            new Column("second", second -> (double) second.index()),
            new Column("arrivals", second -> second.listArrivals().size()),
            new Column("busy", second -> second.countArrivals(query -> query.disposition() == Disposition.BUSY)),
            new Column("resumed", second -> second.countArrivals(QueryScore::isResumed)),
            new Column(
                    "open",
                    second -> second.countQueries(
                            query -> query.range().contains(second.range().startEpochMillis()))),
            new Column(
                    "ended",
                    second -> second.countQueries(query -> query.hasEnded()
                            && second.range().contains(query.range().endEpochMillis()))),
            new Column("documents_read", Second::countDocuments),
            new Column("pod_requests", second -> second.computeTotal(Counter.POD_REQUESTS)),
            new Column("node_cores", second -> second.computeTotal(Counter.NODE_CPU_MICROS) / 1e6),
            new Column("simulator_cores", second -> second.computeTotal(Counter.SIMULATOR_CPU_MICROS) / 1e6),
            new Column(
                    "first_result_ms_p50",
                    second -> second.getLatency(Milestone.FIRST_RESULT)
                            .observedMillis()
                            .p50()),
            new Column(
                    "first_result_ratio_p99",
                    second -> second.getLatency(Milestone.FIRST_RESULT).ratio().p99()),
            new Column(
                    "end_ms_p50",
                    second -> second.getLatency(Milestone.END).observedMillis().p50()),
            new Column(
                    "end_ratio_p50",
                    second -> second.getLatency(Milestone.END).ratio().p50()),
            new Column(
                    "end_ratio_p99",
                    second -> second.getLatency(Milestone.END).ratio().p99()));

    private Timeline() {}

    static String formatCsv(RunRecord run, List<QueryScore> queries) {
        long originEpochMillis = run.getMeasuredRange().startEpochMillis();
        NavigableMap<Long, List<QueryScore>> queriesBySecond = new TreeMap<>();
        queriesBySecond.put(0L, new ArrayList<>());
        for (QueryScore query : queries) {
            long lastIndex = Math.floorDiv(query.range().endEpochMillis() - originEpochMillis, 1_000);
            for (long index = Math.floorDiv(query.range().startEpochMillis() - originEpochMillis, 1_000);
                    index <= lastIndex;
                    index++) {
                queriesBySecond.computeIfAbsent(index, key -> new ArrayList<>()).add(query);
            }
        }
        StringJoiner lines = new StringJoiner("\n", "", "\n");
        lines.add(COLUMNS.stream().map(Column::name).collect(Collectors.joining(",")));
        for (long index = queriesBySecond.firstKey(); index <= queriesBySecond.lastKey(); index++) {
            long start = originEpochMillis + index * 1_000;
            Second second = new Second(
                    run, index, new TimeRange(start, start + 1_000), queriesBySecond.getOrDefault(index, List.of()));
            lines.add(COLUMNS.stream()
                    .map(column -> formatNumber(column.value().applyAsDouble(second)))
                    .collect(Collectors.joining(",")));
        }
        return lines.toString();
    }

    private static String formatNumber(double value) {
        return Double.isNaN(value)
                ? ""
                : BigDecimal.valueOf(value)
                        .setScale(2, RoundingMode.HALF_UP)
                        .stripTrailingZeros()
                        .toPlainString();
    }
}
