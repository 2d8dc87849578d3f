package io.ltq.server.admission;

import java.util.List;

/**
 * The latest reports of all ready nodes, summarized so that a few slow nodes do not change the typical one.
 *
 * @param typical see {@link LoadReport#summarizeReports}
 * @param upperDelaySeconds the {@link LoadReport#blockingDelaySeconds} at the 80th percentile of the nodes, rounded down
 * @param lastingDelaySeconds the longest {@link LoadReport#lastingDelaySeconds} of any node
 */
public record ClusterLoad(int nodeCount, LoadReport typical, double upperDelaySeconds, double lastingDelaySeconds) {
    private static final double UPPER_QUANTILE = 0.8;

    /** {@code reports} must not be empty. */
    static ClusterLoad of(List<LoadReport> reports) {
        double[] delays = reports.stream()
                .mapToDouble(LoadReport::blockingDelaySeconds)
                .sorted()
                .toArray();
        return new ClusterLoad(
                delays.length,
                LoadReport.summarizeReports(reports),
                delays[(int) (UPPER_QUANTILE * (delays.length - 1))],
                reports.stream()
                        .mapToDouble(LoadReport::lastingDelaySeconds)
                        .max()
                        .orElseThrow());
    }
}
