package io.ltq.server.admission;

/**
 * The state of the node's resources at the end of a sampling interval.
 *
 * @param utilization the used share of the CPU available to this node, or the peers' mean if that is higher
 * @param lagSeconds how long a task waits for an event loop
 * @param memoryUtilization the used share of the memory for running queries
 */
record LoadSample(double intervalSeconds, double utilization, double lagSeconds, double memoryUtilization) {}
