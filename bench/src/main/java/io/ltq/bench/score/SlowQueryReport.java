package io.ltq.bench.score;

import static java.util.Objects.requireNonNull;

import io.ltq.bench.score.QueryScore.Timing;
import java.util.Comparator;
import java.util.Formatter;
import java.util.List;
import java.util.Locale;

/** Lists, for each milestone that has a bound, the queries with the highest ratios to their floors. */
final class SlowQueryReport {
    private static final List<Milestone> MILESTONES =
            List.of(Milestone.FIRST_RESULT, Milestone.NINETY_PERCENT_OF_ROWS, Milestone.END);

    private SlowQueryReport() {}

    /** Arrival times count from {@code originEpochMillis}. */
    static String formatReport(List<QueryScore> queries, int maxQueryCount, long originEpochMillis) {
        try (Formatter text = new Formatter(Locale.ROOT)) {
            for (Milestone milestone : MILESTONES) {
                text.format("Slowest by %s; times in ms, as observed/floor%n", milestone.getDescription());
                text.format("%7s%10s%11s%10s%6s", "ratio", "arrival", "shape", "documents", "rows");
                text.format("%9s%13s%13s%13s%13s  server, id%n", "accepted", "first", "50%", "90%", "end");
                queries.stream()
                        .filter(query -> query.timings().containsKey(milestone))
                        .sorted(Comparator.comparingDouble(query -> -getRatio(query, milestone)))
                        .limit(maxQueryCount)
                        .forEach(query -> appendQuery(query, milestone, originEpochMillis, text));
                text.format("%n");
            }
            return text.toString();
        }
    }

    private static void appendQuery(QueryScore query, Milestone sortMilestone, long originEpochMillis, Formatter text) {
        QueryScore.Details details = requireNonNull(query.details());
        text.format(
                "%7.2f%10d%11s%10.0f%6d%9d",
                getRatio(query, sortMilestone),
                query.range().startEpochMillis() - originEpochMillis,
                details.shape() == null ? "-" : details.shape().getWireName(),
                query.getDocumentCount(),
                details.rowCount(),
                details.acceptedMillis());
        for (Milestone milestone : Milestone.values()) {
            Timing timing = query.timings().get(milestone);
            text.format("%13s", timing == null ? "-" : timing.observedMillis() + "/" + timing.floorMillis());
        }
        text.format("  %s %s%n", details.server(), details.id());
    }

    private static double getRatio(QueryScore query, Milestone milestone) {
        return requireNonNull(query.timings().get(milestone)).computeRatio();
    }
}
