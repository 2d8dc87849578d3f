package io.ltq.cluster.membership;

/**
 * Counters of one node since its start.
 *
 * @param leaseExpiryCount how often the lease expired before it was renewed, which pauses fetching
 * @param removedMemberCount silent or partitioned members that this node removed
 * @param rejoinCount how often this node joined again after it had been removed
 */
public record MembershipStatistics(
        long viewVersion, long leaseExpiryCount, long removedMemberCount, long rejoinCount) {}
