package io.ltq.server.admission;

import java.util.List;
import java.util.function.ToDoubleFunction;

/** The latest load reports of this node and of its ready peers. */
record ClusterLoad(LoadReport ownReport, List<LoadReport> peerReports) {
    private static final double MIN_IDLE_SHARE = 0.05;

    /** Bounds what a node takes from idle peers, whose reports do not yet show a burst that reaches them all. */
    private static final double MAX_BORROWING_FACTOR = 2;

    static double getIdleShare(double utilization) {
        return Math.max(MIN_IDLE_SHARE, 1 - utilization);
    }

    int getNodeCount() {
        return 1 + peerReports.size();
    }

    double computeMean(ToDoubleFunction<LoadReport> field) {
        double sum = field.applyAsDouble(ownReport);
        for (LoadReport report : peerReports) {
            sum += field.applyAsDouble(report);
        }
        return sum / getNodeCount();
    }

    double findMaxDelaySeconds() {
        return peerReports.stream().mapToDouble(LoadReport::delaySeconds).reduce(ownReport.delaySeconds(), Math::max);
    }

    /**
     * Returns this node's part of the cluster's rate limit, as a multiple of an equal part. The nodes that have a backlog
     * of {@code priority} share the limit in proportion to their idle CPU, so that their buckets act as one.
     */
    double computeRateShare(Priority priority) {
        double totalWeight = computeMean(report -> getIdleShare(report.utilization()));
        double backloggedWeight =
                computeMean(report -> report.getPressure(priority) > 0 ? getIdleShare(report.utilization()) : 0);
        return getIdleShare(ownReport.utilization()) / Math.max(backloggedWeight, totalWeight / MAX_BORROWING_FACTOR);
    }
}
