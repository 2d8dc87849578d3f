package io.ltq.bench.machine;

import io.ltq.bench.record.TimeRange;
import io.ltq.bench.score.Distribution;
import io.ltq.bench.score.MarkdownTable;
import io.ltq.bench.score.QueryScore;
import io.ltq.bench.score.RunScore;
import java.util.Arrays;
import java.util.Formatter;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** Where the time of a run went, as Markdown: the phases of its queries beside their floors, and each role's cores. */
public final class TimeReport {
    private static final String NODE_ROLE = "node";

    private TimeReport() {}

    public static String formatReport(
            RunScore score, List<QueryScore> measuredQueries, List<ProcessSample> samples, TimeRange measuredRange) {
        Map<String, List<ProcessUsage>> processesByRole = ProcessUsage.summarizeSamples(samples, measuredRange).stream()
                .collect(Collectors.groupingBy(ProcessUsage::role, TreeMap::new, Collectors.toList()));
        try (Formatter text = new Formatter(Locale.ROOT)) {
            text.format("## Throughput%n%n%s", formatThroughputTable(score, measuredQueries, measuredRange));
            text.format("## Phases, in seconds from the arrival%n%n%s", formatPhaseTable(score));
            List<ProcessUsage> nodes = processesByRole.getOrDefault(NODE_ROLE, List.of());
            if (!nodes.isEmpty()) {
                UsageTables tables = new UsageTables(nodes);
                text.format(
                        "## The cores of each of %d nodes%n%n%s%s%s",
                        nodes.size(),
                        tables.formatResourceTable(),
                        tables.formatThreadTable(score.cpu().documentsPerSecond()),
                        tables.formatBusiestTable());
            }
            return text.format("## All roles, in cores%n%n%s", formatRoleTable(processesByRole))
                    .toString();
        }
    }

    private static String formatThroughputTable(RunScore score, List<QueryScore> queries, TimeRange range) {
        int[] acceptedCounts = new int[(int) (range.toMillis() + 999) / 1_000];
        queries.stream()
                .filter(query -> query.details() != null)
                .forEach(query ->
                        acceptedCounts[(int) (query.range().startEpochMillis() - range.startEpochMillis()) / 1_000]++);
        Arrays.sort(acceptedCounts);
        RunScore.Load load = score.load();
        return new MarkdownTable("", "Measured")
                .addRow("Queries per second: offered / served", "%.1f / %.1f", load.offeredRate(), load.achievedRate())
                .addRow(
                        "Accepted in one second: p10 / median / p90",
                        "%d / %d / %d",
                        acceptedCounts[acceptedCounts.length / 10],
                        acceptedCounts[acceptedCounts.length / 2],
                        acceptedCounts[acceptedCounts.length * 9 / 10])
                .addRow("busy", "%.2f%%", 100 * load.getShare(RunScore.Disposition.BUSY))
                .addRow("CPU per document, us", "%.1f", score.cpu().microsPerDocument())
                .addRow("CPU per query, ms", "%.0f", score.cpu().microsPerDocument() * load.documentsPerQuery() / 1_000)
                .formatTable();
    }

    /** The floor is the least time that a query can need; see {@link io.ltq.bench.score.FloorModel}. */
    private static String formatPhaseTable(RunScore score) {
        MarkdownTable table = new MarkdownTable(
                "Phase",
                "Median / p90 / p99 / last",
                "Long tail: p90 to last",
                "The limit: the floors",
                "Ratio to the floor");
        score.latencies()
                .forEach((milestone, latency) -> table.addRow(
                        milestone.getDescription(),
                        "%s | %.2f | %s | %s",
                        formatPercentiles(latency.observedMillis(), 1_000),
                        (latency.observedMillis().max()
                                        - latency.observedMillis().p90())
                                / 1_000,
                        formatPercentiles(latency.floorMillis(), 1_000),
                        formatPercentiles(latency.ratio(), 1)));
        return table.formatTable();
    }

    private static String formatRoleTable(Map<String, List<ProcessUsage>> processesByRole) {
        MarkdownTable table = new MarkdownTable(
                "Role", "Processes", "Mean use", "Highest use", "Mean idle", "Mean stolen", "Most stolen");
        processesByRole.forEach((role, processes) -> {
            UsageTables tables = new UsageTables(processes);
            table.addRow(
                    role,
                    "%d | %.2f | %.2f | %.2f | %.2f | %.2f",
                    processes.size(),
                    tables.computeMean(ProcessUsage::getProcessCores),
                    Distribution.of(processes.stream().mapToDouble(ProcessUsage::getProcessCores))
                            .max(),
                    tables.computeMean(usage -> usage.getRate(ProcCounters.IDLE)),
                    tables.computeMean(usage -> usage.getRate(ProcCounters.STOLEN)),
                    Distribution.of(processes.stream().mapToDouble(usage -> usage.getRate(ProcCounters.STOLEN)))
                            .max());
        });
        return table.formatTable();
    }

    private static String formatPercentiles(Distribution values, double divisor) {
        return String.format(
                Locale.ROOT,
                "%.2f / %.2f / %.2f / %.2f",
                values.p50() / divisor,
                values.p90() / divisor,
                values.p99() / divisor,
                values.max() / divisor);
    }
}
