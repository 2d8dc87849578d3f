package io.ltq.fetch;

/**
 * This process's share of the pod limit. Pods are hashed into shards. Across all processes, the permits in use for a
 * pod never exceed {@link #POD_PERMIT_COUNT}. Thread-safe, and cheap enough to call before every socket write.
 */
@FunctionalInterface
public interface SendAuthority {
    /** The number of requests that a pod may receive in any second. */
    int POD_PERMIT_COUNT = 10;

    /** Enough shards that rendezvous hashing gives 60 nodes shares with a standard deviation of 3%. */
    int SHARD_COUNT = 1 << 16;

    /**
     * The assumed bound on the time from a socket write, or from the reset of its connection, to the arrival of an
     * unanswered request. The fetcher keeps the kernel from retransmitting for longer; see docs/fetching.md.
     */
    long ARRIVAL_BOUND_NANOS = 500_000_000L;

    /** The authority of a process that shares its pods with no other. */
    SendAuthority EXCLUSIVE = (shard, nowNanos) -> POD_PERMIT_COUNT;

    /** Returns how many permits of each pod in {@code shard} this process may use at {@code nowNanos}; 0 to wait. */
    int getPermitCount(int shard, long nowNanos);

    /** Returns whether requests for {@code shard} belong to another process, so that waiting here is pointless. */
    default boolean isOwnedElsewhere(int shard) {
        return false;
    }
}
