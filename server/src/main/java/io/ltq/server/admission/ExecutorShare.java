package io.ltq.server.admission;

import java.util.List;

/**
 * The share of the queries that it receives which a node runs itself, if a peer has room for the others. Clients choose
 * nodes at random, and a first result waits in its executor's queues about three times as often as in a forwarder's.
 *
 * <p>The share is below 1 while the node's queues are longer than the median node's, and while a node that has joined a
 * loaded cluster has run queries for only a short time. Not thread-safe. See journal/query-routing.md.
 */
final class ExecutorShare {
    /** A node that is this many times slower than the median one keeps no query. At a factor less by 1, it keeps all. */
    private static final double MAX_SLOWDOWN = 2.5;

    /** Caps a sample, so that a node recovers from a long stall within seconds. */
    private static final double MAX_SAMPLED_SLOWDOWN = 2 * MAX_SLOWDOWN;

    /** Without it, random queues made two thirds of the nodes of a full cluster count as slow. */
    private static final double AVERAGING_SECONDS = 2;

    /** A new node's compilers are busiest for about this long. */
    private static final double RAMP_SECONDS = 20;

    private final MovingAverage slowdown = new MovingAverage(AVERAGING_SECONDS, 1);
    private double provenShare;

    /** {@code relativeSpeed} is 1 for the median node, and {@code isIdle} is true if this node runs no query. */
    void recordSample(double intervalSeconds, double relativeSpeed, boolean isIdle, List<LoadReport> peerReports) {
        if (peerReports.isEmpty()) {
            return;
        }
        long idlePeerCount = peerReports.stream()
                .filter(report -> report.background().work() == 0)
                .count();
        // The queues of idle peers do not show how fast they would run a query.
        boolean isComparable = 2 * idlePeerCount <= peerReports.size();
        slowdown.addSample(isComparable ? Math.min(MAX_SAMPLED_SLOWDOWN, 1 / relativeSpeed) : 1, intervalSeconds);
        provenShare = isComparable ? Math.min(1, provenShare + (isIdle ? 0 : intervalSeconds / RAMP_SECONDS)) : 1;
    }

    double getShare() {
        return Math.max(0, Math.min(provenShare, MAX_SLOWDOWN - slowdown.getMean()));
    }
}
