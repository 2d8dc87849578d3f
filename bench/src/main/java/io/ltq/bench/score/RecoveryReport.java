package io.ltq.bench.score;

import io.ltq.bench.record.TimeRange;
import io.ltq.bench.score.RunScore.Disposition;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * How soon the offered load is served again after a fault, and whether the failed part's return causes a second dip.
 *
 * <p>A query is <i>served</i> if it ends within twice the median duration of the queries before the fault, so that accepting
 * queries into a backlog is no recovery. Shares are those of each <i>window</i>: a second's worth of consecutive arrivals.
 */
public final class RecoveryReport {
    private static final double MIN_SERVED_SHARE = 0.9;
    private static final int MAX_DURATION_TO_MEDIAN = 2;

    /** At a low rate a window spans more than a second, or two slow queries would make a dip. */
    private static final int MIN_WINDOW_SIZE = 30;

    private final MarkdownTable table = new MarkdownTable(
            "Arrivals",
            "Queries",
            "Refused",
            "Accepted, no end",
            "Served, %",
            "Worst window, %",
            "90% served after, s");
    private final List<QueryScore> queries;
    private final double maxDurationMillis;
    private final int windowSize;

    private RecoveryReport(List<QueryScore> measuredQueries, TimeRange measuredRange, long faultEpochMillis) {
        queries = measuredQueries.stream()
                .sorted(Comparator.comparingLong(query -> query.range().startEpochMillis()))
                .toList();
        maxDurationMillis = MAX_DURATION_TO_MEDIAN
                * Distribution.of(queries.stream()
                                .filter(query ->
                                        query.hasEnded() && query.range().endEpochMillis() <= faultEpochMillis)
                                .mapToDouble(query -> (double) query.range().toMillis()))
                        .p50();
        windowSize = Math.max(MIN_WINDOW_SIZE, (int) (1_000L * queries.size() / measuredRange.toMillis()));
    }

    /** Throws {@link IllegalArgumentException} unless {@code returnEpochMillis} lies between the fault and the range's end. */
    public static String formatReport(
            List<QueryScore> queries,
            TimeRange measuredRange,
            long faultEpochMillis,
            @Nullable Long returnEpochMillis) {
        TimeRange afterFault = new TimeRange(faultEpochMillis, measuredRange.endEpochMillis());
        if (returnEpochMillis != null && !afterFault.contains(returnEpochMillis)) {
            throw new IllegalArgumentException("--return-at must lie in " + afterFault + ", got " + returnEpochMillis);
        }
        RecoveryReport report = new RecoveryReport(queries, measuredRange, faultEpochMillis);
        if (Double.isNaN(report.maxDurationMillis)) {
            return "The recovery is not scored, because no measured query ended before the fault.";
        }
        report.addRow("Before the fault", new TimeRange(measuredRange.startEpochMillis(), faultEpochMillis), false);
        if (returnEpochMillis == null) {
            report.addRow("After the fault", afterFault, true);
        } else {
            report.addRow("After the fault", new TimeRange(faultEpochMillis, returnEpochMillis), true);
            report.addRow("After the return", new TimeRange(returnEpochMillis, measuredRange.endEpochMillis()), true);
        }
        return report.table.formatTable()
                + String.format(
                        Locale.ROOT,
                        "Served: ended within %.1f s. A window is %d consecutive arrivals.",
                        report.maxDurationMillis / 1_000,
                        report.windowSize);
    }

    private void addRow(String title, TimeRange range, boolean reportsRecovery) {
        List<QueryScore> arrivals = queries.stream()
                .filter(query -> range.contains(query.range().startEpochMillis()))
                .toList();
        int size = Math.min(windowSize, arrivals.size());
        double worstShare = 1;
        String recoverySeconds = "no dip";
        for (int endIndex = size; size > 0 && endIndex <= arrivals.size(); endIndex++) {
            List<QueryScore> window = arrivals.subList(endIndex - size, endIndex);
            double share = (double) countQueries(window, this::isServed) / size;
            worstShare = Math.min(worstShare, share);
            if (share < MIN_SERVED_SHARE) {
                recoverySeconds = endIndex == arrivals.size() ? "never" : formatLastFailure(window, range);
            }
        }
        table.addRow(
                title,
                "%d | %d | %d | %.1f | %.1f | %s",
                arrivals.size(),
                countQueries(arrivals, query -> !query.hasEnded() && query.disposition() != Disposition.UNFINISHED),
                countQueries(arrivals, query -> query.disposition() == Disposition.UNFINISHED),
                100.0 * (double) countQueries(arrivals, this::isServed) / arrivals.size(),
                100 * worstShare,
                reportsRecovery ? recoverySeconds : "-");
    }

    /** Formats the seconds from the start of {@code range} to the last arrival in {@code window} that was not served. */
    private String formatLastFailure(List<QueryScore> window, TimeRange range) {
        long epochMillis = window.stream()
                .filter(query -> !isServed(query))
                .mapToLong(query -> query.range().startEpochMillis())
                .max()
                .orElseThrow();
        return String.format(Locale.ROOT, "%.1f", (epochMillis - range.startEpochMillis()) / 1_000.0);
    }

    private boolean isServed(QueryScore query) {
        return query.hasEnded() && query.range().toMillis() <= maxDurationMillis;
    }

    private static long countQueries(List<QueryScore> queries, Predicate<QueryScore> condition) {
        return queries.stream().filter(condition).count();
    }
}
