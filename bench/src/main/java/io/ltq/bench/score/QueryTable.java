package io.ltq.bench.score;

import io.ltq.bench.record.TimeRange;
import java.util.List;

/** The run query by query, so that any part of it can be scored alone, such as the seconds after a fault. */
public final class QueryTable {
    private QueryTable() {}

    /** Arrivals count from the start of {@code measuredRange}. A milestone without a floor has empty fields. */
    public static String formatCsv(List<QueryScore> queries, TimeRange measuredRange) {
        StringBuilder csv = new StringBuilder("arrival_ms,disposition,server,url_count");
        for (Milestone milestone : Milestone.values()) {
            csv.append(",%1$s_ms,%1$s_floor_ms".formatted(milestone.getWireName()));
        }
        for (QueryScore query : queries) {
            csv.append("\n%s,%s,%s,%s"
                    .formatted(
                            query.range().startEpochMillis() - measuredRange.startEpochMillis(),
                            query.disposition().getWireName(),
                            query.details() == null ? "" : query.details().server(),
                            query.urlCount()));
            for (Milestone milestone : Milestone.values()) {
                QueryScore.Timing timing = query.timings().get(milestone);
                csv.append(timing == null ? ",," : "," + timing.observedMillis() + "," + timing.floorMillis());
            }
        }
        return csv.append('\n').toString();
    }
}
