package io.ltq.cluster.membership.balance;

import static io.ltq.fetch.SendAuthority.SHARD_COUNT;

/**
 * Counts the requests that this node's queries send to each shard. Queries reach all nodes alike, so one node's counts are
 * a sample of the cluster's. Any thread may count; a race loses a count, which only shrinks the sample.
 */
public final class ShardDemand {
    private final int[] requestCounts = new int[SHARD_COUNT];

    public void countRequest(int shard) {
        requestCounts[shard]++;
    }

    /** Adds the counts to {@code totals}, by shard, resets them and returns their sum. */
    long drainCounts(long[] totals) {
        long sum = 0;
        for (int shard = 0; shard < SHARD_COUNT; shard++) {
            sum += requestCounts[shard];
            totals[shard] += requestCounts[shard];
            requestCounts[shard] = 0;
        }
        return sum;
    }
}
