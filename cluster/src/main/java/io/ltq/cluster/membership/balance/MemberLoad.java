package io.ltq.cluster.membership.balance;

/**
 * How busy a member is.
 *
 * @param utilization the busy share of its cores, from 0 to 1
 * @param delaySeconds the standing delay of its longest queue
 */
public record MemberLoad(double utilization, double delaySeconds) {}
