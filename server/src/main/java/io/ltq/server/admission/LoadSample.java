package io.ltq.server.admission;

/**
 * The state of this node's resources at the end of a sampling interval.
 *
 * @param utilization the used share of the CPU available to this node
 * @param delaySeconds how long work waited in this interval, for an event loop or on the peer connections
 * @param memoryUtilization the used share of the memory for running queries
 */
record LoadSample(double intervalSeconds, double utilization, double delaySeconds, double memoryUtilization) {}
