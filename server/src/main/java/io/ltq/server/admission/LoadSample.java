package io.ltq.server.admission;

/**
 * The state of this node's resources at the end of a sampling interval.
 *
 * @param utilization the used share of the CPU available to this node
 * @param delaySeconds the standing delay of the longest queue
 * @param ownerDelaySeconds see {@link QueueMonitor#computeOwnerDelaySeconds}
 * @param memoryUtilization the used share of the memory for running queries
 * @param poolDelayedQueryCount see {@link LoadSources#poolDelayedQueryCount}
 * @param hasPoolBacklog whether {@link LoadSources#backlogExtent} reports any backlog
 * @param parserWaitingCount the mean number of queries whose bodies waited for a thread
 */
record LoadSample(
        double intervalSeconds,
        double utilization,
        double delaySeconds,
        double ownerDelaySeconds,
        double memoryUtilization,
        int poolDelayedQueryCount,
        boolean hasPoolBacklog,
        double parserWaitingCount) {}
